package dev.tidewater.internal.sharing;

import dev.tidewater.internal.graph.FixedWindows;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.OwnTimers;
import dev.tidewater.internal.graph.Rules;

/// A place at which several parts of a job hold one value: a stream's readers, the function that emits to them, or a
/// value's sliding windows. None of them may see another's changes.
public final class Fork {
    private enum Guarding {
        NONE,
        /// The fourth rules guarded readers as far as a [Survey] reached, and let the rest pass.
        PARTLY,
        READERS,
        READERS_AND_EMITTER
    }

    private final Guarding guarding;
    private final int node;
    private final int rules;

    private Fork(Guarding guarding, int node, int rules) {
        this.rules = rules;
        this.guarding = guarding;
        this.node = node;
    }

    /// That of the values which a node makes.
    public static Fork after(Graph graph, int node) {
        if (graph.unguarded().contains(node)) {
            return new Fork(Guarding.NONE, node, graph.rules());
        }
        if (mayKeepWhatItEmits(graph.nodes().get(node)) && guardsAgainstReaders(graph, node)) {
            return new Fork(Guarding.READERS_AND_EMITTER, node, graph.rules());
        }
        return among(graph.readersOf(node).size(), graph.rules());
    }

    /// That of a value which its maker does not use again.
    public static Fork among(long readers, int rules) {
        if (readers < 2 || rules < Rules.FOURTH) {
            return new Fork(Guarding.NONE, -1, rules);
        }
        return new Fork(rules == Rules.FOURTH ? Guarding.PARTLY : Guarding.READERS, -1, rules);
    }

    /// Whether a function's state may be read with `Codec.borrow`. Those bytes outlive a call, so a guard would
    /// take them for a constant.
    public static boolean allowsBorrowing(Graph graph, int node) {
        return !guardsAgainstReaders(graph, node) && (graph.rules() < Rules.SIXTH || !leadsToGuard(graph, node));
    }

    /// Whether anything that is made from a node's values is guarded within its stage.
    private static boolean leadsToGuard(Graph graph, int node) {
        return after(graph, node).isGuarded()
                || graph.readersOf(node).stream().anyMatch(reader -> switch (reader) {
                    // A window keeps only what its codec has written.
                    case Node.Keyed keyed
                    when keyed.function() instanceof FixedWindows<?, ?> windows -> windows.sharesValues();
                    case Node.Keyed keyed when keyed.function() instanceof OwnTimers own && own.sharesValues() -> true;
                    case Node.Keyed _, Node.Transform _ -> leadsToGuard(graph, reader.id());
                    case Node.Source _, Node.Exchange _, Node.Sink _ -> false;
                });
    }

    private static boolean guardsAgainstReaders(Graph graph, int node) {
        return graph.rules() >= Rules.FIFTH
                && !graph.unguarded().contains(node)
                && !graph.readersOf(node).stream().allMatch(Node.Sink.class::isInstance);
    }

    private static boolean mayKeepWhatItEmits(Node node) {
        return node instanceof Node.Keyed keyed
                && (!(keyed.function() instanceof OwnTimers builtIn) || builtIn.wrapsJobsFunction());
    }

    /// Whether the calls that pass it have to go through [Trials].
    public boolean isGuarded() {
        return guarding != Guarding.NONE;
    }

    /// Comes before the first reader gets the value.
    ///
    /// @throws IllegalArgumentException if a change to the value could go unnoticed
    public <T> Handout<T> open(T value) {
        return switch (guarding) {
            case NONE -> () -> value;
            case PARTLY -> SharedValue.inPart(value);
            case READERS -> SharedValue.whole(value, rules);
            case READERS_AND_EMITTER ->
                new EmittedValue<>(SharedValue.whole(value, rules), node, Trials.ofThisThread());
        };
    }
}
