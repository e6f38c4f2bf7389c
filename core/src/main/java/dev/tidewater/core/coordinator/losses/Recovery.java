package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// How an operator has the job go on after its losses.
public sealed interface Recovery {
    Recovery GO_BACK = new GoBack(Set.of());

    /// Reads a list with commas.
    static Set<String> namesIn(String list) {
        return Stream.of(list.split(",", -1)).map(String::strip).collect(Collectors.toUnmodifiableSet());
    }

    /// The topics or partitions that the operator has named with `--give-up`.
    Set<String> givenUp();

    /// By the name of a partition or of a whole topic, the first offset that has been given to a new record since the
    /// loss, or [KeepState#END].
    Map<String, Long> inputFrom();

    /// What [#inputFrom] says of one partition, if anything.
    static @Nullable Long declared(Recovery word, Partition input) {
        Long own = word.inputFrom().get(input.toString());
        return own != null ? own : word.inputFrom().get(input.topic());
    }

    /// From the newest restore point that is whole, so that state follows from the input that is left.
    ///
    /// @param givenUp the compacted sinks that need not have their [FormerValues]
    /// @param inputFrom counts only where a bridged partition leaves it open
    record GoBack(Set<String> givenUp, Map<String, Long> inputFrom) implements Recovery {
        public GoBack(Set<String> givenUp) {
            this(givenUp, Map.of());
        }
    }

    /// From before wrong stamps took some lanes into the future. That may be the job's start.
    ///
    /// @param leaps they become losses only once it is clear that the job can go back so far
    /// @param reachedMs the time of the lane that is furthest ahead
    /// @param givenUp as for [GoBack]
    record SetBack(List<Sighting> leaps, long reachedMs, Set<String> givenUp) implements Recovery {
        @Override
        public Map<String, Long> inputFrom() {
            return Map.of();
        }
    }

    /// With whatever lost input the newest checkpoints hold.
    ///
    /// @param givenUp the partitions or topics whose records need not be made again, if they cannot be
    record KeepState(Map<String, Long> inputFrom, Set<String> givenUp) implements Recovery {
        /// Says that nothing has been appended since the loss.
        public static final long END = Long.MAX_VALUE;

        private static final Pattern ENTRY = Pattern.compile("([\\w.-]+)=(start|end|\\d{1,18})");

        public KeepState(Map<String, Long> inputFrom) {
            this(inputFrom, Set.of());
        }

        /// The same, giving up the partitions or topics in a list with commas.
        public KeepState givingUp(String names) {
            return new KeepState(inputFrom, namesIn(names));
        }

        /// Reads entries such as `orders-0=5373,orders=end`.
        ///
        /// @throws IllegalArgumentException if one is malformed
        public static KeepState parse(String text) {
            Map<String, Long> offsets = new TreeMap<>();
            for (String entry : text.isBlank() ? new String[0] : text.split(",", -1)) {
                var parts = ENTRY.matcher(entry.strip());
                if (!parts.matches()) {
                    throw new IllegalArgumentException(
                            "write a partition or a topic, and an offset, `start` or `end`, as in orders-0=5373,orders=end");
                }
                long offset = switch (parts.group(2)) {
                    case "start" -> 0;
                    case "end" -> END;
                    default -> Long.parseLong(parts.group(2));
                };
                if (offsets.put(parts.group(1), offset) != null) {
                    throw new IllegalArgumentException(parts.group(1) + " is named twice");
                }
            }
            return new KeepState(offsets);
        }
    }
}
