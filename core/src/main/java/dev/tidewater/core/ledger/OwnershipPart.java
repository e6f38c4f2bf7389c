package dev.tidewater.core.ledger;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LaneLedger.Group;
import dev.tidewater.core.ledger.LaneLedger.Snapshot;
import dev.tidewater.core.ledger.LaneLedger.Verdict;
import dev.tidewater.core.ledger.LedgerRecord.Assign;
import dev.tidewater.core.ledger.LedgerRecord.Evicted;
import dev.tidewater.core.ledger.LedgerRecord.Fenced;
import dev.tidewater.core.ledger.LedgerRecord.Part;
import dev.tidewater.core.ledger.LedgerRecord.Published;
import dev.tidewater.core.ledger.LedgerRecord.Released;
import dev.tidewater.core.ledger.LedgerRecord.Scanned;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.CheckpointId;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The part of a [LaneLedger] that says who owns and follows each bin, and from which checkpoints. It asks no other
/// part anything.
final class OwnershipPart {
    private final Checkpoint origin;
    private final Statuses statuses;
    private final Set<Long> evicted = new TreeSet<>();
    private final Set<Long> unfenced = new TreeSet<>();
    private final Map<Long, Long> published = new TreeMap<>();
    /// The bins whose head was fenced, and whose next tenure has yet to say what it found in the sinks.
    private BinSet unscanned = BinSet.EMPTY;

    private long term;
    private int generation;

    OwnershipPart(int bins, Checkpoint origin) {
        this.origin = origin;
        statuses = new Statuses(bins, new BinStatus(0, origin, origin));
    }

    Verdict onTerm(long claimed) {
        term = Math.max(term, claimed);
        return term == claimed ? Verdict.NOTED : Verdict.IGNORED;
    }

    Verdict onFollow(long by, BinSet which, Writer writer) {
        return by == term && !isEvicted(writer.id())
                ? Verdict.of(statuses.update(which, status -> status.followedBy(writer.id())))
                : Verdict.IGNORED;
    }

    Verdict onUnfollow(long by, BinSet which, long writer) {
        return by == term
                ? Verdict.of(
                        statuses.update(which, status -> status.hasTenure(writer) ? null : status.unpinned(writer)))
                : Verdict.IGNORED;
    }

    Verdict onRepinned(long writer, BinSet which, CheckpointId to) {
        statuses.update(which, status -> status.repinned(writer, to));
        return Verdict.NOTED;
    }

    Verdict onRecalled(long by, BinSet which, Checkpoint older) {
        if (by != term) {
            return Verdict.IGNORED;
        }
        statuses.update(which, status -> status.gainsByRecalling(older) ? status.recalling(older) : null);
        return Verdict.NOTED;
    }

    Verdict onAssign(Assign assign) {
        Tenure tenure = assign.tenure();
        if (assign.term() != term
                || tenure.generation() <= generation
                || isEvicted(tenure.writer().id())) {
            return Verdict.IGNORED;
        }
        generation = tenure.generation();
        return Verdict.of(statuses.update(assign.bins(), status -> status.assigned(tenure)));
    }

    /// Returns the bins whose head tenure it ends.
    BinSet onReleased(Released released, int format) {
        return statuses.update(released.bins().minus(unscanned), status -> {
            Tenure head = supersededHead(status, released.generation());
            if (head == null) {
                return null;
            }

            // The old owner has all that a standby needs, so it is for the leader to drop it.
            BinStatus next = status.ended(head::equals);
            return format >= Formats.THIRD
                    ? next
                    : next.unpinnedUnlessTenured(head.writer().id());
        });
    }

    /// Whether the bin's tenure of this generation may release it.
    boolean mayRelease(int by, int bin) {
        return hasCut(bin) && supersededHead(statuses.get(bin), by) != null;
    }

    /// The head tenure, if it is of this generation and may release.
    private @Nullable Tenure supersededHead(BinStatus status, int wanted) {
        Tenure head = liveHead(status, wanted);
        return head == null || head.generation() == status.newestGeneration() ? null : head;
    }

    /// Returns the bins whose head tenure it begins.
    BinSet onScanned(Scanned scanned) {
        BinSet started = BinSet.of(scanned.bins().stream()
                .filter(bin -> unscanned.contains(bin) && liveHead(statuses.get(bin), scanned.generation()) != null));
        unscanned = unscanned.minus(started);
        return started;
    }

    Verdict onEvicted(Evicted eviction) {
        long writer = eviction.writer();
        if ((eviction.term() != term && eviction.term() != LedgerRecord.NO_TERM) || !evicted.add(writer)) {
            return Verdict.IGNORED;
        }
        unfenced.add(writer);
        published.remove(writer);
        return new Verdict(
                true,
                statuses.update(
                        statuses.where(status -> status.pins().containsKey(writer)),
                        status -> status.unpinned(writer)));
    }

    boolean awaitsFence(long writer) {
        return unfenced.contains(writer);
    }

    /// Returns the bins in which it ends a tenure. Its writer must [await][#awaitsFence] it.
    BinSet onFenced(Fenced fenced) {
        long writer = fenced.writer();
        if (!fenced.sinksOnly()) {
            unfenced.remove(writer);
        }
        unscanned = unscanned.union(headedBy(writer));
        Predicate<Tenure> its = tenure -> tenure.writer().id() == writer;
        return statuses.update(statuses.where(status -> status.hasTenure(writer)), status -> status.ended(its));
    }

