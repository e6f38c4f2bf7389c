package dev.tidewater.core.coordinator.savepoints;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bridge.Ferries;
import dev.tidewater.core.coordinator.cluster.SavepointBook;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.ledger.Saving;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.core.progress.Salvage;
import dev.tidewater.core.savepoint.LandmarkSurvey;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.internal.graph.Rules;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The lanes that have state, as a savepoint needs them. It gives them an order, and adds up what their ledgers say.
final class SavingLanes {
    private final Layout layout;
    private final Log log;
    private final List<Lane> lanes;
    private final List<Lane> bridges;

    /// The survey that is under way, by its order.
    private final Map<SaveOrder, LandmarkSurvey> surveys = new HashMap<>();

    SavingLanes(Layout layout, Log log, Collection<Lane> all) {
        this.layout = layout;
        this.log = log;
        Predicate<Lane> isBridge = lane -> layout.stage(lane.id().stage()).kind() == Stage.Kind.BRIDGE;
        this.lanes = all.stream().filter(isBridge.negate()).toList();
        this.bridges = all.stream().filter(isBridge).toList();
    }

    /// Gives each lane the book's order, or none. A final order that the book has never had stays, since the cluster's
    /// ledger may have lost it after a successor took over.
    void order(SavepointBook book) {
        SaveOrder wanted = book.attempt() == null ? null : book.attempt().order();
        for (Lane lane : lanes) {
            if (lane.isQuiet()
                    && !Objects.equals(orderOf(lane), wanted)
                    && (wanted != null || !(isStoppedUnknown(lane, book) || isPaused(lane)))) {
                lane.orderSaving(wanted);
            }
        }
    }

    boolean areStoppedUnknown(SavepointBook book) {
        return lanes.stream().anyMatch(lane -> isStoppedUnknown(lane, book) && !isPaused(lane));
    }

    /// It is for the resize to end that.
    private static boolean isPaused(Lane lane) {
        SaveOrder order = orderOf(lane);
        return order != null && order.pauses();
    }

    private static boolean isStoppedUnknown(Lane lane, SavepointBook book) {
        SaveOrder order = orderOf(lane);
        return order != null && order.stops() && order.id() > book.lastId();
    }

    private static @Nullable SaveOrder orderOf(Lane lane) {
        Saving saving = lane.ledger().saving();
        return saving == null ? null : saving.order();
    }

    /// Whether all have been looked at for losses, have none, and may be given an order.
    boolean areReady() {
        return Stream.concat(lanes.stream(), bridges.stream())
                .allMatch(lane -> lane.isOpen() && lane.hold() == Lane.Hold.NONE);
    }

    /// Null unless an acceptance has given the lanes a time that they never pass.
    Rollback.@Nullable Stop stop() {
        return lanes.getFirst().ledger().rewinds().stop();
    }

    /// An input that breaks the job can be rejected only until the savepoint is ordered.
    boolean areReplayingToStop() {
        return stop() != null
                && lanes.stream()
                        .anyMatch(lane -> isPaused(lane)
                                && savingOf(lane).failure() == null
                                && !savingOf(lane).unsaved().isEmpty());
    }

    /// Whether the sources' partitions have been counted so lately. If not, it has that done. Any that were
    /// added halt the lanes.
    boolean hasCountedWithin(long ageMs) {
        boolean hasCounted = layout.stages().stream()
                .filter(layout::goesByStamps)
                .map(Stage::topic)
                .allMatch(source -> log.partitions(source) > 0 && log.partitionsAgeMs(source) <= ageMs);
        if (!hasCounted) {
            log.recountPartitions();
        }
        return hasCounted;
    }

    /// The latest time of any bin's marked output.
    long reachedMs() {
        return lanes.stream()
                .flatMapToLong(lane -> IntStream.range(
                                0, layout.stage(lane.id().stage()).binsPerLane())
                        .mapToLong(lane.ledger().marks()::timeMs))
                .max()
                .orElse(0);
    }

    boolean isAnyHalted() {
        return lanes.stream().anyMatch(lane -> lane.hold() == Lane.Hold.HALTED);
    }

