package dev.tidewater.core.ledger;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.wire.ByteReader;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// A [Cut] for each bin of a lane. Every reader of the ledger keeps them, so each is one small array and not a dozen
/// objects.
final class Cuts {
    private final ByteWriter scratch = new ByteWriter();
    private final byte[][] packed;
    /// For each bin whose cut has a scan's time, the time at which it was last released with all timers fired.
    private final Map<Integer, Long> firedMs = new TreeMap<>();

    Cuts(int bins, Cut initial) {
        packed = new byte[bins][];
        Arrays.fill(packed, pack(initial));
    }

    /// An owner that has got further than its start has fired all the timers before its cut.
    void setReleased(int bin, Cut cut) {
        if (cut.timeMs() > timeMs(bin)) {
            firedMs.remove(bin);
        }
        put(bin, cut);
    }

    /// Any other cut's time is only that of the latest output, which may have passed timers.
    void set(int bin, Cut cut) {
        long beforeMs = firedMs(bin);
        put(bin, cut);
        setFired(bin, beforeMs);
    }

    private void setFired(int bin, long timeMs) {
        firedMs.compute(bin, (_, _) -> timeMs < timeMs(bin) ? timeMs : null);
    }

    long firedMs(int bin) {
        return firedMs.getOrDefault(bin, timeMs(bin));
    }

    long timeMs(int bin) {
        return new ByteReader().reset(packed[bin], 0, packed[bin].length).getVarint();
    }

    Map<Integer, Long> storeFired() {
        return new TreeMap<>(firedMs);
    }

    /// @param fired as [#storeFired] gave it, or null if any of the cuts may be a scan's
    void load(Map<Integer, Cut> stored, @Nullable Map<Integer, Long> fired) {
        stored.forEach((bin, cut) -> {
            put(bin, cut);
            setFired(bin, fired == null ? 0 : fired.getOrDefault(bin, cut.timeMs()));
        });
    }

    private void put(int bin, Cut cut) {
        byte[] bytes = pack(cut);
        packed[bin] = Arrays.equals(bytes, packed[bin]) ? packed[bin] : bytes;
    }

    Cut get(int bin) {
        return PackedCuts.read(new ByteReader().reset(packed[bin], 0, packed[bin].length));
    }

    private byte[] pack(Cut cut) {
        scratch.truncate(0);
        PackedCuts.write(cut, scratch);
        return scratch.toArray();
    }
}
