package dev.tidewater.internal.graph;

import dev.tidewater.api.Form;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.internal.graph.FormComparison.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// All about a graph that its stored state and topics depend on, as plain data that can be kept as JSON.
///
/// @param flaws of its codecs, which only a job that an earlier release created can have
public record GraphShape(int version, String job, List<Stage> stages, List<String> flaws) {
    public static final int VERSION = 2;

    /// One stage.
    ///
    /// @param start what the stage reads: a source, a bridge, or an exchange and the stages that feed it
    /// @param valueType of the records in its exchange; null for a source, whose records are not the job's own
    public record Stage(
            String start, Form keyType, @Nullable Form valueType, List<String> sinks, List<Operator> operators) {
        /// Whether it has the same exchange, or the same topic as a source or by a bridge.
        private boolean hasKeysOf(Stage other) {
            return (valueType == null) == (other.valueType == null)
                    && start.split(" ", -1)[1].equals(other.start.split(" ", -1)[1]);
        }
    }

    /// One keyed function.
    ///
    /// @param node see [Numbering#operators]
    /// @param states the type of each state, by name
    /// @param settings see [Settled]
    public record Operator(
            String name, int node, Map<String, Form> states, Map<String, String> settings, Timers timers) {
        /// A built-in operator's timers count on its states, so those can only go together.
        private List<String> droppable() {
            return Stream.concat(
                            Stream.of(name),
                            timers == Timers.ENGINE
                                    ? Stream.empty()
                                    : states.keySet().stream()
                                            .filter(state -> !isShelf(state))
                                            .map(state -> name + "/" + state))
                    .toList();
        }

        private Operator without(Set<String> dropped) {
            Map<String, Form> kept = new TreeMap<>(states);
            kept.keySet().removeIf(state -> dropped.contains(name + "/" + state) || isShelf(state));
            return new Operator(name, node, kept, settings, timers);
        }
    }

    /// Who gives the tags of an operator's timers their meaning.
    public enum Timers {
        NOBODY,
        /// The job's function, which may use any tag.
        FUNCTION,
        /// Times to live and timeouts for the lowest tags, and the job's function for the rest.
        EXPIRY,
        /// A built-in operator. It has states, which must stay.
        ENGINE;

        static Timers of(KeyedFunction<?, ?, ?> function) {
            if (function instanceof ExpiringStates expiring && !expiring.wrapsOwnTimers()) {
                return EXPIRY;
            }
            return function instanceof OwnTimers ? ENGINE : OwnTimers.hasOnTimer(function) ? FUNCTION : NOBODY;
        }
    }

    public GraphShape {
        if (version != VERSION) {
            throw new IllegalArgumentException("a job's description has version " + version + ": upgrade Tidewater");
        }
    }

    public static GraphShape of(Graph graph) {
        List<Stage> stages = new ArrayList<>();
        for (Node node : graph.declaredNodes()) {
            if (node instanceof Node.Source source) {
                stages.add(stage(graph, node, source.keyCodec().storedForm(), null));
            } else if (node instanceof Node.Exchange exchange) {
                stages.add(stage(
                        graph,
                        node,
                        exchange.keyCodec().storedForm(),
                        exchange.valueCodec().storedForm()));
            }
        }
        return new GraphShape(
                VERSION,
                graph.name(),
                List.copyOf(stages),
                CodecFlaws.in(graph).stream().map(Form.Flaw::text).toList());
    }

    private static Stage stage(Graph graph, Node root, Form keyType, @Nullable Form valueType) {
        List<String> sinks = new ArrayList<>();
        List<Operator> operators = new ArrayList<>();
        for (Node node : graph.nodes()) {
            boolean inStage = graph.rootOf(node.id()).id() == root.id();
            if (inStage && node instanceof Node.Sink sink) {
                sinks.add(sink.topic());
            } else if (inStage && node instanceof Node.Keyed keyed) {
                Map<String, Form> states = new TreeMap<>();
                keyed.function().states().forEach(state -> states.put(state.name(), state.storedForm()));
                Map<String, String> settings =
                        keyed.function() instanceof Settled settled ? settled.settings() : Map.of();
                operators.add(new Operator(
                        keyed.name(),
                        graph.numberOf(keyed),
                        states,
                        new TreeMap<>(settings),
                        Timers.of(keyed.function())));
            }
        }
        String start = nameOf(root);
        if (root instanceof Node.Exchange exchange) {
            start += " fed by "
                    + exchange.feeds().stream()
                            .map(feed -> nameOf(graph.rootOf(feed.input())))
                            .toList();
        }
        return new Stage(start, keyType, valueType, List.copyOf(sinks), List.copyOf(operators));
    }

