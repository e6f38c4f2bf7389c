package dev.tidewater.core.bridge;

import dev.tidewater.core.log.LogRecord;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/// Reads a bridged partition, and shows a [StaleCopy] in the place of each removed record that has one.
final class SalvagingReader extends ForwardingReader {
    private static final int NO_WITNESS = Integer.MAX_VALUE;

    private final OutsideReader originals;
    private final int partition;
    private final boolean isKeyless;
    private final long end;
    private final List<Salvage.Doubt> doubts;
    private final StaleCopies.Search standIns;
    private final StaleCopies.Search witnesses;

    private long position;
    private @Nullable StaleCopy shown;

    SalvagingReader(OutsideReader originals, int partition, boolean isKeyless, StaleCopies copies) {
        super(originals);
        this.originals = originals;
        this.partition = partition;
        this.isKeyless = isKeyless;
        this.end = copies.salvage().end(partition);
        this.doubts = copies.salvage().doubts();
        this.standIns = copies.search(partition);
        this.witnesses = copies.search(partition);
        this.position = originals.position();
    }

    @Override
    public @Nullable LogRecord peek() {
        while (shown == null) {
            LogRecord next = originals.peek();
            long removedTo = Math.min(Math.min(originals.position(), originals.removedTo()), end);
            List<StaleCopy> found = position < removedTo ? standIns.first(position, removedTo) : List.of();
            if (found == null) {
                return null;
            }
            if (found.isEmpty()) {
                position = originals.position();
                return next;
            }
            shown = trusted(found, NO_WITNESS);
            if (shown == null) {
                OptionalInt since = unchangedSince(next);
                if (since.isEmpty()) {
                    return null;
                }
                shown = trusted(found, since.getAsInt());
            }
            position = found.getFirst().offset() + (shown == null ? 1 : 0);
        }
        return shown;
    }

    /// The copy of a lost record must not count, since its producer may send it again.
    private @Nullable StaleCopy trusted(List<StaleCopy> copies, int unchangedSince) {
        return copies.stream()
                .filter(copy -> doubts.stream()
                        .noneMatch(doubt -> doubt.partition() == partition
                                && doubt.from() <= copy.offset()
                                && copy.rollback() < doubt.rollback()
                                && doubt.rollback() <= unchangedSince))
                .findFirst()
                .orElse(null);
    }

    /// A log loses its tail. So if the record after a gap equals its copy, no loss since that copy has reached the gap.
    /// Gives the number of the rollback before it, and is empty until that is known.
    private OptionalInt unchangedSince(@Nullable LogRecord next) {
        if (next == null) {
            return originals.position() >= end ? OptionalInt.of(NO_WITNESS) : OptionalInt.empty();
        }
        List<StaleCopy> copies = witnesses.first(next.offset(), next.offset() + 1);
        return copies == null
                ? OptionalInt.empty()
                : OptionalInt.of(copies.stream()
                        .filter(copy -> copy.isCopyOf(next, isKeyless))
                        .mapToInt(StaleCopy::rollback)
                        .reduce(NO_WITNESS, Math::min));
    }

    @Override
    public void advance() {
        if (shown == null) {
            originals.advance();
        }
        shown = null;
        position++;
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public boolean atEnd() {
        return position >= originals.position() && originals.atEnd();
    }
}
