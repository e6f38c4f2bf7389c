package dev.tidewater.core.worker.output;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Headers;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.bin.Output;
import dev.tidewater.core.ledger.OutputStart;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.log.Stretch;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.internal.graph.Outgoing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/// Tells whether a bin's last record with an ordinal, among some offsets of a sink, equals an output. Its memory is
/// bounded however many they are.
///
/// It reads them once, in chunks, and notes which ordinals each chunk spans. It keeps the fingerprints of a few chunks
/// only, and reads any other again when it is asked about it.
final class SinkPrints implements AutoCloseable {
    static final int CHUNK_OFFSETS = 1 << 16;

    private static final int KEPT_CHUNKS = 8;

    /// How the last record with an output's ordinal compares with it.
    enum Match {
        /// It has the same key, value, headers and time.
        EQUAL,
        /// It is equal, but an earlier output of its key may lie behind it.
        OVERTAKEN,
        OTHER,
        NONE,
        /// It has to [#read] on first.
        UNREAD
    }

    /// A chunk has some of a bin's ordinals from the first through the last.
    private record Span(long firstOrdinal, long lastOrdinal, long chunk) {}

    private final Log log;
    private final Partition sink;
    private final int stage;
    private final OutputStart own;
    private final Offsets offsets;
    /// By bin, in the order of the sink.
    private final Map<Integer, List<Span>> spans = new HashMap<>();
    /// By chunk, the least recently used first.
    private final LinkedHashMap<Long, ChunkPrints> kept = new LinkedHashMap<>(KEPT_CHUNKS, 1, true);

    private final Descents descents = new Descents();
    private final ByteWriter content = new ByteWriter();
    private final CRC32C checksum = new CRC32C();
    private ChunkPrints reading = new ChunkPrints();
    private long readingChunk;
    /// How many of its bin's spans are known to lack the output that it is being asked about.
    private int searched;

    private boolean isIndexed;
    private @Nullable Stretch reader;

    SinkPrints(Log log, Partition sink, int stage, OutputStart own, Offsets offsets) {
        this.own = own;
        this.log = log;
        this.sink = sink;
        this.stage = stage;
        this.offsets = offsets;
    }

    /// After [Match#UNREAD], the next question has to be the same.
    ///
    /// @param bin as in an [OutputPosition]
    Match match(int bin, Output output) {
        if (reader == null && !isIndexed) {
            open(offsets.from(), offsets.to());
        }
        Match match = reader == null ? search(bin, output) : Match.UNREAD;
        if (match != Match.UNREAD) {
            searched = 0;
        }
        return match;
    }

    private Match search(int bin, Output output) {
        List<Span> newestFirst = spans.getOrDefault(bin, List.of()).reversed();
        for (; searched < newestFirst.size(); searched++) {
            Span span = newestFirst.get(searched);
            if (output.ordinal < span.firstOrdinal() || output.ordinal > span.lastOrdinal()) {
                continue;
            }
            ChunkPrints chunk = kept.get(span.chunk());
            if (chunk == null) {
                readingChunk = span.chunk();
                long from = offsets.from() + readingChunk * CHUNK_OFFSETS;
                open(from, Math.min(from + CHUNK_OFFSETS, offsets.to()));
                return Match.UNREAD;
            }
            ChunkPrints.Found last = chunk.last(bin, output.ordinal);
            if (last != null) {
                byte[] headers = output.hasHeaders() ? output.note.toArray() : new byte[0];
                if (last.print() != print(output.key, output.value, headers, output.timeMs)) {
                    return Match.OTHER;
                }
                boolean isOvertaken = descents.isOvertaken(
                        bin, output.key, offsets.from() + span.chunk() * CHUNK_OFFSETS + last.place(), output.ordinal);
                return isOvertaken ? Match.OVERTAKEN : Match.EQUAL;
            }
        }
        return Match.NONE;
    }

    private void open(long from, long to) {
        close();
        reader = new Stretch(log, sink, new Offsets(from, to));
    }

    /// Reads up to so many records, and returns whether it got anywhere.
    ///
    /// @throws dev.tidewater.core.log.LogGapException if the sink has gone back
    boolean read(int limit) {
        if (reader == null) {
            return false;
        }
        boolean worked = reader.read(limit, this::note);
        if (reader.isDone()) {
            finishChunk();
            isIndexed = true;
            close();
        }
        return worked;
    }

    /// Null unless the record is the lane's own output.
    @Nullable
    OutputPosition positionOf(LogRecord record) {
        OutputPosition at = OutputPosition.of(record);
        return at != null && at.stage() == stage && own.includes(record.offset(), at) ? at : null;
    }

    private void note(LogRecord record) {
        OutputPosition at = positionOf(record);
        if (at == null) {
            return;
        }
        if (!isIndexed) {
            descents.note(at.bin(), record.key(), record.offset(), at.ordinal());
        }
        long chunk = (record.offset() - offsets.from()) / CHUNK_OFFSETS;
        if (chunk != readingChunk) {
            finishChunk();
            readingChunk = chunk;
        }
        byte[] headers = Codecs.encode(Headers.CODEC, Outgoing.jobsOwn(record.headers()));
        int place = Math.floorMod(record.offset() - offsets.from(), CHUNK_OFFSETS);
        reading.add(at.bin(), at.ordinal(), place, print(record.key(), record.value(), headers, at.timeMs()));
    }

    /// The first reading keeps the earliest chunks, with which a replay begins.
    private void finishChunk() {
        if (!isIndexed) {
            reading.forEachSeries((bin, first, last) ->
                    spans.computeIfAbsent(bin, _ -> new ArrayList<>()).add(new Span(first, last, readingChunk)));
        } else if (kept.size() == KEPT_CHUNKS) {
            kept.pollFirstEntry();
        }
        if (kept.size() < KEPT_CHUNKS) {
            kept.put(readingChunk, reading);
        }
        reading = new ChunkPrints();
    }

    /// Two unrelated hashes of 32 bits. The header's digest would not do, since it covers the bin's earlier output too.
    private long print(Slice key, Slice value, byte[] headers, long timeMs) {
        content.truncate(0);
        content.putLong(timeMs);
        ByteReader.putSized(content, key);
        ByteReader.putSized(content, value);
        content.putBytes(headers);
        checksum.reset();
        checksum.update(content.array(), 0, content.length());
        return (long) KeyHash.of(content.array(), 0, content.length()) << Integer.SIZE | checksum.getValue();
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
