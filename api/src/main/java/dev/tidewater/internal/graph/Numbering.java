package dev.tidewater.internal.graph;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// What a version's timers and cells are stored under. Each version takes that over from the one before, by the
/// operators' names, so an operator may stand anywhere in the graph.
///
/// @param operators each one's number, which its timers and open windows carry. A key's timers of one time fire from
///     the highest number down.
/// @param retired the numbers of dropped operators, whose timers may still be set
/// @param drops how often each `OPERATOR/STATE` has been dropped
/// @param sourcesThrough the latest revision of the [Wiring] that added a source which an earlier version has had
public record Numbering(
        Map<String, Integer> operators,
        List<Integer> retired,
        Map<String, Integer> drops,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int sourcesThrough) {
    /// That of a job's first version, and of every version from before format 5.
    public static Numbering byPlace(List<Node> nodes) {
        Map<String, Integer> places = new TreeMap<>();
        Graph.keyedAmong(nodes).forEach(keyed -> places.put(keyed.name(), keyed.id()));
        return new Numbering(places, List.of(), Map.of(), 0);
    }

    /// What a state's cells are called. One that comes back after it was dropped does not find its old cells.
    public String cellsOf(String operator, String state) {
        Integer count = drops.get(operator + "/" + state);
        return count == null ? state : state + "#" + count;
    }

    /// The operators of an earlier version, and as `OPERATOR/STATE` the states, that have been dropped since.
    public Set<String> droppedSince(Numbering earlier) {
        return Stream.concat(
                        earlier.operators.keySet().stream()
                                .filter(name -> retired.contains(earlier.operators.get(name))),
                        drops.keySet().stream()
                                .filter(state -> !Objects.equals(drops.get(state), earlier.drops.get(state))))
                .collect(Collectors.toSet());
    }

    /// That of `next`, if it follows `old` and drops these operators and states.
    static Numbering after(Graph old, Graph next, Set<String> dropped) {
        Map<String, Integer> numbers = new TreeMap<>(old.numbering().operators);
        List<Integer> retired = new ArrayList<>(old.numbering().retired);
        Map<String, Integer> drops = new TreeMap<>(old.numbering().drops);
        List<String> shelves = GraphShape.shelvesLost(old, next);
        for (Node.Keyed operator : old.operators()) {
            boolean isDropped = dropped.contains(operator.name());
            if (isDropped) {
                retired.add(old.numberOf(operator));
                numbers.remove(operator.name());
            }
            operator.function().states().stream()
                    .map(state -> JobCodecs.nameOf(operator, state.name()))
                    .filter(state -> isDropped || dropped.contains(state) || shelves.contains(state))
                    .forEach(state -> drops.merge(state, 1, Integer::sum));
        }
        for (Node.Keyed operator : next.operators()) {
            if (!numbers.containsKey(operator.name())) {
                numbers.put(operator.name(), unusedFor(operator, next, numbers, retired));
            }
        }
        int sourcesThrough = old.declaredNodes().stream()
                .map(old::wiredStageOf)
                .filter(Wiring.Stage::keepsEarly)
                .mapToInt(Wiring.Stage::since)
                .reduce(old.numbering().sourcesThrough, Math::max);
        return new Numbering(numbers, List.copyOf(retired), drops, sourcesThrough);
    }

    /// Its place, if that will do, or else the least number that puts its timers in order with the others, if any does.
    private static int unusedFor(Node.Keyed added, Graph graph, Map<String, Integer> numbers, List<Integer> retired) {
        List<Node.Keyed> others = graph.operators().stream()
                .filter(other -> numbers.containsKey(other.name()))
                .toList();
        int highest = Stream.concat(numbers.values().stream(), retired.stream()).reduce(0, Math::max);
        List<Integer> unused = IntStream.concat(IntStream.of(added.id()), IntStream.rangeClosed(0, highest + 1))
                .boxed()
                .filter(number -> !numbers.containsValue(number) && !retired.contains(number))
                .toList();
        return unused.stream()
                .filter(number -> others.stream()
                        .noneMatch(other -> number < requireNonNull(numbers.get(other.name()))
                                ? mustFireFirst(graph, added, other)
                                : mustFireFirst(graph, other, added)))
                .findFirst()
                .orElse(unused.getFirst());
    }

    /// An operator's timers have to fire before it sees what another's timers of the same time emit.
    static boolean mustFireFirst(Graph graph, Node.Keyed reader, Node.Keyed emitter) {
        return OwnTimers.hasOnTimer(reader.function())
                && OwnTimers.emitsOnTimers(emitter.function())
                && feeds(graph, emitter, reader);
    }

    private static boolean feeds(Graph graph, Node from, Node to) {
        return graph.readersOf(from.id()).stream()
                .anyMatch(reader ->
                        reader.id() == to.id() || (!(reader instanceof Node.Exchange) && feeds(graph, reader, to)));
    }
}