    static String stateIn(String operator, String state) {
        return "state '%s' of operator '%s'".formatted(state, operator);
    }

    static String nameOf(Node root) {
        if (root instanceof Node.Source source) {
            return source.bridgedTopic() == null ? "source " + source.topic() : "bridge " + source.bridgedTopic();
        }
        return "exchange " + ((Node.Exchange) root).name();
    }

    /// Says why `next` cannot take over this version's state, in a sentence for each reason. It can if there is none.
    public List<String> obstaclesTo(GraphShape next) {
        return obstaclesTo(next, Set::of);
    }

    /// The same for a version that follows others, whose timers may still be set.
    ///
    /// @param timed see [#timedBy]; asked only if `next` takes timer tags that this version does not use
    public List<String> obstaclesTo(GraphShape next, Supplier<Set<String>> timed) {
        return Stream.concat(obstaclesToRestoring(next, timed, Set.of()).stream(), obstaclesWhileRunning(next).stream())
                .distinct()
                .toList();
    }

    /// What a running job has to keep besides its state, since records are on their way and stages wait for each other.
    List<String> obstaclesWhileRunning(GraphShape next) {
        List<String> obstacles = new ArrayList<>();
        compare("the job's name", job, next.job, obstacles);
        compare("the bridges", bridges(), next.bridges(), obstacles);
        for (Stage old : stages) {
            next.stages.stream().filter(old::hasKeysOf).forEach(successor -> compareStages(old, successor, obstacles));
        }
        return obstacles;
    }

    /// Says why `next` cannot start from a savepoint of this version. That names stages and operators, so they may be
    /// anywhere in the graph, and it holds nothing of sinks or of records between stages.
    ///
    /// @param dropped the operators, and as `OPERATOR/STATE` the states, that are left out
    public List<String> obstaclesToRestoring(GraphShape next, Supplier<Set<String>> timed, Set<String> dropped) {
        List<String> obstacles = new ArrayList<>();

        for (Stage old : stages) {

            List<Operator> kept = old.operators.stream()
                    .filter(operator -> !dropped.contains(operator.name))
                    .toList();
            Stage successor =
                    next.stages.stream().filter(old::hasKeysOf).findFirst().orElse(null);
            if (successor != null && !kept.isEmpty()) {
                compareKeys(old, successor, obstacles);
            }
            for (Operator operator : kept) {
                Optional.ofNullable(successor).stream()
                        .flatMap(stage -> stage.operators.stream())
                        .filter(candidate -> candidate.name.equals(operator.name))
                        .findFirst()
                        .ifPresentOrElse(
                                found -> compareOperators(operator.without(dropped), found, timed, obstacles),
                                () -> obstacles.add(isGone(operator, old)));
            }
        }
        addFlaws(next, obstacles);
        return obstacles;
    }

    private static boolean isShelf(String state) {
        return state.startsWith(ExpiringStates.SHELF);
    }

    /// The states that go unasked, as `OPERATOR/STATE`, because their functions have lost their last time to live.
    public static List<String> shelvesLost(Graph old, Graph next) {
        List<String> kept = shelvesIn(next);
        return shelvesIn(old).stream().filter(shelf -> !kept.contains(shelf)).toList();
    }

    private static List<String> shelvesIn(Graph version) {
        return version.operators().stream()
                .flatMap(operator -> operator.function().states().stream()
                        .filter(state -> isShelf(state.name()))
                        .map(state -> JobCodecs.nameOf(operator, state.name())))
                .toList();
    }

    /// What a restore can leave out.
    public List<String> droppable() {
        return stages.stream()
                .flatMap(stage -> stage.operators.stream())
                .flatMap(operator -> operator.droppable().stream())
                .toList();
    }

    private void addFlaws(GraphShape next, List<String> obstacles) {
        next.flaws.stream()
                .filter(flaw -> !flaws.contains(flaw) || flaw.contains(CodecFlaws.SPLITS_KEYS))
                .forEach(obstacles::add);
    }

    private static void compareKeys(Stage old, Stage next, List<String> obstacles) {
        Place place = old.valueType == null ? Place.SOURCE_KEY : Place.EXCHANGE_KEY;
        obstacles.addAll(FormComparison.obstacles("the key type of " + old.start, old.keyType, next.keyType, place));
    }

    private static String isGone(Operator operator, Stage from) {
        return "operator '%s' is gone from %s, so its state and timers would be lost"
                .formatted(operator.name, from.start);
    }

    private List<String> bridges() {
        return stages.stream()
                .map(Stage::start)
                .filter(start -> start.startsWith("bridge "))
                .sorted()
                .toList();
    }

