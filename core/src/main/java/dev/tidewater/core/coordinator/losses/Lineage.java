package dev.tidewater.core.coordinator.losses;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.coordinator.retention.FormerNeeds;
import dev.tidewater.core.coordinator.retention.Proof;
import dev.tidewater.core.coordinator.runtime.Every;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.LogbookStore;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Predecessor;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.table.FirstLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The layouts that a resized job has had. Each is kept, with its restore points, until its successors have run for
/// `input-retention`. See `journal/undoing-a-resize.md`.
final class Lineage {
    /// A ledger that no broker has described within this time has been deleted.
    private static final long PATIENCE_MS = 15_000;

    private final CoordinatorContext context;
    private final Logbook logbook;

    /// Newest first.
    private final List<FormerLayout> formers = new ArrayList<>();
    private final List<CompletableFuture<?>> deleting = new ArrayList<>();
    private final Every reviews = new Every(1_000);
    private @Nullable List<OutputCount> inheritedCounts;
    private @Nullable Map<String, FirstLoad> inheritedLoads;
    private @Nullable Predecessor unread;
    private @Nullable CompletableFuture<List<Logbook.Entry>> reading;
    private long readMs;

    Lineage(CoordinatorContext context, Logbook logbook) {
        this.context = context;
        this.logbook = logbook;
        this.unread = Resizing.predecessorIn(context.layout().spec());
        this.inheritedCounts = unread == null || unread.rollback() == 0 ? List.of() : null;
        this.inheritedLoads = unread == null ? Map.of() : null;
        context.points().setFormerNeeds(unread == null ? FormerNeeds.NONE : null);
    }

    /// To be called from the takeover on.
    void read() {
        if (unread == null) {
            return;
        }
        if (reading == null) {
            reading = context.logbook().ofLayout(unread.incarnation()).read();
        }
        if (!reading.isDone()) {
            return;
        }
        FormerLayout former = FormerLayout.read(reading.join(), context.layout(), context.clock())
                .orElse(null);
        reading = null;
        unread = null;
        if (inheritedLoads == null) {
            inheritedLoads = former == null ? Map.of() : former.logbook().firstLoads();
        }
        if (former != null) {
            if (formers.isEmpty()) {
                inheritedCounts = requireNonNull(former.stop().estate()).counts();
            }
            // Its pages are deleted only after those of all earlier layouts.
            if (former.entries().stream().anyMatch(Lineage::isDisposable)) {
                formers.add(former);
                unread = Resizing.predecessorIn(former.layout().spec());
                var _ = hasTopics(former);
            }
        }
        if (unread == null) {
            readMs = context.clock().nowMs();
            publish();
        }
    }

    private static boolean isDisposable(Logbook.Entry entry) {
        return entry instanceof Logbook.Sealed || entry instanceof Logbook.Page;
    }

    private boolean hasTopics(FormerLayout former) {
        return context.log().partitions(former.layout().clusterLedger().topic()) > 0;
    }

    /// Whether it knows which layouts the job can go back to.
    boolean isKnown() {
        return unread == null
                && (formers.stream().allMatch(this::hasTopics)
                        || context.clock().nowMs() - readMs > PATIENCE_MS);
    }

    /// Lets the oldest layout go once its time is over. To be called while no lane is held.
    ///
    /// Its points are deleted before anything that they need, so no later leader finds one that cannot be replayed.
    void review() {
        if (unread != null
                || formers.isEmpty()
                || !reviews.isDue(context.clock().nowMs())) {
            return;
        }
        if (deleting.isEmpty()) {
            FormerLayout oldest = formers.getLast();
            long ageMs = context.points().ledMs()
                    + formers.stream().mapToLong(FormerLayout::ledMs).sum()
                    - oldest.ledMs();
            if (reachable().size() < formers.size()
                    || (ageMs > context.settings().inputRetentionMs()
                            && context.points().newest(Proof.SETTLED).isPresent())) {
                LogbookStore store = context.logbook().ofLayout(oldest.incarnation());
                oldest.entries().stream()
                        .filter(Lineage::isDisposable)
                        .map(store::delete)
                        .forEach(deleting::add);
            }
        } else if (deleting.stream().allMatch(CompletableFuture::isDone)) {
            deleting.clear();
            formers.removeLast();
            publish();
        }
    }

