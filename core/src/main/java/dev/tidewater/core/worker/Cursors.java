package dev.tidewater.core.worker;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A writer's cursors in one lane. It shares the thread between them and merges those that meet.
final class Cursors implements AutoCloseable {
    /// A cursor that only follows gets this share of a slice, so that catching up does not show in owners' latency.
    private static final int FOLLOWER_SLICE_DIVISOR = 4;

    private final Host host;
    private final Outlet outlet;
    private final List<Cursor> cursors = new ArrayList<>();
    private int turn;

    Cursors(Host host, Outlet outlet) {
        this.host = host;
        this.outlet = outlet;
    }

    List<Cursor> all() {
        return cursors;
    }

    void add(Cursor cursor) {
        cursors.add(cursor);
    }

    /// Gives a slice to each cursor that sends, and a smaller one to one of the others.
    boolean advance() {
        if (host.state().isFull() || outlet.hasBacklogOver(host.settings().backlogBytes())) {
            return false;
        }
        int items = host.settings().sliceItems();
        boolean worked = false;
        boolean followerWorked = false;
        turn = cursors.isEmpty() ? 0 : (turn + 1) % cursors.size();
        for (int i = 0; i < cursors.size(); i++) {
            Cursor cursor = cursors.get((turn + i) % cursors.size());
            if (!cursor.sending().isEmpty()) {
                worked |= advance(cursor, items);
            } else if (!followerWorked && (cursor.isWarm() || isAwaited(cursor))) {
                followerWorked = advance(cursor, Math.ceilDiv(items, FOLLOWER_SLICE_DIVISOR));
            }
        }
        for (int i = cursors.size() - 1; i >= 0; i--) {
            if (cursors.get(i).members().isEmpty()) {
                cursors.remove(i).close();
            }
        }
        return worked || followerWorked;
    }

    /// Whether some output will wait for this cursor. Other followers replay only once their copy is whole.
    private static boolean isAwaited(Cursor cursor) {
        return cursor.members().stream().anyMatch(holding -> holding.isAssigned);
    }

    private boolean advance(Cursor cursor, int items) {
        if (cursor.members().isEmpty()) {
            return false;
        }
        Cursor ahead = canMerge(cursor) ? nearestAhead(cursor) : null;
        boolean worked = cursor.advance(ahead == null ? Long.MAX_VALUE : ahead.position(), items);
        if (ahead != null && cursor.position() >= ahead.position()) {
            ahead.absorb(cursor);
            return true;
        }
        return worked;
    }

    private static boolean canMerge(Cursor cursor) {
        return cursor.isWarm() && cursor.gap() == null && !cursor.members().isEmpty();
    }

    private @Nullable Cursor nearestAhead(Cursor cursor) {
        Cursor nearest = null;
        for (Cursor other : cursors) {
            if (!other.equals(cursor)
                    && canMerge(other)
                    && other.position() >= cursor.position()
                    && (nearest == null || other.position() < nearest.position())) {
                nearest = other;
            }
        }
        return nearest;
    }

    /// Whether a cursor is warm, and no further behind than the lane's end or this writer's own bins.
    boolean isLevel(Cursor cursor) {
        return cursor.isWarm()
                && cursor.gap() == null
                && (cursor.isAtEnd() || !cursor.sending().isEmpty());
    }

    @Override
    public void close() {
        cursors.forEach(Cursor::close);
        cursors.clear();
    }
}
