package dev.tidewater.core.model;

import java.util.stream.IntStream;

/// The series in which each bin of a stage numbers its output. Counts and digests are listed in their order.
///
/// A large bin's keys are divided into *strands*, so that one key's wait for the disk does not hold up the others'
/// output. Each sink other than the rejects then has a series for each strand, and any other channel has one in all.
/// First come those of strand 0, which have their channels' indices, and then each sink's others in a row. An upgrade
/// that adds channels therefore keeps the order of those. See `journal/strands.md`.
///
/// @param sinks how many of the first channels are sinks, the rejects included
public record Series(int channels, int sinks, int strands) {
    public int count() {
        return channels + Math.max(sinks - 1, 0) * (strands - 1);
    }

    /// Whether each strand numbers its own records in a channel.
    public boolean isDivided(int channel) {
        return strands > 1 && channel != Stage.REJECTS && channel < sinks;
    }

    public int strandsIn(int channel) {
        return isDivided(channel) ? strands : 1;
    }

    /// The series of a strand's records in a channel.
    public int of(int channel, int strand) {
        return strand == 0 || !isDivided(channel) ? channel : channels + (channel - 1) * (strands - 1) + strand - 1;
    }

    public int channel(int series) {
        return series < channels ? series : 1 + (series - channels) / (strands - 1);
    }

    public int strand(int series) {
        return series < channels ? 0 : 1 + (series - channels) % (strands - 1);
    }

    /// Those of a channel, by strand.
    public IntStream in(int channel) {
        return IntStream.range(0, strandsIn(channel)).map(strand -> of(channel, strand));
    }

    public IntStream inSinks() {
        return IntStream.range(0, sinks).flatMap(this::in);
    }
}