    private void publish() {
        Map<Partition, Long> offsets = new HashMap<>();
        long fromMs =
                formers.stream().mapToLong(former -> former.addNeeds(offsets)).reduce(Long.MAX_VALUE, Math::min);
        context.points()
                .setFormerNeeds(new FormerNeeds(
                        formers.stream().map(FormerLayout::incarnation).collect(Collectors.toSet()),
                        offsets,
                        fromMs,
                        formers.isEmpty()
                                ? 0
                                : formers.getLast().layout().spec().lanes()));
    }

    /// State that was kept after a loss follows from no earlier point.
    private List<FormerLayout> reachable() {
        List<FormerLayout> reached = new ArrayList<>();
        boolean descends = logbook.descendsFrom(JobStart.idOf(context.layout()));
        for (int i = 0; descends && i < formers.size(); i++) {
            reached.add(formers.get(i));
            descends = formers.get(i)
                    .logbook()
                    .descendsFrom(JobStart.idOf(formers.get(i).layout()));
        }
        return reached;
    }

    /// Those of the layouts that the job can go back to.
    Stream<RestorePoint> points() {
        return reachable().stream().flatMap(former -> former.points().stream());
    }

    /// Finds the newest layout with a whole point, or else the oldest with one whose input is whole, as
    /// [PointBasis#choose] does among points. It is null if there is neither.
    ///
    /// @param number that of the acceptance which this layout has begun
    /// @param upgrades all of the job's
    Logbook.@Nullable Undone wayBack(
            int number, List<Logbook.Found> losses, Damage damage, List<JobVersion> upgrades, Remains remains) {
        List<OutputCount> abandoned = new ArrayList<>(logbook.undoneCounts());
        abandoned.addAll(OutputCount.noneOf(context.layout()));
        Logbook.Undone found = null;
        for (FormerLayout former : reachable()) {
            PointBasis basis = hasTopics(former) ? basisIn(former, damage, remains) : null;
            if (basis != null) {
                // The number in between stays unused there, so every source has its copies and frontiers made again.
                found = new Logbook.Undone(
                        number + 1,
                        former.incarnation(),
                        Math.max(context.layout().spec().incarnation(), logbook.lastIncarnation()),
                        Sizes.of(context.layout().spec()),
                        basis.point().id(),
                        losses,
                        logbook.accepted(),
                        upgrades,
                        List.copyOf(abandoned));
                if (basis.isWhole() || !remains.isCertain()) {
                    break;
                }
            }
            abandoned.addAll(former.logbook().undoneCounts());
            abandoned.addAll(OutputCount.noneOf(former.layout()));
        }
        return found;
    }

    private @Nullable PointBasis basisIn(FormerLayout former, Damage damage, Remains remains) {
        Damage there = new Damage(former.layout(), damage.losses(), true, damage.stopMs());
        List<RestorePoint> points = Stream.concat(former.points().stream(), former.start(there, remains).stream())
                .filter(point -> LeapBasis.precedesLeaps(point, damage))
                .toList();
        remains.findFilesIn(context.logbook().ofLayout(former.incarnation()), points);
        try {
            return PointBasis.choose(points, there, remains);
        } catch (CompletionException e) {
            if (e.getCause() != null) {
                throw e;
            }
            return null;
        }
    }

    /// The counts of all other layouts that have some, or null while the store has not given them.
    @Nullable
    List<OutputCount> counts() {
        return inheritedCounts == null
                ? null
                : Stream.concat(inheritedCounts.stream(), logbook.undoneCounts().stream())
                        .toList();
    }

    /// The first loads that the layout before this one has stored, or null while the store has not given them.
    @Nullable
    Map<String, FirstLoad> firstLoads() {
        return inheritedLoads;
    }

    void close() {
        Stream.concat(deleting.stream(), Stream.ofNullable(reading)).forEach(call -> call.cancel(false));
    }
}
