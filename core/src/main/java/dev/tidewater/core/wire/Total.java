package dev.tidewater.core.wire;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import java.util.SortedMap;
import java.util.TreeMap;

/// What a sender has added up of one key's values.
///
/// @param version the number of the job's version that added them up
/// @param windows each window's total as it would be stored, by the window's start
public record Total(int version, SortedMap<Long, byte[]> windows) {
    public void write(ByteWriter out) {
        out.putVarint(version);
        windows.forEach((startMs, total) -> {
            out.putLong(startMs);
            ByteReader.putSized(out, Slice.of(total));
        });
    }

    public static Total read(Slice content) {
        ByteReader in = new ByteReader().reset(content);
        Total total = new Total((int) in.getVarint(), new TreeMap<>());
        while (in.remaining() > 0) {
            total.windows.put(in.getLong(), in.getSized(new Slice()).toArray());
        }
        return total;
    }
}
