package dev.tidewater.internal.graph;

import dev.tidewater.api.Form;
import dev.tidewater.internal.graph.FormComparison.Place;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/// The versions whose values a job's state may still hold. A value keeps its form until it is put again, so a new
/// version has to read those of all versions since its state was last dropped.
///
/// @param versions oldest first, with their [Numbering]. Loading them is slow, so they are asked for only if needed.
/// @param beganMixed whether a state, named `OPERATOR/STATE`, came to the first version with values that lack fields
public record StateHistory(Graph newest, Supplier<List<Graph>> versions, Predicate<String> beganMixed) {
    /// Why `next` cannot read earlier values that the newest version can, in a sentence for each reason.
    public List<String> obstaclesTo(Graph next, Set<String> dropped) {
        Set<String> obstacles = new LinkedHashSet<>();
        Map<Name, Form> successors = formsIn(next, Set.of());
        formsIn(newest, dropped).forEach((state, present) -> {
            Form successor = successors.get(state);
            if (successor != null
                    && !FormComparison.obstacles("", present, successor, Place.MIXED_STATE)
                            .isEmpty()) {
                List<String> found = obstaclesIn(state, successor);
                found.removeAll(obstaclesIn(state, present));
                obstacles.addAll(found);
            }
        });
        return List.copyOf(obstacles);
    }

    private List<String> obstaclesIn(Name state, Form reader) {
        List<String> found = new ArrayList<>();
        Place place = beganMixed.test(state.toString()) ? Place.MIXED_STATE : Place.STATE;
        for (Graph version : versions.get()) {
            Form stored = survivorsOf(version).get(state);
            if (stored != null) {
                found.addAll(FormComparison.obstacles(
                        "since an earlier version, the type of " + GraphShape.stateIn(state.operator, state.state),
                        stored,
                        reader,
                        place));
            }
            place = Place.STATE;
        }
        return found;
    }

    /// The states whose values may lack fields of the newest version, for a job that is restored from this one.
    public List<String> mixed(Set<String> dropped) {
        List<Map<Name, Form>> all =
                versions.get().stream().map(this::survivorsOf).toList();
        List<String> names = new ArrayList<>();
        formsIn(newest, dropped).forEach((state, present) -> {
            if ((all.getFirst().containsKey(state) && beganMixed.test(state.toString()))
                    || all.stream()
                            .anyMatch(forms -> !forms.getOrDefault(state, present)
                                    .toString()
                                    .equals(present.toString()))) {
                names.add(state.toString());
            }
        });
        return names;
    }

    private record Name(String operator, String state) {
        @Override
        public String toString() {
            return operator + "/" + state;
        }
    }

    private Map<Name, Form> survivorsOf(Graph version) {
        return formsIn(version, newest.numbering().droppedSince(version.numbering()));
    }

    private static Map<Name, Form> formsIn(Graph version, Set<String> dropped) {
        Map<Name, Form> forms = new LinkedHashMap<>();
        for (Node.Keyed operator : version.operators()) {
            operator.function()
                    .states()
                    .forEach(state -> forms.put(new Name(operator.name(), state.name()), state.storedForm()));
        }
        forms.keySet().removeIf(name -> dropped.contains(name.operator) || dropped.contains(name.toString()));
        return forms;
    }
}
