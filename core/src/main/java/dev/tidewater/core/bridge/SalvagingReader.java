package dev.tidewater.core.bridge;

import dev.tidewater.core.log.ForwardingReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.progress.Salvage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Reads a bridged partition, and shows a [StaleCopy] in the place of each removed record that has one.
final class SalvagingReader extends ForwardingReader {
    private final OutsideReader originals;
    private final long end;
    private final Salvage salvage;
    private final StaleCopies.Search standIns;

    private long position;
    private @Nullable StaleCopy shown;

    SalvagingReader(OutsideReader originals, int partition, StaleCopies copies) {
        super(originals);
        this.originals = originals;
        this.end = copies.salvage().end(partition);
        this.salvage = copies.salvage();
        this.standIns = copies.search(partition);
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
            shown = found.stream()
                    .filter(each -> each.isTrustedBy(salvage))
                    .findFirst()
                    .orElse(null);
            position = found.getFirst().offset() + (shown == null ? 1 : 0);
        }
        return shown;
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