    /// Notes how far the bridges have copied, and then where the lanes end that they copy to. The ferries have
    /// gone on past a rollback's stop, which therefore has both from before its time.
    Map<Integer, CompletableFuture<SavepointBook.Bridged>> locateBridges() {
        Map<Integer, CompletableFuture<SavepointBook.Bridged>> located = new TreeMap<>();
        for (Stage bridge : layout.stages()) {
            if (bridge.kind() == Stage.Kind.BRIDGE) {
                Map<Integer, Long> offsets = copiedBy(bridge);
                Stage home = layout.stage(layout.stageOf(bridge.root()));
                int rollback = ledgerOf(new LaneId(bridge.index(), 0)).rewinds().rollbackNumber();
                located.put(
                        home.index(),
                        endsOf(home).thenApply(ends -> new SavepointBook.Bridged(offsets, ends, rollback)));
            }
        }
        return located;
    }

    /// What the rollbacks since [#locateBridges] have left of its result.
    Map<Integer, SavepointBook.Bridged> leftOf(Map<Integer, SavepointBook.Bridged> located) {
        Map<Integer, SavepointBook.Bridged> left = new TreeMap<>(located);
        for (Stage bridge : layout.stages()) {
            Salvage back = bridge.kind() == Stage.Kind.BRIDGE ? salvageOf(new LaneId(bridge.index(), 0)) : null;
            if (back != null) {
                left.computeIfPresent(
                        layout.stageOf(bridge.root()),
                        (_, old) -> old.rollback() < back.rollback() ? old.noFurtherThan(startOf(bridge, back)) : old);
            }
        }
        return left;
    }

    private SavepointBook.Bridged startOf(Stage bridge, Salvage back) {
        Map<Integer, Long> offsets = Ferries.passedByAll(
                layout,
                bridge,
                reused().getOrDefault(bridge.topic(), Reuse.NONE),
                lane -> new Progress(
                        Objects.requireNonNullElse(salvageOf(lane), back).from(), 0, 0));
        return new SavepointBook.Bridged(
                offsets, back.copies().stream().map(Offsets::from).toList(), back.rollback());
    }

    private @Nullable Salvage salvageOf(LaneId ferry) {
        return ledgerOf(ferry).bridged().knownGaps().salvage();
    }

    private CompletableFuture<List<Long>> endsOf(Stage home) {
        if (stop() == null) {
            // An outdated leader's end would hide that the cut lies before copies which count as covered.
            return log.provenEnds(
                    IntStream.range(0, home.lanes()).mapToObj(home::partition).toList());
        }
        return CompletableFuture.completedFuture(lanes.stream()
                .filter(lane -> lane.id().stage() == home.index())
                .map(lane -> requireNonNull(lane.ledger().rewinds().stop()).end())
                .toList());
    }

    private Map<Integer, Long> copiedBy(Stage bridge) {
        return Ferries.passedByAll(layout, bridge, reused().getOrDefault(bridge.topic(), Reuse.NONE), lane -> {
            LaneLedger ferry = ledgerOf(lane);
            Rollback.Stop stop = ferry.rewinds().stop();
            return stop == null ? ferry.bridged() : stop.copied();
        });
    }

    /// See [SaveOrder#reused].
    Map<String, Reuse> reused() {
        return Rewinds.reuseIn(layout, lane -> ledgerOf(lane).rewinds());
    }

    private LaneLedger ledgerOf(LaneId lane) {
        return Stream.concat(lanes.stream(), bridges.stream())
                .filter(each -> each.id().equals(lane))
                .findAny()
                .orElseThrow()
                .ledger();
    }

    /// The logical time that each bridge has recorded, by its topic.
    Map<String, Long> bridgeTimesMs() {
        Map<String, Long> timesMs = new TreeMap<>();
        bridges.forEach(lane -> timesMs.merge(
                layout.stage(lane.id().stage()).topic(), lane.ledger().bridged().timeMs(), Math::min));
        return timesMs;
    }

    Backlogs backlogs() {
        return new Backlogs(layout, log, this::copiedBy);
    }

    /// How many bins have yet to get through a step.
    int binsLeft(SaveOrder order, Function<Saving, BinSet> left) {
        return lanes.stream()
                .mapToInt(lane -> (order.equals(orderOf(lane))
                                ? left.apply(savingOf(lane))
                                : lane.ledger().all())
                        .size())
                .sum();
    }

