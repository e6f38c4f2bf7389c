package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Landmarks;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Seal;
import dev.tidewater.core.model.LaneLogs;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Finds the ends and the landmarks for one [Seal].
///
/// It asks the partitions downstream first: sinks, exchanges from the last to the first, and then sources. So
/// whatever lies before one's end derives from records that were upstream when that was asked. The sources are
/// asked once more at the end, with the bridged topics, since a lane's copies derive from other partitions. Any table
/// log comes last.
final class Sealing {
    /// Each question fetches a batch, and more would take the leader's network in bursts.
    private static final int AT_ONCE = 64;

    /// A partition that takes longer is in trouble, and the wait would soon count as a stall of the leader's log.
    private static final long PATIENCE_MS = 15_000;

    private final Log log;
    private final Clock clock;
    private final PartitionWatches watches;
    private final Deque<Deque<Partition>> tiers = new ArrayDeque<>();
    private final List<Probe> probes = new ArrayList<>();
    private final Map<Partition, Long> ends = new HashMap<>();
    private final Set<Sighting> landmarks = new LinkedHashSet<>();

    private Sealing(Log log, Clock clock, PartitionWatches watches) {
        this.log = log;
        this.clock = clock;
        this.watches = watches;
    }

    static Sealing ofAll(Layout layout, Log log, Clock clock, PartitionWatches watches) {
        Sealing all = new Sealing(log, clock, watches);
        all.addTier(layout.lanes().stream().flatMap(lane -> layout.stage(lane.stage()).sinks(lane.index()).stream()));
        layout.stages().reversed().stream()
                .filter(stage -> stage.kind() == Stage.Kind.EXCHANGE)
                .forEach(stage -> all.addTier(lanesOf(stage)));
        all.addTier(sourcesOf(layout));
        all.addInputs(layout);
        return all;
    }

    /// Asks only the partitions that come last.
    static Sealing ofInputs(Layout layout, Log log, Clock clock, PartitionWatches watches) {
        Sealing inputs = new Sealing(log, clock, watches);
        inputs.addInputs(layout);
        return inputs;
    }

    private void addInputs(Layout layout) {
        addTier(Stream.concat(
                sourcesOf(layout),
                layout.lanes().stream()
                        .map(lane -> new LaneLogs(layout, lane))
                        .filter(logs -> logs.stage().kind() == Stage.Kind.BRIDGE)
                        .flatMap(logs -> logs.all(log).stream().filter(logs::isInput))));
        addTier(layout.tableLogs().stream());
    }

    private static Stream<Partition> sourcesOf(Layout layout) {
        return layout.stages().stream()
                .filter(stage -> stage.kind() == Stage.Kind.SOURCE)
                .flatMap(Sealing::lanesOf);
    }

    private static Stream<Partition> lanesOf(Stage stage) {
        return IntStream.range(0, stage.lanes()).mapToObj(stage::partition);
    }

    private void addTier(Stream<Partition> partitions) {
        tiers.add(new ArrayDeque<>(partitions.distinct().toList()));
    }

    /// Returns whether every partition has answered.
    ///
    /// @throws CompletionException if one cannot be asked, or has lost records that nobody has missed yet
    boolean advance() {
        probes.removeIf(Probe::advance);
        while (probes.isEmpty() && !tiers.isEmpty() && tiers.getFirst().isEmpty()) {
            tiers.removeFirst();
        }
        while (probes.size() < AT_ONCE && !tiers.isEmpty() && !tiers.getFirst().isEmpty()) {
            probes.add(new Probe(tiers.getFirst().removeFirst()));
        }
        return tiers.isEmpty();
    }

    /// Always in the same order.
    List<Seal.End> ends() {
        return ends.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(
                        Comparator.comparing(Partition::topic).thenComparingInt(Partition::index)))
                .map(end -> new Seal.End(end.getKey(), end.getValue()))
                .toList();
    }

    Stream<Sighting> landmarks() {
        return landmarks.stream();
    }

    void close() {
        probes.forEach(probe -> probe.asked.forEach(question -> question.cancel(false)));
    }

    /// Asks one partition for its end, then for its landmark there, and then for the lookout's earlier one.
    /// Without the last, a seal that is taken just after a loss would seem whole, though output before it derives
    /// from lost input.
    private final class Probe {
        private final Partition partition;
        private final List<Sighting> earlier;
        private final long giveUpMs = clock.nowMs() + PATIENCE_MS;
        private final List<CompletableFuture<?>> asked = new ArrayList<>();
        private final CompletableFuture<Long> end;
        private @Nullable CompletableFuture<Optional<Landmark>> last;
        private @Nullable List<CompletableFuture<Boolean>> areLost;

        Probe(Partition partition) {
            this.partition = partition;
            this.earlier = watches.of(partition).held();
            this.end = ask(log.provenEnd(partition));
        }

        private <T> CompletableFuture<T> ask(CompletableFuture<T> question) {
            asked.add(question);
            return question;
        }

        /// Returns whether it is over.
        boolean advance() {
            while (asked.stream().allMatch(CompletableFuture::isDone)) {
                long offset = end.join();
                if (last == null) {
                    last = ask((offset == 0 ? Landmarks.NONE : log.landmarks()).at(partition, offset - 1));
                } else if (areLost == null) {
                    Optional<Landmark> newest = last.join();
                    areLost = earlier.stream()
                            .filter(old -> !newest.equals(Optional.of(old.landmark())))
                            .map(old -> ask(log.landmarks().isLost(old)))
                            .toList();
                } else if (areLost.stream().anyMatch(CompletableFuture::join)) {
                    throw new CompletionException(partition + " has lost records", null);
                } else {
                    ends.putIfAbsent(partition, offset);
                    if (offset > 0) {
                        landmarks.add(new Sighting(partition, last.join().orElse(Landmark.reached(offset - 1))));
                    }
                    return true;
                }
            }
            if (clock.nowMs() >= giveUpMs) {
                throw new CompletionException(partition + " does not answer", null);
            }
            return false;
        }
    }
}
