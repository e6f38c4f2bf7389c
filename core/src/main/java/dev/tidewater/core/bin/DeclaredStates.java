package dev.tidewater.core.bin;

import dev.tidewater.api.Context;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapState;
import dev.tidewater.api.SortedMapState;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.json.ShownJson;
import dev.tidewater.internal.graph.ExpiringStates;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.guard.Failure;
import dev.tidewater.internal.guard.Guard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The states of one keyed function, with the numbers that their cells' names begin with.
final class DeclaredStates {
    private static final Duration SHOWING_TIME = Duration.ofSeconds(1);
    private static final int MOST_SHOWN = 100;

    private final Node.Keyed node;
    private final ClassLoader loader;
    private final State[] states;
    /// The same, and a null. A search that ends at that is far shorter in machine code than one which counts.
    private final @Nullable State[] declared;

    private final int[] stateNumbers;

    DeclaredStates(Graph graph, Node.Keyed node) {
        this.node = node;
        this.loader = graph.loader();
        this.states = node.function().states().toArray(State[]::new);
        this.declared = Arrays.copyOf(states, states.length + 1);
        this.stateNumbers = Arrays.stream(states)
                .mapToInt(state -> CellNames.stateNumber(graph, node, state))
                .toArray();
    }

    /// Null beyond the last.
    @Nullable
    State at(int index) {
        return index < states.length ? states[index] : null;
    }

    /// 0 beyond the last.
    int numberAt(int index) {
        return index < states.length ? stateNumbers[index] : 0;
    }

    private String nameOf(State state) {
        return node.name() + "/" + state.name();
    }

    /// Adds this function's states to those of the stage, refusing one whose number is taken.
    void claimNumbers(Map<Integer, String> taken) {
        for (int i = 0; i < states.length; i++) {
            String other = taken.put(stateNumbers[i], nameOf(states[i]));
            if (other != null) {
                throw new IllegalArgumentException(
                        "state " + nameOf(states[i]) + " has the same hash as " + other + "; rename it");
            }
        }
    }

    /// Adds the key's states to `into`, as JSON. Nothing lists the entries of a plain map.
    void describe(Context<Object, Object> context, Map<String, String> into) {
        if (node.function() instanceof ExpiringStates expiring) {
            describe(expiring.declared(), expiring.viewOf(context), into);
        } else {
            describe(List.of(states), context, into);
        }
    }

    private void describe(List<State> shown, Context<Object, Object> view, Map<String, String> into) {
        for (State state : shown) {
            Object value = switch (state) {
                case ValueState<?> single -> view.get(single);
                case ListState<?> list -> Excerpt.of(view.list(list));
                case SortedMapState<?, ?> sorted -> Excerpt.of(view.map(sorted));
                case MapState<?, ?> _ -> null;
            };
            if (value != null) {
                into.put(nameOf(state), textOf(value));
            }
        }
    }

    /// The beginning of a list or a map.
    private record Excerpt(List<Object> first, boolean hasMore) {
        static @Nullable Excerpt of(Iterable<?> all) {
            List<Object> first = new ArrayList<>();
            Iterator<?> rest = all.iterator();
            while (first.size() < MOST_SHOWN && rest.hasNext()) {
                first.add(rest.next());
            }
            return first.isEmpty() ? null : new Excerpt(first, rest.hasNext());
        }
    }

    /// A collection that does not end is no input, so nothing would keep it from restarting the worker each time.
    private String textOf(Object value) {
        StringBuilder text = new StringBuilder();
        Throwable thrown = Guard.runToShow(SHOWING_TIME, () -> text.append(ShownJson.inJob(loader, value)));
        if (thrown != null) {
            throw new IllegalStateException(
                    "a value cannot be shown: " + new Failure(Failure.Kind.CERTAIN, thrown).reason());
        }
        return text.toString();
    }

    @SuppressWarnings("ReferenceEquality")
    int numberOf(State state) {
        int i = 0;
        while (declared[i] != state && declared[i] != null) {
            i++;
        }
        return i < stateNumbers.length ? stateNumbers[i] : numberByName(state);
    }

    private int numberByName(State state) {
        String name = state.name();
        for (int i = 0; i < states.length; i++) {
            if (states[i].name().equals(name)) {
                return stateNumbers[i];
            }
        }
        throw new IllegalArgumentException("state " + nameOf(state) + " is not among the function's states()");
    }
}