    private static void compareStages(Stage old, Stage next, List<String> obstacles) {
        compareKeys(old, next, obstacles);
        if (old.valueType != null && next.valueType != null) {
            compare("a stage", old.start, next.start, obstacles);
            obstacles.addAll(FormComparison.obstacles(
                    "the value type of " + old.start, old.valueType, next.valueType, Place.EXCHANGE));
        }
    }

    private static void compareOperators(
            Operator old, Operator next, Supplier<Set<String>> timed, List<String> obstacles) {
        if ((next.timers == Timers.FUNCTION || next.timers == Timers.ENGINE) && mayHoldExpiry(old, timed)) {
            obstacles.add(
                    ("operator '%s' may still have the timers of a time to live or of timeouts, and would take them for its own:"
                                    + " list Timeouts.STATE in its function's states(), or give the operator a new name")
                            .formatted(old.name));
        }
        if ((next.timers == Timers.ENGINE || next.timers == Timers.EXPIRY) && mayHoldAnyTag(old, timed)) {
            obstacles.add(
                    ("the timers of operator '%s' may have any tag, and a time to live, timeouts or a built-in operator would take"
                                    + " some for its own: put that in a new operator, or remove the values with the function's timers")
                            .formatted(old.name));
        }
        if (!old.settings.equals(next.settings) && old.settings.keySet().equals(next.settings.keySet())) {
            old.settings.forEach((name, value) -> {
                if (!value.equals(next.settings.get(name))) {
                    obstacles.add(
                            "the %s of operator '%s' changed from %s to %s, which could not apply to what it holds"
                                    .formatted(name, old.name, value, next.settings.get(name)));
                }
            });
            return;
        }
        old.states.forEach((name, type) -> {
            String state = stateIn(old.name, name);
            Form successor = next.states.get(name);
            if (successor != null && expires(successor) != expires(type)) {
                obstacles.add(
                        state
                                + (expires(type)
                                        ? " has lost its time to live, which its values are stored with: make that very long instead"
                                        : " has gained a time to live, which could not reach what it holds, since that has no times or"
                                                + " timers: add a new state that expires, and move each value over when you read it"));
            } else if (successor != null) {
                obstacles.addAll(FormComparison.obstacles("the type of " + state, type, successor, Place.STATE));
            } else {
                obstacles.add(state + " is gone, so what it holds would be lost");
            }
        });
    }

    /// The operators of the last version that may hold timers which the job's own functions have set. Those stay set
    /// when a function loses its `onTimer`, until the operator is dropped.
    /// So do those of a time to live or of timeouts, for which it lists `OPERATOR/tidewater.expiry`.
    ///
    /// @param inherited the same for the state that the first version began with
    public static Set<String> timedBy(List<String> inherited, List<Graph> versions) {
        Set<String> timed = new TreeSet<>(inherited);
        Numbering before = versions.getFirst().numbering();
        for (Graph version : versions) {
            dropTimers(timed, version.numbering().droppedSince(before));
            for (Node.Keyed operator : version.operators()) {
                switch (Timers.of(operator.function())) {
                    case FUNCTION -> timed.add(operator.name());
                    case EXPIRY -> timed.add(JobCodecs.nameOf(operator, ExpiringStates.SHELF));
                    case ENGINE, NOBODY -> {}
                }
            }
            before = version.numbering();
        }
        return timed;
    }

    /// Takes the operators that are dropped out of what [#timedBy] has given.
    public static void dropTimers(Set<String> timed, Set<String> dropped) {
        timed.removeIf(name -> dropped.contains(name.replace("/" + ExpiringStates.SHELF, "")));
    }

    private static boolean mayHoldExpiry(Operator operator, Supplier<Set<String>> timed) {
        return operator.timers == Timers.EXPIRY
                || (operator.timers == Timers.NOBODY
                        && timed.get().contains(operator.name + "/" + ExpiringStates.SHELF));
    }

    private static boolean mayHoldAnyTag(Operator operator, Supplier<Set<String>> timed) {
        return switch (operator.timers) {
            case FUNCTION -> true;
            case ENGINE, EXPIRY -> false;
            case NOBODY -> timed.get().contains(operator.name);
        };
    }

    private static boolean expires(Form state) {
        Form.Part value = state.parts().get("");
        return value != null && value.form().kind().startsWith("expiring");
    }

    private static void compare(String what, @Nullable Object old, @Nullable Object next, List<String> obstacles) {
        if (!Objects.equals(old, next)) {
            obstacles.add(what + " changed from " + old + " to " + next);
        }
    }
}
