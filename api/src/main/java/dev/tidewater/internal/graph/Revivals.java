package dev.tidewater.internal.graph;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/// Finds the states whose expired values a longer time to live would bring back.
///
/// A value's timer stays set for the life that it was put with. After that life is shortened, the value is therefore
/// gone for the job, but is still stored until the timer fires.
public final class Revivals {
    /// The lives that an earlier version gave its states, and a time from which no lane ran it any more.
    public record Ended(Map<String, Long> livesMs, long byMs) {
        public static Ended of(Graph version, long byMs) {
            return new Ended(livesIn(version), byMs);
        }

        public boolean mayHaveValuesAt(long timeMs) {
            return livesMs.values().stream().anyMatch(lifeMs -> lifeMs > timeMs - byMs);
        }
    }

    private Revivals() {}

    /// For each state whose life `next` lengthens, as `OPERATOR/STATE`, the time from which it holds no expired value.
    /// States whose life was never shortened are left out.
    ///
    /// @param earlier the versions before `current`; asked only if a life grows
    public static SortedMap<String, Long> safeFromMs(Supplier<List<Ended>> earlier, Graph current, Graph next) {
        Map<String, Long> nextLivesMs = livesIn(next);
        SortedMap<String, Long> safeFromMs = new TreeMap<>();
        livesIn(current).forEach((state, lifeMs) -> {
            if (nextLivesMs.getOrDefault(state, 0L) > lifeMs) {
                for (Ended version : earlier.get()) {
                    long earlierLifeMs = version.livesMs.getOrDefault(state, 0L);
                    if (earlierLifeMs > lifeMs) {
                        safeFromMs.merge(state, version.byMs + earlierLifeMs, Math::max);
                    }
                }
            }
        });
        return safeFromMs;
    }

    private static Map<String, Long> livesIn(Graph graph) {
        Map<String, Long> livesMs = new HashMap<>();
        for (Node node : graph.nodes()) {
            if (node instanceof Node.Keyed keyed && keyed.function() instanceof ExpiringStates states) {
                states.livesMs().forEach((state, lifeMs) -> livesMs.put(JobCodecs.nameOf(keyed, state), lifeMs));
            }
        }
        return livesMs;
    }
}
