package dev.tidewater.core.worker.output;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Beat;
import dev.tidewater.core.log.Lease;
import dev.tidewater.core.message.Relayed;
import dev.tidewater.core.model.Formats;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// Lets a writer's trickle of records for the exchanges ride with its frontier reports. The leader appends them with
/// the
/// frontier, which saves them a trip through the log. See `journal/relay.md`.
///
/// The writer still appends each of them itself, up to a second later and many at once. Only that counts for marks,
/// checkpoints and releases, so the leader confirms nothing, and may lose whatever it is given.
public final class Relay {
    public static final int FORMAT = Formats.SEVENTH;

    /// Its appends then keep renewing the writer's lease on the exchanges.
    private static final long KEEP_MS = Lease.TERM_MS / 4;
    /// A burst may take the allowance of so long.
    private static final long BURST_MS = 125;

    private record Kept(Appender appender, Relayed.Copy copy) {}

    /// The records before a number are acknowledged once the barrier has passed.
    private record Flush(long end, AckBarrier sent) {}

    private final List<Relayed.Copy> unreported = new ArrayList<>();
    /// Those that this writer has yet to append.
    private final List<Kept> kept = new ArrayList<>();

    private final Queue<Flush> flushes = new ArrayDeque<>();
    private long count;
    private long acknowledged;
    private long bytesPerMs;
    private long allowedBytes;
    private long nowMs;
    private long keptSinceMs;

    public void keep(Beat beat) {
        bytesPerMs = beat.relayedBytesPerMs();
    }

    /// The time of the last [#advance].
    long nowMs() {
        return nowMs;
    }

    /// Takes a record's size from the allowance, if that has room for it.
    boolean admits(int bytes) {
        boolean hasRoom = bytes <= allowedBytes;
        allowedBytes -= hasRoom ? bytes : 0;
        return hasRoom;
    }

    void add(Appender appender, Relayed.Copy copy) {
        keptSinceMs = kept.isEmpty() ? nowMs : keptSinceMs;
        kept.add(new Kept(appender, copy));
        unreported.add(copy);
        count++;
    }

    /// Appends all that it keeps.
    public void flush() {
        if (kept.isEmpty()) {
            return;
        }
        kept.forEach(each -> each.copy().appendTo(each.appender()));
        Appender[] used = kept.stream().map(Kept::appender).distinct().toArray(Appender[]::new);
        flushes.add(new Flush(count, new AckBarrier(used)));
        kept.clear();
    }

    /// Returns whether more records are acknowledged, so that a leader which lacks those can go on.
    public boolean advance(long toMs) {
        allowedBytes =
                Math.min(allowedBytes + Math.clamp(toMs - nowMs, 0, BURST_MS) * bytesPerMs, BURST_MS * bytesPerMs);
        nowMs = toMs;
        if (nowMs - keptSinceMs >= KEEP_MS) {
            flush();
        }
        long before = acknowledged;
        while (!flushes.isEmpty() && flushes.element().sent().hasPassed()) {
            acknowledged = flushes.remove().end();
        }
        return acknowledged > before;
    }

    /// What the next report has to carry, or null if its frontiers rest on acknowledged records alone.
    public @Nullable Relayed take() {
        Relayed relayed = acknowledged == count
                ? null
                : new Relayed(count - unreported.size(), acknowledged, List.copyOf(unreported));
        unreported.clear();
        return relayed;
    }
}
