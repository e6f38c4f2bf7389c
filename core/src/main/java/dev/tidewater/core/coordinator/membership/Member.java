package dev.tidewater.core.coordinator.membership;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.message.SilentBrokers;
import dev.tidewater.core.message.WorkerMessage.Followed;
import dev.tidewater.core.message.WorkerMessage.Heartbeat;
import dev.tidewater.core.message.WorkerMessage.Problem;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Site;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.plan.Slot;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// A writer that a coordinator has heard of, from the writer itself or from a ledger.
public final class Member {
    /// Long before any coordinator started.
    public static final long NEVER = Long.MIN_VALUE / 2;
    /// A writer that lasts this long has its thread's earlier troubles forgotten.
    private static final long LASTING_MS = 1_200_000;
    /// A writer that is on time for this long has got over whatever had its predecessors evicted.
    private static final long RECOVERED_MS = 60_000;

    /// How late a heartbeat may arrive.
    private static final long LATE_MS = 2_000;

    private static final int MOST_DOUBLINGS = 3;
    /// A log that is well stalls for no longer.
    static final long SLUGGISH_MS = 1_000;

    /// Bins of one lane that have been in the writer's problems without a break.
    public record Trouble(BinSet bins, long sinceMs, String text) {}

    private Heartbeat heartbeat;
    private long firstHeardMs = NEVER;
    private long lastHeardMs = NEVER;
    /// When its link last closed.
    private long disconnectedMs = NEVER;
    /// Whether it has been unheard since.
    private boolean isDisconnected;
    private int returns;
    /// How many writers in quick succession its process has had before it on its thread.
    private int survivals;
    /// How many of those were evicted for their silence.
    private int silences;

    /// Whether its predecessor ended without the log, or without a broker that it had lost so.
    private boolean followsStall;
    /// For how much of its present stall the leader's log was served.
    private long stalledAloneMs;

    private boolean fellSilent;
    /// When it was first heard, or last late before it had recovered.
    private long unsteadyMs = NEVER;

    private SortedMap<LaneId, Trouble> troubles = new TreeMap<>();

    /// From the lanes' ledgers, and from decisions on their way there. Like all below, it is known only to a leader.
    private final SortedMap<LaneId, LaneShare> holdings = new TreeMap<>();

    private @Nullable String doom;
    private boolean isExcused;
    private long doomedMs;
    private boolean evicted;
    private boolean isLeftOver;
    private long shunnedUntilMs;
    private long fullUntilMs = NEVER;

    private long lostLinkMs = NEVER;

    Member(Writer writer) {
        heartbeat = unheard(writer);
    }

    private static Heartbeat unheard(Writer writer) {
        return new Heartbeat(
                writer,
                Formats.FIRST,
                Formats.FIRST,
                false,
                false,
                0,
                0,
                false,
                false,
                SilentBrokers.NONE,
                List.of(),
                List.of(),
                List.of(),
                Site.UNKNOWN,
                List.of(),
                Map.of(),
                List.of(),
                0,
                0);
    }

    /// A pin names only the writer's id.
    public static Writer nameless(long id) {
        return new Writer(id, "", 0);
    }

    public Writer writer() {
        return heartbeat.writer();
    }

    public long id() {
        return writer().id();
    }

    public String worker() {
        return writer().worker();
    }

    public Slot slot() {
        return Slot.of(writer());
    }

    void name(Writer writer) {
        heartbeat = unheard(writer);
    }

    public Heartbeat heartbeat() {
        return heartbeat;
    }

    /// Whether its link to some coordinator has broken since a time, and not all of its links are back.
    boolean hasLostLinkSince(long sinceMs) {
        return lostLinkMs >= sinceMs;
    }

    public long firstHeardMs() {
        return firstHeardMs;
    }

