package dev.tidewater.api;

import dev.tidewater.api.ExpiringCells.Cell;
import dev.tidewater.internal.graph.ExpiringStates;
import dev.tidewater.internal.graph.Leap;
import dev.tidewater.internal.graph.OwnTimers;
import dev.tidewater.internal.graph.Rules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Gives some of a function's states a time to live. Each live value has one timer, which removes it, or is set again
/// if the value has been put since. It also runs the function's [Timeouts], and deletes its [Timers].
final class Expiring<K, I, O> implements KeyedFunction<K, I, O>, OwnTimers, ExpiringStates {
    private static final byte[] NO_ENTRY = {};

    private final KeyedFunction<K, I, O> function;
    private final Map<String, ExpiringCells> cellsByName = new HashMap<>();

    private final boolean deletesTimers;

    /// For each timer, the name of the state and the entry that it watches.
    private final Shelf<List<byte[]>> watched = new Shelf<>(SHELF, Codecs.listOf(Codecs.bytes()));

    private final SpareTimers spares = new SpareTimers(watched);

    /// Nodes that follow earlier rules would break their stack.
    private final boolean keepsSpares = Rules.ofCaller() >= Rules.SEVENTH;

    Expiring(KeyedFunction<K, I, O> function, List<TimeToLive> lives, boolean isOfFirstFormat) {
        this.function = function;
        this.deletesTimers = function.states().contains(Timers.DELETABLE);
        for (TimeToLive life : lives) {
            String name = life.state().name();
            if (function.states().stream().noneMatch(state -> state.name().equals(name))) {
                throw new IllegalArgumentException("state '" + name + "' is missing from the function's states()");
            }
            if (cellsByName.put(name, ExpiringCells.of(life, isOfFirstFormat)) != null) {
                throw new IllegalArgumentException("state '" + name + "' has two times to live");
            }
        }
    }

    @Override
    public List<State> states() {
        List<State> states = new ArrayList<>(watched.states());
        for (State state : function.states()) {
            ExpiringCells cells = cellsByName.get(state.name());
            states.add(cells == null ? state : cells.stored());
        }
        return states;
    }

    @Override
    public List<State> declared() {
        return function.states();
    }

    @Override
    public @Nullable Unwrapped unwrap(String state, byte[] stored) {
        ExpiringCells cells = cellsByName.get(state);
        if (cells == null) {
            return null;
        }
        Cell cell = Codecs.decode(cells.stored().codec(), stored);
        return new Unwrapped(
                cell.value(), cell.ticket() == ExpiringCells.UNWATCHED ? Long.MAX_VALUE : cell.expiresMs());
    }

    @Override
    public Map<String, Long> livesMs() {
        Map<String, Long> livesMs = new HashMap<>();
        cellsByName.forEach((name, cells) -> livesMs.put(name, cells.lifeMs()));
        return livesMs;
    }

    @Override
    public boolean wrapsOwnTimers() {
        return function instanceof OwnTimers;
    }

    @Override
    public <V, R> Context<V, R> viewOf(Context<V, R> stored) {
        return new View<>(stored);
    }

    @Override
    public void onEvent(I value, Context<K, O> context) {
        function.onEvent(value, viewOf(context));
    }

    @Override
    public boolean isOwnTimer(long tag) {
        return tag < Timeouts.FIRST_TAG;
    }

    @Override
    public boolean wrapsJobsFunction() {
        return true;
    }

    @Override
    public boolean emitsOnTimers() {
        return OwnTimers.hasOnTimer(function);
    }

    @Override
    public long timerWithout(Leap leap, long timeMs, long tag) {
        if (isOwnTimer(tag)) {
            return leap.dueMs(timeMs);
        }
        return function instanceof OwnTimers own ? own.timerWithout(leap, timeMs, tag) : timeMs;
    }

    @Override
    public byte[] valueWithout(Leap leap, String state, byte[] entry, byte[] value) {
        ExpiringCells cells = cellsByName.get(state);
        if (cells == null) {
            return function instanceof OwnTimers own ? own.valueWithout(leap, state, entry, value) : value;
        }
        return Leap.changed(
                cells.stored().codec(),
                value,
                cell -> new Cell(leap.endMs(cell.expiresMs(), cells.lifeMs()), cell.ticket(), cell.value()));
    }

    @Override
    public void onTimer(long tag, Context<K, O> context) {
        if (tag >= TimeToLive.LEAST_TAG) {
            if (!deletesTimers || !Timers.takeNote(context, context.timeMs(), tag)) {
                function.onTimer(tag, viewOf(context));
            }
        } else if (isOwnTimer(tag)) {
            expire(tag, context);
        } else if (Timeouts.onTimer(context, tag - Timeouts.FIRST_TAG)) {
            function.onTimer(tag - Timeouts.FIRST_TAG, viewOf(context));
        }
    }

    /// An upgrade may have dropped the timer's state, and with the last time to live the shelf too.
    private void expire(long tag, Context<K, O> context) {
        long ticket = tag - Long.MIN_VALUE;
        List<byte[]> where = watched.find(context, ticket);
        if (where == null) {
            return;
        }
        if (SpareTimers.isSpare(where)) {
            spares.unlink(context, ticket);
            watched.remove(context, ticket);
            return;
        }
        ExpiringCells cells = cellsByName.get(Codecs.decode(Codecs.strings(), where.getFirst()));
        Cell cell = cells == null ? null : context.get(cells.stored(), where.getLast());
        if (cells == null || cell == null || cell.ticket() != ticket) {
            watched.remove(context, ticket);
        } else if (cell.expiresMs() > context.timeMs()) {
            context.setTimer(cell.expiresMs(), tag);
        } else {
            drop(cells, where.getLast(), context);
            watched.remove(context, ticket);
        }
    }