    /// Notes that neither this checkpoint nor an earlier one of its writer can count later. Returns whether it can now.
    boolean settle(CheckpointId id) {
        if (isEvicted(id.writer()) || id.sequence() <= published.getOrDefault(id.writer(), 0L)) {
            return false;
        }
        published.put(id.writer(), id.sequence());
        return true;
    }

    /// Returns the bins for which it counts. Its checkpoint must have been [settled][#settle].
    BinSet onPublished(Published publication) {
        Checkpoint checkpoint = publication.checkpoint();
        BinSet valid = BinSet.EMPTY;
        for (Part part : publication.parts()) {
            BinSet started = part.bins().minus(unscanned);
            valid = valid.union(statuses.update(started, status -> {
                boolean counts = liveHead(status, part.generation()) != null
                        && checkpoint.offset() >= status.current().offset()
                        && status.keeps(part.base());
                return counts ? status.published(checkpoint, part.base()) : null;
            }));
        }
        return valid;
    }

    /// Ends all tenures and pins. The next owners have to scan.
    void onResumed(Footing footing) {
        generation = Math.max(generation, footing.generation());
        footing.starts()
                .forEach(start -> statuses.set(
                        new Group(start.bins(), new BinStatus(generation, start.current(), start.previous()))));
        unscanned = all();
        evicted.addAll(footing.writers());
        if (origin.id().equals(CheckpointId.ORIGIN)
                && footing.checkpoints().anyMatch(each -> each.id().writer() == CheckpointId.SEED_WRITER)) {
            published.putIfAbsent(CheckpointId.SEED_WRITER, 0L); // Later footings name it among their writers.
        }
    }

    /// The head tenure, if it is of this generation and its writer still has rights.
    private @Nullable Tenure liveHead(BinStatus status, int wanted) {
        Tenure head = status.head();
        return head != null
                        && head.generation() == wanted
                        && !isEvicted(head.writer().id())
                ? head
                : null;
    }

    /// Whether the tenure of this generation may decide on a bin's inputs.
    boolean decides(int by, int bin) {
        return hasCut(bin) && liveHead(statuses.get(bin), by) != null;
    }

    /// Those that a writer with rights heads, in a generation up to the one given.
    BinSet ownedAmong(BinSet bins, long writer, int highest) {
        if (isEvicted(writer)) {
            return BinSet.EMPTY;
        }
        return BinSet.of(bins.stream().filter(bin -> {
            Tenure head = statuses.get(bin).head();
            return head != null && head.writer().id() == writer && head.generation() <= highest;
        }));
    }

    boolean hasBegun(int bin, int wanted) {
        Tenure head = statuses.get(bin).head();
        return head != null && head.generation() == wanted && hasCut(bin);
    }

    boolean hasCut(int bin) {
        return !unscanned.contains(bin);
    }

    BinStatus status(int bin) {
        return statuses.get(bin);
    }

    boolean isEvicted(long writer) {
        return evicted.contains(writer);
    }

    BinSet where(Predicate<BinStatus> test) {
        return statuses.where(test);
    }

    BinSet headedBy(long writer) {
        return statuses.where(status -> status.isHeadedBy(writer));
    }

    /// The bins, grouped by the checkpoints that they start from.
    List<Footing.Start> starts() {
        Map<List<Checkpoint>, BinSet> bins = new LinkedHashMap<>();
        for (Group group : groups()) {
            bins.merge(List.of(group.status().current(), group.status().previous()), group.bins(), BinSet::union);
        }
        return bins.entrySet().stream()
                .map(start -> new Footing.Start(
                        start.getValue(),
                        start.getKey().getFirst(),
                        start.getKey().getLast()))
                .toList();
    }

    /// All that have been evicted, have published, or have a pin.
    List<Long> writers() {
        Set<Long> writers = new TreeSet<>(evicted);
        writers.addAll(published.keySet());
        groups().forEach(group -> writers.addAll(group.status().pins().keySet()));
        return List.copyOf(writers);
    }

    BinSet all() {
        return BinSet.range(0, statuses.size());
    }

    List<Group> groups() {
        return statuses.groups();
    }

    Set<Long> evicted() {
        return Collections.unmodifiableSet(evicted);
    }

    List<Long> unfenced() {
        return List.copyOf(unfenced);
    }

    Map<Long, Long> published() {
        return Collections.unmodifiableMap(published);
    }

    BinSet unscanned() {
        return unscanned;
    }

    Checkpoint origin() {
        return origin;
    }

    long term() {
        return term;
    }

    int generation() {
        return generation;
    }

    void load(Snapshot snapshot, Widening widening) {
        term = snapshot.term();
        generation = snapshot.generation();
        snapshot.groups().forEach(group -> statuses.set(widening.of(group)));
        unscanned = snapshot.unscanned();
        evicted.addAll(snapshot.evicted());
        unfenced.clear();
        unfenced.addAll(snapshot.unfenced());
        published.clear();
        published.putAll(snapshot.published());
    }
}
