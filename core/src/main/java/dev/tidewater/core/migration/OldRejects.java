package dev.tidewater.core.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.bridge.Copies;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.OutputPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Works out up to which offset of its partition a bridge of the first format has sent its rejects.
///
/// A ferry goes on from the bridge's checkpoint. Bins drop the copies that they have had, but nothing would drop a
/// second reject. Those of release 0.1.0 name no offset, so the last ones that were sent are matched with the first
/// that are due.
public final class OldRejects {
    private static final byte[] POSITION_HEADER = OutputPosition.HEADER.getBytes(UTF_8);
    private static final byte[] OFFSET_HEADER = OutputPosition.OFFSET_HEADER.getBytes(UTF_8);
    private static final byte[] TOO_LARGE_HEADER = Topic.TOO_LARGE_HEADER.getBytes(UTF_8);

    /// A large record's reject holds only its start.
    private static final int COMPARED_BYTES = 1024;

    /// The offsets from which rejects may still be owed. They are the same if it is certain.
    public record Bounds(long earliest, long latest) {}

    /// @param content null if the record is too large to be read
    private record Due(long offset, long stampMs, @Nullable Integer content) {}

    private record Sent(
            OutputPosition at, boolean hasKey, @Nullable Integer content) {
        boolean mayBeOf(Due original) {
            return original.stampMs <= at.timeMs()
                    && (content == null || original.content == null || content.equals(original.content));
        }
    }

    private final int stage;
    private final Checkpoint checkpoint;
    private final OptionalLong countAtCheckpoint;
    private final List<Due> due = new ArrayList<>();
    private final List<Sent> sent = new ArrayList<>();
    private long knownFrom;
    private boolean isCertain;
    private long nextOffset;
    private boolean hasGaps;

    /// @param countAtCheckpoint how many rejects the current checkpoint covers, if that is known
    public OldRejects(int stage, LaneLedger ledger, OptionalLong countAtCheckpoint) {
        this.stage = stage;
        this.countAtCheckpoint = countAtCheckpoint;
        checkpoint = ledger.status(Stage.HOUSEKEEPING_BIN).current();
        nextOffset = checkpoint.offset();
        long ceasedAt = Optional.ofNullable(ledger.snapshot().ceased()).stream()
                .flatMap(cuts -> cuts.values().stream())
                .mapToLong(Cut::rejectsFrom)
                .max()
                .orElse(0);
        isCertain = ceasedAt > 0;
        knownFrom = Math.max(
                checkpoint.offset(),
                Math.max(ceasedAt, ledger.lastCut(Stage.HOUSEKEEPING_BIN).rejectsFrom()));
    }

    /// Takes in each record of the bridged partition, from the checkpoint on.
    public void onOriginal(LogRecord record) {
        hasGaps |= record.offset() != nextOffset;
        nextOffset = record.offset() + 1;
        if (Copies.isUnfit(record, Topic.MAX_FORWARD_BYTES) && !Control.isIn(record)) {
            due.add(new Due(record.offset(), record.timestampMs(), contentOf(record)));
        }
    }

    /// Takes in each record of the lane's rejects, from the checkpoint on.
    public void onReject(LogRecord record) {
        Slice position = record.header(POSITION_HEADER);
        OutputPosition at = position == null ? null : OutputPosition.read(position);
        if (at != null && at.stage() == stage) {
            sent.add(new Sent(at, !record.key().isNull(), contentOf(record)));
            Slice offset = record.header(OFFSET_HEADER);
            isCertain = offset != null;
            if (offset != null) {
                knownFrom = Math.max(knownFrom, new ByteReader().reset(offset).getVarint() + 1);
            }
        }
    }

    private static @Nullable Integer contentOf(LogRecord record) {
        return record.header(TOO_LARGE_HEADER) != null ? null : 31 * hashOf(record.key()) + hashOf(record.value());
    }

    private static int hashOf(Slice bytes) {
        return KeyHash.of(bytes.array(), bytes.offset(), Math.clamp(bytes.length(), 0, COMPARED_BYTES));
    }

    /// Call it after all records.
    ///
    /// @param originalsStart the first offset that the bridged partition still holds
    /// @param rejectsStart the same for the lane's rejects
    public Bounds owedFrom(long originalsStart, long rejectsStart) {
        if (isCertain || due.isEmpty()) {
            return new Bounds(knownFrom, knownFrom);
        }
        // A topic that is compacted takes no null keys. Its other gaps are the markers of transactions.
        boolean lacksOriginals = originalsStart > checkpoint.offset()
                || (hasGaps && sent.stream().allMatch(Sent::hasKey));
        boolean lacksRejects = rejectsStart > checkpoint.sinkOffsets().get(Stage.REJECTS);
        int[] counts = IntStream.rangeClosed(0, lacksRejects ? due.size() : Math.min(due.size(), sent.size()))
                .filter(count -> fitsCheckpoint(count, lacksOriginals) && fitsContents(count))
                .toArray();
        return counts.length == 0
                ? new Bounds(after(0), after(due.size()))
                : new Bounds(after(counts[0]), after(counts[counts.length - 1]));
    }

    /// Whether so many of the due rejects can be those that were sent after the checkpoint.
    private boolean fitsCheckpoint(int count, boolean lacksOriginals) {
        if (countAtCheckpoint.isPresent() && !sent.isEmpty()) {
            long since = sent.getLast().at.ordinal() + 1 - countAtCheckpoint.getAsLong();
            return lacksOriginals ? count <= since : count == since;
        }
        return lacksOriginals
                || count >= sent.size()
                || sent.get(sent.size() - count - 1).at.timeMs() <= checkpoint.timeMs();
    }

    private boolean fitsContents(int count) {
        return IntStream.rangeClosed(1, Math.min(count, sent.size()))
                .allMatch(back -> sent.get(sent.size() - back).mayBeOf(due.get(count - back)));
    }

    private long after(int count) {
        return Math.max(knownFrom, count == 0 ? 0 : due.get(count - 1).offset + 1);
    }
}
