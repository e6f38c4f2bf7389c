package dev.tidewater.core.ledger;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.wire.ByteReader;
import java.io.IOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The cuts of a range of bins, stored as one string of bytes. An object of JSON for each bin would take most of the
/// time for which a handoff's output waits. See `journal/handing-over-ranges.md`.
public final class PackedCuts extends AbstractList<Cut> {
    public static final int FORMAT = Formats.SEVENTH;

    /// Reads cuts in this form, or as the objects of earlier formats.
    static final class Reader extends JsonDeserializer<List<Cut>> {
        @Override
        public List<Cut> deserialize(JsonParser json, DeserializationContext context) throws IOException {
            if (!json.hasToken(JsonToken.VALUE_STRING)) {
                return List.of(context.readValue(json, Cut[].class));
            }
            byte[] bytes = json.getBinaryValue();
            List<Cut> cuts = new ArrayList<>();
            for (ByteReader in = new ByteReader().reset(bytes, 0, bytes.length); in.remaining() > 0; ) {
                cuts.add(read(in));
            }
            return new PackedCuts(cuts);
        }
    }

    private final List<Cut> cuts;

    PackedCuts(List<Cut> cuts) {
        this.cuts = cuts;
    }

    @Override
    public Cut get(int index) {
        return cuts.get(index);
    }

    @Override
    public int size() {
        return cuts.size();
    }

    @JsonValue
    byte[] toBytes() {
        ByteWriter out = new ByteWriter();
        cuts.forEach(cut -> write(cut, out));
        return out.toArray();
    }

    static Cut read(ByteReader in) {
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

    static void write(Cut cut, ByteWriter out) {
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
        out.putByte(cut.ceased() ? 1 : 0);
        out.putVarint(cut.rejectsFrom());
    }
}
