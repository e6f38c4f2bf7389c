package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.logbook.Seal;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.model.Stage;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Takes every lane back to a restore point. All that was derived after its seal is passed over and made again, so
/// state equals a run over the input that is left.

record PointBasis(RestorePoint point, Damage damage, Remains remains) implements Basis {

    /// Takes the newest point that is whole. If sinks have lost more than any point covers, it takes the oldest, which
    /// makes the most of their output again.
    ///
    /// @throws CompletionException if there is none whose input and files are whole
    static PointBasis choose(List<RestorePoint> newestFirst, Damage damage, Remains remains) {
        List<PointBasis> all = candidates(newestFirst, damage, remains);
        Predicate<PointBasis> hasWholeInput = PointBasis::hasWholeInput;
        return all.stream()
                .filter(basis -> basis.isWhole() && basis.hasFiles())
                .findFirst()
                .or(() -> all.reversed().stream()
                        .filter(hasWholeInput.and(PointBasis::hasFiles))
                        .findFirst())
                .or(() -> mend(
                        all,
                        newestFirst,
                        (point, lane) -> remains.damagedLanes(point).contains(lane)
                                ? point.footing(lane).bins()
                                : BinSet.EMPTY))
                // To tell a lane's bins apart takes far longer.
                .or(() -> mend(all, newestFirst, remains::damagedBins))
                .orElseThrow(() -> all.stream().anyMatch(hasWholeInput)
                        ? refusal(
                                "the restore points from before the loss need files that are corrupt or gone in the store",
                                "files")
                        : refusal(whyNone(damage.layout()), "records"));
    }

    /// The decisions that the newest seal with whole input vouches for.
    static List<Seal.Decided> decidedOnWholeInput(List<RestorePoint> newestFirst, Damage damage, Remains remains) {
        List<RestorePoint> vouching = newestFirst.stream()
                .filter(point -> !point.seal().decided().isEmpty())
                .toList();
        return candidates(vouching, damage, remains).stream()
                .filter(PointBasis::hasWholeInput)
                .findFirst()
                .map(basis -> basis.point.seal().decided())
                .orElse(List.of());
    }

    private static List<PointBasis> candidates(List<RestorePoint> points, Damage damage, Remains remains) {
        List<PointBasis> all = points.stream()
                .map(point -> new PointBasis(point, damage, remains))
                .filter(PointBasis::precedesDivergences)
                .filter(PointBasis::precedesStop)
                .toList();
        // The proof of a loss takes a second, so one lost partition is asked about all points at once.
        all.forEach(basis -> basis.holds(basis::isFirstLost));
        return all;
    }

    private boolean hasWholeInput() {
        return isWholeIn(partition -> damage.layout().tableLogs().contains(partition)
                || damage.layout().stages().stream().anyMatch(stage -> stage.reads(partition)));
    }

    private static Optional<PointBasis> mend(
            List<PointBasis> all, List<RestorePoint> newestFirst, BiFunction<RestorePoint, LaneId, BinSet> unusable) {
        return all.stream()
                .filter(PointBasis::hasWholeInput)
                .flatMap(basis -> basis.mendedFrom(newestFirst, unusable).stream())
                .filter(PointBasis::hasWholeInput)
                .min(Comparator.comparing(basis -> !basis.isWhole()));
    }

    private static String whyNone(Layout layout) {
        String why = "no restore point from before the loss is left";
        return layout.spec().beginning().replaced().isEmpty()
                ? why
                : why + " (the job that this one has replaced may have one; see `up --from URL --undo`)";
    }

    private static CompletionException refusal(String why, String missing) {
        return new CompletionException(
                "%s, so state cannot be made to match the input. Put the %s back, or add --keep-state to go on with the state as it is"
                        .formatted(why, missing),
                null);
    }

    /// Going back gives up the newer checkpoints for good.
    boolean hasFiles() {
        return !remains.isCertain() || remains.damagedLanes(point).isEmpty();
    }

    /// A seal goes with any earlier checkpoints, so each bin whose files are unusable can take older ones.
    private Optional<PointBasis> mendedFrom(
            List<RestorePoint> newestFirst, BiFunction<RestorePoint, LaneId, BinSet> unusable) {
        RestorePoint mended = point;
        for (LaneId lane : remains.damagedLanes(point)) {
            BinSet lacking = unusable.apply(point, lane);
            for (RestorePoint earlier : newestFirst) {
                if (!lacking.isEmpty() && point.canTake(lane, earlier)) {
                    BinSet sound = lacking.minus(unusable.apply(earlier, lane));
                    mended = sound.isEmpty() ? mended : mended.with(lane, sound, earlier);
                    lacking = lacking.minus(sound);
                }
            }
            if (!lacking.isEmpty()) {
                return Optional.empty();
            }
        }
        return Optional.of(new PointBasis(mended, damage, remains));
    }

    /// A loss that nobody saw breaks no later seal. A lane that only a later layout has began after every seal.
    private boolean precedesDivergences() {
        return damage.losses().stream()
                .filter(lost -> lost.diverged() != null
                        && readLanes().map(this::inputOf).anyMatch(lost.partition()::equals))
                .allMatch(
                        lost -> keepOffset(lost.partition()) <= lost.landmark().offset());
    }

