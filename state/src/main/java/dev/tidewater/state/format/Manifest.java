package dev.tidewater.state.format;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.wire.ByteReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/// What one checkpoint holds for each of its bins. Its bytes are laid out in `docs/internals/formats.md`.
public record Manifest(LaneId lane, CheckpointId id, Map<Integer, Entry> bins) {
    private static final int MAGIC = 'T' << 16 | 'W' << 8 | 'M';
    private static final int VERSION = 1;

    public record StoredRun(RunInfo info, StorePlace place) {}

    /// A bin's extra bytes: in the manifest itself if they are few.
    public sealed interface Extra {}

    public record Inline(ByteBuffer bytes) implements Extra {}

    public record Packed(StorePlace place, int length, int checksum) implements Extra, Spans.Item {}

    public record Entry(long seed, Extra extra, List<Shard<StoredRun>> shards) {
        public Stream<Piece> pieces() {
            return Stream.concat(
                    extra instanceof Packed packed
                            ? Stream.of(
                                    new Piece(packed.place(), packed.length(), packed.checksum(), OptionalLong.empty()))
                            : Stream.empty(),
                    shards.stream()
                            .flatMap(shard -> shard.runs().stream())
                            .map(run -> new Piece(
                                    run.place(),
                                    run.info().length(),
                                    run.info().checksum(),
                                    OptionalLong.of(run.info().id()))));
        }
    }

    public byte[] encode() {
        Map<StoreFile, Integer> files = new LinkedHashMap<>();
        ByteWriter body = new ByteWriter();
        body.putVarint(bins.size());
        bins.forEach((bin, entry) -> {
            body.putVarint(bin);
            putEntry(body, entry, files);
        });
        ByteWriter out = new ByteWriter();
        out.putInt(MAGIC << 8 | VERSION);
        out.putVarint(lane.stage());
        out.putVarint(lane.index());
        putId(out, id);
        out.putVarint(files.size());
        for (StoreFile file : files.keySet()) {
            putId(out, file.writtenFor());
            out.putVarint(file.number());
            out.putVarint(file.length());
        }
        out.putBytes(body.array(), 0, body.length());
        Checksums.seal(out);
        return out.toArray();
    }

    /// Throws [IllegalArgumentException] or [IndexOutOfBoundsException] for anything but a sound manifest.
    public static Manifest decode(byte[] bytes) {
        require(Checksums.isSealed(bytes), "its checksum is wrong");
        ByteReader in = new ByteReader().reset(bytes, 0, bytes.length - Integer.BYTES);
        int magic = in.getInt();
        require(magic >>> 8 == MAGIC, "it is not a manifest");
        require(
                (magic & 0xff) == VERSION,
                "it has format version " + (magic & 0xff) + ", and this build reads " + VERSION);
        LaneId lane = new LaneId(getSize(in), getSize(in));
        CheckpointId id = getId(in);
        List<StoreFile> files = new ArrayList<>();
        for (int left = getSize(in); left > 0; left--) {
            files.add(new StoreFile(getId(in), getSize(in), getSize(in)));
        }
        Map<Integer, Entry> bins = new LinkedHashMap<>();
        for (int left = getSize(in); left > 0; left--) {
            bins.put(getSize(in), getEntry(in, files));
        }
        require(in.remaining() == 0, "it has bytes left over");
        return new Manifest(lane, id, bins);
    }

    private static void putEntry(ByteWriter out, Entry entry, Map<StoreFile, Integer> files) {
        out.putLong(entry.seed());
        switch (entry.extra()) {
            case Inline(ByteBuffer bytes) -> {
                out.putByte(0);
                out.putVarint(bytes.remaining());
                int at = out.reserve(bytes.remaining());
                bytes.duplicate().get(out.array(), at, bytes.remaining());
            }
            case Packed(StorePlace place, int length, int checksum) -> {
                out.putByte(1);
                out.putVarint(length);
                putPlace(out, place, files);
                out.putInt(checksum);
            }
        }
        for (Shard<StoredRun> shard : entry.shards()) {
            putWidth(out, shard.range());
            out.putVarint(shard.runs().size());
            for (StoredRun run : shard.runs()) {
                RunInfo info = run.info();
                out.putLong(info.id());
                putWidth(out, info.range());
                out.putVarint(info.length());
                out.putInt(info.checksum());
                out.putVarint(info.indexLength());
                out.putInt(info.indexChecksum());
                out.putVarint(info.cells());
                out.putVarint(info.removals());
                putPlace(out, run.place(), files);
            }
        }
    }

    private static Entry getEntry(ByteReader in, List<StoreFile> files) {
        long seed = in.getLong();
        boolean inline = in.getByte() == 0;
        int length = getSize(in);
        Extra extra = inline
                ? new Inline(ByteBuffer.wrap(in.getBytes(length, new Slice()).toArray()))
                : new Packed(getPlace(in, files, length), length, in.getInt());
        List<Shard<StoredRun>> shards = new ArrayList<>();
        for (long from = Range.ALL.from();
                from < Range.ALL.to();
                from = shards.getLast().range().to()) {
            Range range = getRange(in, from);
            require(range.from() == from, "its shards overlap");
            List<StoredRun> runs = new ArrayList<>();
            for (int left = getSize(in); left > 0; left--) {
                RunInfo info = new RunInfo(
                        in.getLong(),
                        getRange(in, from),
                        getSize(in),
                        in.getInt(),
                        getSize(in),
                        in.getInt(),
                        getSize(in),
                        getSize(in));
                require(info.range().contains(range) && info.indexLength() < info.length(), "a run does not fit");
                runs.add(new StoredRun(info, getPlace(in, files, info.length())));
            }
            shards.add(new Shard<>(range, runs));
        }
        return new Entry(seed, extra, shards);
    }

    private static void putId(ByteWriter out, CheckpointId id) {
        out.putVarint(id.writer());
        out.putVarint(id.sequence());
    }

    private static CheckpointId getId(ByteReader in) {
        return new CheckpointId(in.getVarint(), in.getVarint());
    }

    private static void putWidth(ByteWriter out, Range range) {
        out.putByte(Long.numberOfTrailingZeros(range.width()));
    }

    /// The range of the stored width that holds `hash`.
    private static Range getRange(ByteReader in, long hash) {
        int bits = in.getByte();
        require(bits <= Integer.SIZE, "a range is too wide");
        long from = Range.ALL.from() + ((hash - Range.ALL.from()) >> bits << bits);
        return bits == Integer.SIZE ? Range.ALL : new Range(from, from + (1L << bits));
    }

    private static void putPlace(ByteWriter out, StorePlace place, Map<StoreFile, Integer> files) {
        files.putIfAbsent(place.file(), files.size());
        out.putVarint(requireNonNull(files.get(place.file())));
        out.putVarint(place.offset());
    }

    private static StorePlace getPlace(ByteReader in, List<StoreFile> files, int length) {
        StorePlace place = new StorePlace(files.get(getSize(in)), getSize(in));
        require(length <= place.file().length() - place.offset(), "it points past the end of a file");
        return place;
    }

    private static int getSize(ByteReader in) {
        long size = in.getVarint();
        require(size >= 0 && size <= Integer.MAX_VALUE, "a number is out of range");
        return (int) size;
    }

    private static void require(boolean sound, String problem) {
        if (!sound) {
            throw new IllegalArgumentException(problem);
        }
    }
}