    /// Whether two writers have been heard on one thread over the same time. A successor begins after its predecessor's
    /// end, but the latter's last heartbeat may arrive late.
    public boolean overlaps(Member other) {
        return id() != other.id()
                && slot().equals(other.slot())
                && Math.min(lastHeardMs, other.lastHeardMs) > Math.max(firstHeardMs, other.firstHeardMs) + LATE_MS;
    }

    /// Notes that it has replaced another writer on its thread.
    void succeed(Member earlier) {
        long lastedMs = earlier.lastHeardMs - earlier.firstHeardMs;
        returns = 1 + (lastedMs < LASTING_MS && !earlier.heartbeat.leaving() ? earlier.returns : 0);
        survivals = heartbeat.first() ? 0 : 1 + (earlier.hasRecovered(earlier.lastHeardMs) ? 0 : earlier.survivals);
        silences = Math.min(survivals, earlier.silences + (earlier.fellSilent ? 1 : 0));
        followsStall = earlier.isSluggish() || !earlier.missedBrokers().isEmpty();
    }

    boolean isSluggish() {
        return heartbeat.logStalledMs() > SLUGGISH_MS;
    }

    /// The brokers that do not answer it. They count only once its thread has stalled, since a job may not need all.
    List<String> missedBrokers() {
        return followsStall || isSluggish() ? heartbeat.silentBrokers().all() : List.of();
    }

    boolean reaches(String broker) {
        return !heartbeat.silentBrokers().all().contains(broker);
    }

    /// Notes that the leader's log has been served for so much longer.
    void onLeaderServed(long elapsedMs) {
        stalledAloneMs = Math.min(heartbeat.logStalledMs(), stalledAloneMs + elapsedMs);
    }

    long stalledAloneMs() {
        return stalledAloneMs;
    }

    void markSilent() {
        fellSilent = true;
    }

    /// How many writers its process has lately lost on its thread because they fell silent.
    public int silences() {
        return silences;
    }

    /// When its process replaced another, or [#NEVER].
    public long restartedMs() {
        return heartbeat.first() && returns > 0 ? firstHeardMs : NEVER;
    }

    /// Notes that it has been silent, or without the log, for a good part of the time that gets a writer evicted.
    void onLate(long nowMs) {
        unsteadyMs = hasRecovered(nowMs) ? unsteadyMs : nowMs;
    }

    private boolean hasRecovered(long nowMs) {
        return nowMs - unsteadyMs >= RECOVERED_MS;
    }

    /// How many times longer than usual to wait before evicting it. A thread that keeps coming back is slow and not
    /// dead, and each eviction throws away its replay.
    int patience(long nowMs) {
        return hasRecovered(nowMs) ? 1 : 1 << Math.clamp(survivals - 1, 0, MOST_DOUBLINGS);
    }

    /// How many writers it has had before it on its thread, back to one that lasted or was stopped.
    public int returns() {
        return returns;
    }

    public void onDisconnected(long nowMs) {
        disconnectedMs = nowMs;
        isDisconnected = true;
    }

    boolean isDisconnected() {
        return isDisconnected;
    }

    long disconnectedMs() {
        return disconnectedMs;
    }

    long lastHeardMs() {
        return lastHeardMs;
    }

    /// The latest time at which the log is known to have been answering it.
    public long servedMs() {
        return lastHeardMs - heartbeat.logStalledMs();
    }