    /// A bridge's lanes reach the stop after such a seal, since their time is never ahead of the clock.
    boolean precedesStop() {
        return point.takenMs() < damage.stopMs() - Log.SKEW_MS
                && readLanes()
                        .flatMap(lane -> point.footing(lane).checkpoints())
                        .allMatch(each -> each.latestMs() < damage.stopMs());
    }

    @Override
    public Rollback.@Nullable Stop stop(LaneId lane) {
        return damage.stops()
                ? new Rollback.Stop(damage.stopMs(), point.footing(lane).bridged(), keepOffset(inputOf(lane)))
                : null;
    }

    boolean isWhole() {
        return isWholeIn(_ -> true);
    }

    /// It asks about the partitions with known losses first, which rule out most points.
    private boolean isWholeIn(Predicate<Partition> partitions) {
        return Stream.of(partitions.and(this::isFirstLost), partitions.and(damage::hasGoneBack), partitions)
                        .allMatch(some -> !remains.isCertain() || holds(some))
                && (!remains.isCertain() || hasInput());
    }

    private boolean isFirstLost(Partition partition) {
        return damage.losses().stream()
                .filter(Sighting::hasGoneBack)
                .map(Sighting::partition)
                .filter(lost ->
                        !lost.topic().equals(damage.layout().clusterLedger().topic()))
                .limit(1)
                .anyMatch(partition::equals);
    }

    boolean holds(Predicate<Partition> partitions) {
        return Stream.concat(
                        damage.losses().stream().filter(lost -> partitions.test(lost.partition()) && covers(lost)),
                        point.landmarks().stream())
                .filter(seen -> partitions.test(seen.partition()))
                .noneMatch(remains::hasLost);
    }

    /// Whether the point counts on a lost record. If that leaves a hole, the later landmarks still hold.
    private boolean covers(Sighting lost) {
        long offset = lost.landmark().offset();
        return lost.hasGoneBack()
                && offset < point.keepOffsets().getOrDefault(lost.partition(), 0L)
                && readLanes()
                                .flatMap(lane -> replayedFrom(lane).entrySet().stream())
                                .filter(from -> from.getKey().equals(lost.partition()))
                                .mapToLong(Map.Entry::getValue)
                                .min()
                                .orElse(0)
                        <= offset;
    }

    /// A landmark that has been trimmed away does not count as lost.
    private boolean hasInput() {
        return readLanes().allMatch(this::hasInput);
    }

    boolean hasInput(LaneId lane) {
        return replayedFrom(lane).entrySet().stream()
                .allMatch(from -> remains.firstFrom(from.getKey(), from.getValue()) == from.getValue());
    }

    Stream<LaneId> readLanes() {
        return point.lanes().stream().filter(lane -> stageOf(lane).kind() != Stage.Kind.BRIDGE);
    }

    /// A lane that a resize has added may begin in another's partition.
    private Map<Partition, Long> replayedFrom(LaneId lane) {
        long first = point.footing(lane).firstRead();
        Map<Partition, Long> offsets = new LinkedHashMap<>(Map.of(inputOf(lane), 0L));
        offsets.put(inputOf(new Splice(damage.layout(), lane).laneAt(first)), Splice.inPartition(first));
        return offsets;
    }

    private Partition inputOf(LaneId lane) {
        return stageOf(lane).partition(lane.index());
    }

    @Override
    public Footing footing(LaneId lane, Footing present) {
        Footing then = point.footing(lane);
        Footing back = present.backTo(then);
        return damage.hitsSourceOf(stageOf(lane)) ? back.withBridged(then.bridged()) : back;
    }

    /// A source that has had no loss keeps its copies and frontiers, and with them the times of its events.
    @Override
    public @Nullable Offsets passed(LaneId lane) {
        Stage stage = stageOf(lane);
        Partition input = inputOf(lane);
        return switch (stage.kind()) {
            case EXCHANGE -> new Offsets(keepOffset(input), remains.end(input));
            case SOURCE -> damage.hitsSourceOf(stage) ? new Offsets(keepOffset(input), keepOffset(input)) : null;
            case BRIDGE -> null;
        };
    }

    /// A seal asks a source twice, and its end there is the earlier answer.
    @Override
    public long intactTo(Partition lane) {
        return point.landmarks().stream()
                .filter(seen -> seen.partition().equals(lane))
                .mapToLong(seen -> seen.landmark().offset() + 1)
                .reduce(keepOffset(lane), Math::max);
    }

    /// A checkpoint's sink offsets cannot tell, since output that it covers may have been on its way.
    @Override
    public boolean remakesAll(LaneId lane, Partition sink) {
        return holds(sink::equals) || point.footing(lane).stored().isEmpty();
    }

    @Override
    public long vouchedTo(Stage stage, Partition sink) {
        if (damage.hasDivergence() || damage.stops() || !holds(sink::equals)) {
            return 0;
        }
        return damage.mayChange(stage) || damage.hasGoneBack(sink) ? keepOffset(sink) : remains.end(sink);
    }

    /// A seal vouches for nothing in a topic that an upgrade has added since.
    long keepOffset(Partition partition) {
        return point.keepOffsets().getOrDefault(partition, 0L);
    }

    private Stage stageOf(LaneId lane) {
        return damage.layout().stage(lane.stage());
    }
}
