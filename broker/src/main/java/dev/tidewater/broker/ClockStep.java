package dev.tidewater.broker;

import dev.tidewater.broker.KafkaCalls.Quorum;
import dev.tidewater.broker.KafkaCalls.View;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;

/// The rule by which a broker starts again after its clock has been set back. See `journal/bugs/clocks-2.md`.
///
/// Kafka measures its backoffs and its controllers' timeouts by the wall clock. After a step back their ends may be
/// days away, which shows only when a connection or an election is next needed. Only a restart ends all such waits.
/// So it restarts as soon as the others can spare it, or have no use of it as it is.
final class ClockStep {
    /// A shorter wait is over before a restart would be.
    private static final long FAR_MS = Duration.ofSeconds(10).toMillis();
    /// They come a second apart. An election and the return of a fenced broker take fewer.
    private static final int PATIENT_LOOKS = 5;
    /// So many more for each higher id. If all clocks step at once, the others then see the first one leave, and wait.
    private static final int STAGGERED_LOOKS = 3;

    /// What a broker finds when it asks the controllers.
    ///
    /// @param quorums of those that take themselves for the leader
    /// @param reports of the others that answer
    /// @param views of those of their brokers that answer
    record Look(Collection<Quorum> quorums, Map<Integer, Report> reports, Collection<View> views) {}

    private final Members members;
    private long latestMs;
    private long backMs;
    private long reachedOffset;
    private int fitLooks;

    ClockStep(Members members, long wallMs) {
        this.members = members;
        this.latestMs = wallMs;
    }

    synchronized void onClock(long wallMs) {
        latestMs = Math.max(latestMs, wallMs);
        backMs = latestMs - wallMs;
        fitLooks = isFarBack() ? fitLooks : 0;
    }

    synchronized boolean isFarBack() {
        return backMs > FAR_MS;
    }

    /// Returns whether the broker is to start again.
    synchronized boolean onLook(Look look) {
        long offset = look.quorums().stream().mapToLong(this::reachedIn).max().orElse(0);
        // A working cluster commits metadata twice a second.
        boolean isLeftOut =
                offset <= reachedOffset || look.views().stream().anyMatch(view -> !view.isInSync(members.self()));
        reachedOffset = Math.max(reachedOffset, offset);
        fitLooks = isFarBack() && (isLeftOut || canBeSpared(look)) && couldReturn(look) ? fitLooks + 1 : 0;
        return fitLooks >= PATIENT_LOOKS + STAGGERED_LOOKS * members.self();
    }

    /// How much metadata is committed, and is also here if this is a controller.
    private long reachedIn(Quorum quorum) {
        return Math.min(quorum.committed(), quorum.ends().getOrDefault(members.self(), Long.MAX_VALUE));
    }

    private boolean canBeSpared(Look look) {
        return !look.views().isEmpty()
                && look.reports().values().stream().allMatch(Report::running)
                && look.views().stream().allMatch(view -> members.ids().stream().allMatch(view::isInSync));
    }

    /// Otherwise [Admission] might keep it waiting, and the others would lose its vote.
    private boolean couldReturn(Look look) {
        return members.voterIds().stream()
                .filter(id -> id != members.self())
                .map(look.reports()::get)
                .allMatch(report -> report != null && report.lack() == null);
    }
}