    /// Why an attempt cannot succeed, as far as that is known.
    Optional<LedgerRecord.Unsaved> failureOf(SavepointBook.Attempt attempt) {
        List<Lane> ordered = lanes.stream()
                .filter(lane -> attempt.order().equals(orderOf(lane)))
                .toList();
        return ordered.stream()
                .flatMap(lane -> Stream.ofNullable(savingOf(lane).failure()))
                .findFirst()
                .or(() -> flawOf(
                                attempt,
                                ordered.stream()
                                        .filter(lane -> savingOf(lane).place() != null)
                                        .toList())
                        .map(reason -> new LedgerRecord.Unsaved(attempt.order().id(), BinSet.EMPTY, reason, true)));
    }

    private Optional<String> flawOf(SavepointBook.Attempt attempt, List<Lane> cut) {
        for (Lane lane : cut) {
            LanePlace place = placeOf(lane);
            if (place.version().number() != placeOf(cut.getFirst()).version().number()
                    || place.version().rulesIn(layout.spec()) < Rules.FIFTH) {
                return Optional.of("an upgrade had not begun in all lanes at that time");
            }
            if (attempt.order().stops()
                    && !savingOf(lane).isRepeat()
                    && hasCheckpointFrom(lane, attempt.order().timeMs())) {
                return Optional.of("lane " + lane.id() + " had passed that time when it heard of it");
            }
            SavepointBook.Bridged bridged = attempt.bridged().get(lane.id().stage());
            if (bridged != null
                    && place.readOffset() < bridged.ends().get(lane.id().index())) {
                return Optional.of("a bridge had passed that time when it was chosen");
            }
        }
        return Optional.empty();
    }

    /// A follower may have cut such a bin all the same, but a stopped job could never cut it again.
    private static boolean hasCheckpointFrom(Lane lane, long timeMs) {
        return lane.ledger().groups().stream()
                .anyMatch(group -> group.status().current().latestMs() >= timeMs);
    }

    /// Null unless every bin has been exported.
    @Nullable
    SavedJob resultOf(SavepointBook.Attempt attempt, List<JobVersion> upgrades) {
        SaveOrder order = attempt.order();
        if (binsLeft(order, Saving::unexported) > 0) {
            return null;
        }
        List<SavedStage> stages = layout.stages().stream()
                .filter(stage -> stage.kind() != Stage.Kind.BRIDGE)
                .map(stage -> saved(stage, attempt.bridged().get(stage.index())).after(order.reused()))
                .toList();
        return new SavedJob(
                layout.graph().name(),
                order.timeMs(),
                order.stops(),
                placeOf(lanes.getFirst()).version().number(),
                upgrades,
                stages);
    }

    /// Goes on with the survey of an order's result, and returns null until it has ended.
    LandmarkSurvey.@Nullable Result survey(SaveOrder order, SavedJob result, Supplier<List<Sighting>> expected) {
        if (!surveys.containsKey(order)) {
            endSurvey();
        }
        return surveys.computeIfAbsent(
                        order,
                        _ -> new LandmarkSurvey(
                                log,
                                layout,
                                result,
                                Stream.concat(
                                                expected.get().stream(),
                                                lanes.stream()
                                                        .flatMap(lane ->
                                                                savingOf(lane).sent()))
                                        .toList(),
                                lanes.getFirst().ledger().rewinds().rollbackNumber()))
                .advance();
    }

    Stream<Sighting> surveyedLosses() {
        return surveys.values().stream().flatMap(LandmarkSurvey::losses);
    }

    void endSurvey() {
        surveys.values().forEach(LandmarkSurvey::close);
        surveys.clear();
    }

    private SavedStage saved(Stage stage, SavepointBook.@Nullable Bridged bridged) {
        List<Lane> own = lanes.stream()
                .filter(lane -> lane.id().stage() == stage.index())
                .toList();
        return SavedStage.of(
                layout,
                stage,
                own.stream().map(SavingLanes::placeOf).toList(),
                bridged == null ? null : bridged.offsets(),
                own.stream().flatMap(lane -> savingOf(lane).shares().stream()).toList());
    }

    private static Saving savingOf(Lane lane) {
        return requireNonNull(lane.ledger().saving());
    }

    private static LanePlace placeOf(Lane lane) {
        return requireNonNull(savingOf(lane).place());
    }
}