    private void drop(ExpiringCells cells, byte[] entry, Context<?, ?> context) {
        context.remove(cells.stored(), entry);
        if (cells.declared() instanceof SortedMapState<?, ?> sorted) {
            sorted.unlist(entry, viewOf(context));
        }
    }

    /// The context as the function sees it.
    private final class View<V, R> extends ForwardingContext<V, R> {
        private final Context<V, R> context;

        View(Context<V, R> context) {
            super(context);
            this.context = context;
        }

        @Override
        public void emit(R value) {
            context.emit(value);
        }

        @Override
        public void setTimer(long timeMs, long tag) {
            context.setTimer(timeMs, checked(tag));
            if (deletesTimers) {
                Timers.takeNote(context, timeMs, tag);
            }
        }

        @Override
        public void deleteTimer(long timeMs, long tag) {
            if (!deletesTimers) {
                throw Timers.undeclared();
            }
            Timers.delete(context, timeMs, checked(tag));
        }

        private static long checked(long tag) {
            if (tag < TimeToLive.LEAST_TAG) {
                throw new IllegalArgumentException("timer tag " + tag + " is below TimeToLive.LEAST_TAG");
            }
            return tag;
        }

        @Override
        public void setTimeout(long timeMs, long tag) {
            Timeouts.set(context, timeMs, tag);
        }

        @Override
        public void cancelTimeout(long tag) {
            Timeouts.cancel(context, tag);
        }

        @Override
        public <T> @Nullable T get(ValueState<T> state) {
            ExpiringCells cells = cellsByName.get(state.name());
            return cells == null ? context.get(state) : read(cells, NO_ENTRY, state.codec());
        }

        @Override
        public <M, T> @Nullable T get(MapState<M, T> state, M entry) {
            ExpiringCells cells = cellsByName.get(state.name());
            return cells == null
                    ? context.get(state, entry)
                    : read(cells, Codecs.encode(state.keyCodec(), entry), state.codec());
        }

        @Override
        public <M> void expect(MapState<M, ?> state, M entry) {
            ExpiringCells cells = cellsByName.get(state.name());
            if (cells == null) {
                context.expect(state, entry);
            } else {
                context.expect(cells.stored(), Codecs.encode(state.keyCodec(), entry));
            }
        }

        @Override
        public <T> void put(ValueState<T> state, T value) {
            ExpiringCells cells = cellsByName.get(state.name());
            if (cells == null) {
                context.put(state, value);
            } else {
                write(cells, NO_ENTRY, Codecs.encode(state.codec(), value));
            }
        }

        @Override
        public <M, T> void put(MapState<M, T> state, M entry, T value) {
            ExpiringCells cells = cellsByName.get(state.name());
            if (cells == null) {
                context.put(state, entry, value);
            } else {
                write(cells, Codecs.encode(state.keyCodec(), entry), Codecs.encode(state.codec(), value));
            }
        }

        @Override
        public void remove(ValueState<?> state) {
            ExpiringCells cells = cellsByName.get(state.name());
            if (cells == null) {
                context.remove(state);
            } else {
                removeCell(cells, NO_ENTRY);
            }
        }

        @Override
        public <M> void remove(MapState<M, ?> state, M entry) {
            ExpiringCells cells = cellsByName.get(state.name());
            if (cells == null) {
                context.remove(state, entry);
            } else {
                removeCell(cells, Codecs.encode(state.keyCodec(), entry));
            }
        }

        /// Its timer becomes a spare, unless the note for that has been dropped.
        private void removeCell(ExpiringCells cells, byte[] entry) {
            Cell cell = keepsSpares && !cells.isPage(entry) ? context.get(cells.stored(), entry) : null;
            List<byte[]> note = cell == null ? null : watched.find(context, cell.ticket());
            if (cell != null
                    && note != null
                    && Arrays.deepEquals(note.toArray(), noteOf(cells, entry).toArray())) {
                spares.add(context, cell.ticket(), cell.expiresMs());
            }
            context.remove(cells.stored(), entry);
        }

        private static List<byte[]> noteOf(ExpiringCells cells, byte[] entry) {
            return List.of(Codecs.encode(Codecs.strings(), cells.stored().name()), entry);
        }

        private <T> @Nullable T read(ExpiringCells cells, byte[] entry, Codec<T> codec) {
            Cell cell = context.get(cells.stored(), entry);
            if (cell != null && cell.expiresMs() <= timeMs() && cell.ticket() != ExpiringCells.UNWATCHED) {
                // Its timer was set for a longer life. A later version with that life must not bring it back.
                drop(cells, entry, context);
                return null;
            }
            return cell == null ? null : Codecs.decode(codec, cell.value());
        }

        private void write(ExpiringCells cells, byte[] entry, byte[] value) {
            long expiresMs = timeMs() + cells.lifeMs();
            if (cells.isPage(entry)) {
                context.put(cells.stored(), entry, new Cell(expiresMs, ExpiringCells.UNWATCHED, value));
                return;
            }
            Cell before = context.get(cells.stored(), entry);
            long ticket = before == null ? watch(cells, entry, expiresMs) : before.ticket();
            context.put(cells.stored(), entry, new Cell(expiresMs, ticket, value));
        }

        private long watch(ExpiringCells cells, byte[] entry, long expiresMs) {
            long spare = spares.take(context, expiresMs);
            if (spare != Shelf.NO_TICKET) {
                watched.put(context, spare, noteOf(cells, entry));
                return spare;
            }
            long ticket = watched.add(context, noteOf(cells, entry));
            context.setTimer(expiresMs, Long.MIN_VALUE + ticket);
            return ticket;
        }
    }
}
