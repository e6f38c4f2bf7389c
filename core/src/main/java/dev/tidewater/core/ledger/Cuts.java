package dev.tidewater.core.ledger;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.wire.ByteReader;
import java.util.Arrays;
import java.util.List;

/// A [Cut] for each bin of a lane. Every reader of the ledger keeps them, so each is one small array and not a dozen
/// objects.
final class Cuts {
    private final byte[][] packed;

    Cuts(int bins, Cut initial) {
        packed = new byte[bins][];
        Arrays.fill(packed, pack(initial));
    }

    void set(int bin, Cut cut) {
        byte[] bytes = pack(cut);
        packed[bin] = Arrays.equals(bytes, packed[bin]) ? packed[bin] : bytes;
    }

    Cut get(int bin) {
        ByteReader in = new ByteReader().reset(packed[bin], 0, packed[bin].length);
        long timeMs = in.getVarint();
        Long[] ordinals = new Long[(int) in.getVarint()];
        Arrays.setAll(ordinals, _ -> in.getVarint());
        Integer[] digests = new Integer[(int) in.getVarint()];
        Arrays.setAll(digests, _ -> in.getInt());
        Cut.Witness[] witnesses = new Cut.Witness[(int) in.getVarint()];
        Arrays.setAll(
                witnesses, _ -> new Cut.Witness((int) in.getVarint(), in.getVarint(), in.getInt(), in.getVarint()));
        Long[] sinkOffsets = new Long[(int) in.getVarint()];
        Arrays.setAll(sinkOffsets, _ -> in.getVarint());
        return new Cut(
                timeMs,
                List.of(ordinals),
                List.of(digests),
                List.of(witnesses),
                List.of(sinkOffsets),
                in.getByte() == 1,
                in.getVarint());
    }

    private static byte[] pack(Cut cut) {
        ByteWriter out = new ByteWriter();
        out.putVarint(cut.timeMs());
        out.putVarint(cut.ordinals().size());
        cut.ordinals().forEach(out::putVarint);
        out.putVarint(cut.digests().size());
        cut.digests().forEach(out::putInt);
        out.putVarint(cut.witnesses().size());
        for (Cut.Witness witness : cut.witnesses()) {
            out.putVarint(witness.channel());
            out.putVarint(witness.count());
            out.putInt(witness.digest());
            out.putVarint(witness.timeMs());
        }
        out.putVarint(cut.sinkOffsets().size());
        cut.sinkOffsets().forEach(out::putVarint);
        out.putByte(cut.parked() ? 1 : 0);
        out.putVarint(cut.rejectsFrom());
        return out.toArray();
    }
}
