package dev.tidewater.core.bin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.Counts;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.ByteReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// The parts of what [Bin#capture] gave.
///
/// @param produced by [Stage#series], as are the digests
/// @param forwarded for each lane that has forwarded to the bin, the offset of the last record taken
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record StoredBin(
        long[] produced,
        int[] digests,
        Map<LaneId, Long> forwarded,
        ByteReader rows,
        ByteReader agenda,
        Counts rejects,
        Counts counters,
        int erasedThrough,
        boolean hasTraces) {
    static final int FORMAT = 1;
    /// Only a job of the third format or a later one has rows.
    static final int FORMAT_WITH_ROWS = 2;

    /// Gives the number of channels, and is followed by one of the other formats. Alone, those have the stage's first
    /// channels.
    private static final int FORMAT_WITH_COUNT = 3;

    /// Gives the bin's rejects and counters, and is followed by any other format.
    private static final int FORMAT_WITH_COUNTERS = 4;

    /// Says what the bin has erased. It comes after any counters, and before the other formats.
    private static final int FORMAT_WITH_ERASURE = 16;

    /// Gives the counts and digests of all strands but the first, and is followed by one of the first three formats.
    private static final int FORMAT_WITH_STRANDS = 5;

    /// Begins a bin, if it has counted anything.
    static void writeCounts(ByteWriter out, Counts rejects, Counts counters) {
        if (rejects.size() + counters.size() > 0) {
            out.putByte(FORMAT_WITH_COUNTERS);
            for (Counts counts : List.of(rejects, counters)) {
                out.putVarint(counts.size());
                counts.forEach((name, amount) -> {
                    ByteReader.putSized(out, Slice.of(name.getBytes(UTF_8)));
                    out.putVarint(amount);
                });
            }
        }
    }

    private static void readCounts(ByteReader in, Counts into) {
        for (long left = in.getVarint(); left > 0; left--) {
            // All bins then share a name with the job's code, and find it without comparing characters.
            into.add(new String(in.getSized(new Slice()).toArray(), UTF_8).intern(), in.getVarint());
        }
    }

    /// Comes next, if the job has erased keys.
    static void writeErased(ByteWriter out, int erasedThrough, boolean hasTraces) {
        if (erasedThrough > 0) {
            out.putByte(FORMAT_WITH_ERASURE);
            out.putVarint(erasedThrough);
            out.putByte(hasTraces ? 1 : 0);
        }
    }

    /// Comes next, if its sinks are divided among strands.
    static void writeStrands(ByteWriter out, Stage stage, long[] produced, int[] digests) {
        int first = stage.channels().size();
        if (produced.length > first) {
            out.putByte(FORMAT_WITH_STRANDS);
            out.putVarint(produced.length - first);
            for (int series = first; series < produced.length; series++) {
                out.putVarint(produced[series]);
                out.putInt(digests[series]);
            }
        }
    }

    /// Comes next, if its stage has gained channels.
    static void writeChannelCount(ByteWriter out, Stage stage) {
        if (!stage.formerChannels().isEmpty()) {
            out.putByte(FORMAT_WITH_COUNT);
            out.putVarint(stage.channels().size());
        }
    }

    public static StoredBin read(ByteBuffer stored, Stage stage) {
        ByteReader in = readerOf(stored);
        int format = in.getByte();
        Counts rejects = new Counts();
        Counts counters = new Counts();
        if (format == FORMAT_WITH_COUNTERS) {
            readCounts(in, rejects);
            readCounts(in, counters);
            format = in.getByte();
        }
        int erasedThrough = 0;
        boolean hasTraces = false;
        if (format == FORMAT_WITH_ERASURE) {
            erasedThrough = (int) in.getVarint();
            hasTraces = in.getByte() != 0;
            format = in.getByte();
        }
        long[] produced = new long[stage.series().count()];
        int[] digests = new int[produced.length];
        if (format == FORMAT_WITH_STRANDS) {
            int end = stage.channels().size() + (int) in.getVarint();
            for (int series = stage.channels().size(); series < end; series++) {
                produced[series] = in.getVarint();
                digests[series] = in.getInt();
            }
            format = in.getByte();
        }
        List<Channel> channels = stage.formerChannels().isEmpty()
                ? stage.channels()
                : stage.formerChannels().getFirst();
        if (format == FORMAT_WITH_COUNT) {
            channels = stage.channelsWhenThereWere((int) in.getVarint());
            format = in.getByte();
        }
        if (format != FORMAT && format != FORMAT_WITH_ROWS) {
            throw new IllegalStateException("bin format " + format + " needs a newer Tidewater");
        }
        for (Channel each : channels) {
            int channel = stage.channels().indexOf(each);
            produced[channel] = in.getVarint();
            digests[channel] = in.getInt();
        }
        Map<LaneId, Long> forwarded = new TreeMap<>();
        for (long left = in.getVarint(); left > 0; left--) {
            forwarded.put(new LaneId((int) in.getVarint(), (int) in.getVarint()), in.getVarint());
        }
        Slice rows = in.getBytes(format == FORMAT_WITH_ROWS ? in.getInt() : 0, new Slice());
        return new StoredBin(
                produced,
                digests,
                forwarded,
                new ByteReader().reset(rows),
                in,
                rejects,
                counters,
                erasedThrough,
                hasTraces);
    }

    /// Writes what precedes the agenda of a bin that has no rows, and has produced nothing.
    public static void writeUnused(ByteWriter out, Stage stage, Map<LaneId, Long> forwarded) {
        writeChannelCount(out, stage);
        out.putByte(FORMAT);
        for (int channel = 0; channel < stage.channels().size(); channel++) {
            out.putVarint(0);
            out.putInt(0);
        }
        writeForwarded(out, forwarded);
    }

    static void writeForwarded(ByteWriter out, Map<LaneId, Long> forwarded) {
        out.putVarint(forwarded.size());
        forwarded.forEach((lane, offset) -> {
            out.putVarint(lane.stage());
            out.putVarint(lane.index());
            out.putVarint(offset);
        });
    }

    static ByteReader readerOf(ByteBuffer stored) {
        byte[] bytes = new byte[stored.remaining()];
        stored.duplicate().get(bytes);
        return new ByteReader().reset(bytes, 0, bytes.length);
    }
}
