package dev.tidewater.core.bin;

/// Says which of a lane's outputs exist at all. The others get no ordinal, and are part of no digest.
public interface OutputFilter {
    OutputFilter ALL = (_, _) -> true;

    boolean keeps(int channel, long timeMs);
}