    void onHeartbeat(Heartbeat latest, long nowMs) {
        if (latest.unreached().isEmpty()) {
            lostLinkMs = NEVER;
        } else if (firstHeardMs != NEVER && !heartbeat.unreached().containsAll(latest.unreached())) {
            lostLinkMs = nowMs;
        }
        if (latest.logStalledMs() < heartbeat.logStalledMs()) {
            stalledAloneMs = 0;
        }
        heartbeat = latest;
        if (firstHeardMs == NEVER) {
            firstHeardMs = nowMs;
            unsteadyMs = nowMs;
        }
        lastHeardMs = nowMs;
        isDisconnected = false;
        if (troubles.isEmpty() && latest.problems().isEmpty()) {
            return;
        }
        SortedMap<LaneId, Trouble> current = new TreeMap<>();
        for (Problem problem : latest.problems()) {
            if (problem.lane() != null && !problem.bins().isEmpty()) {
                Trouble earlier = troubles.get(problem.lane());
                current.merge(
                        problem.lane(),
                        new Trouble(problem.bins(), earlier == null ? nowMs : earlier.sinceMs(), problem.text()),
                        (a, b) -> new Trouble(a.bins().union(b.bins()), a.sinceMs(), a.text()));
            }
        }
        troubles = current;
    }

    public SortedMap<LaneId, Trouble> troubles() {
        return troubles;
    }

    /// The trouble that concerns some of these bins, if any.
    public @Nullable Trouble trouble(LaneId lane, BinSet bins) {
        Trouble trouble = troubles.get(lane);
        return trouble == null || trouble.bins().intersect(bins).isEmpty() ? null : trouble;
    }

    public Followed followed(LaneId lane) {
        return heartbeat.followed().stream()
                .filter(followed -> followed.lane().equals(lane))
                .findFirst()
                .orElse(new Followed(lane, BinSet.EMPTY, 0));
    }

    /// The bins that it holds for other owners, and could take over at once.
    public BinSet warm(LaneId lane) {
        return holding(lane).pinned().intersect(followed(lane).warm());
    }

    public SortedMap<LaneId, LaneShare> holdings() {
        return holdings;
    }

    public LaneShare holding(LaneId lane) {
        return holdings.getOrDefault(lane, LaneShare.NONE);
    }

    public int count(Function<LaneShare, BinSet> which) {
        return holdings.values().stream().map(which).mapToInt(BinSet::size).sum();
    }

    /// How many of a stage's bins will end up with it.
    public int ownedIn(int stage) {
        return holdings.subMap(new LaneId(stage, 0), new LaneId(stage + 1, 0)).values().stream()
                .mapToInt(holding -> holding.newest().size())
                .sum();
    }

    /// Why it is being evicted, or null. It gets no more bins from then on.
    public @Nullable String doom() {
        return doom;
    }

    public boolean isDoomed() {
        return doom != null;
    }

    /// By the wall clock. It means nothing unless the writer [#isDoomed].
    public long doomedMs() {
        return doomedMs;
    }

    void setDoom(String reason, long wallMs) {
        doomedMs = wallMs;
        doom = reason;
    }

    /// Whether it was evicted before this term, or ended with the whole cluster and its worker was back in time. Its
    /// eviction is then no event.
    public boolean isLeftOver() {
        return isLeftOver;
    }

    public void markLeftOver() {
        isLeftOver = true;
    }

    /// Whether some ledger shows its eviction.
    public boolean isEvicted() {
        return evicted;
    }

    public void markEvicted() {
        evicted = true;
    }

    /// Keeps plans from choosing it for a while, after it failed to take bins.
    public void shunUntil(long timeMs) {
        shunnedUntilMs = timeMs;
    }

    public boolean isShunned(long nowMs) {
        return nowMs < shunnedUntilMs;
    }

    /// Keeps drains from choosing it for a while, after it had no capacity for one.
    public void markFullUntil(long timeMs) {
        fullUntilMs = timeMs;
    }

    public boolean isFull(long nowMs) {
        return nowMs < fullUntilMs;
    }

    void forgetTerm() {
        holdings.clear();
        stalledAloneMs = 0;
        doom = null;
        evicted = false;
        isLeftOver = false;
    }

    @Override
    public String toString() {
        return worker().isEmpty() ? "writer #" + id() : writer().toString();
    }

    /// Notes that it has to end through no fault of its own.
    void excuse() {
        isExcused = true;
    }

    public boolean isExcused() {
        return isExcused;
    }
}
