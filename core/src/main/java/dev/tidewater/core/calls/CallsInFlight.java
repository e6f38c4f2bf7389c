package dev.tidewater.core.calls;

import dev.tidewater.core.base.Clock;
import dev.tidewater.internal.graph.CallMessage.Ending;
import dev.tidewater.internal.graph.CallMessage.Request;
import dev.tidewater.internal.graph.Callee;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Takes one partition's calls through their attempts, time-outs and pauses, and gives each one's ending.
final class CallsInFlight {
    /// Failures are forgotten once no call has been under way for so long.
    private static final long FORGET_MS = 60_000;

    /// How often a retry looks for a place that an overdue attempt has left.
    private static final long LOOK_MS = 20;

    private static final class Call {
        final long offset;
        final Request request;
        final Callee callee;
        int attempts;

        /// When its attempt times out, or its pause ends.
        long dueMs;

        /// Null during a pause.
        @Nullable
        Runnable interrupt;

        Call(long offset, Request request, Callee callee) {
            this.offset = offset;
            this.request = request;
            this.callee = callee;
        }
    }

    private final Attempts attempts;
    private final Clock clock;
    private final Consumer<Ending> endings;
    private final Map<UUID, Call> byId = new HashMap<>();
    private final NavigableSet<Call> byTime = new TreeSet<>(Comparator.<Call>comparingLong(call -> call.dueMs)
            .thenComparing(call -> call.request.ticket().id()));

    /// The attempts whose threads have not ended, of which [#overdue] have timed out.
    private int running;

    private int overdue;
    private long failures;
    private long firstFailureMs;
    private long lastFailureMs;
    private String lastFailure = "";

    CallsInFlight(Attempts attempts, Clock clock, Consumer<Ending> endings) {
        this.attempts = attempts;
        this.clock = clock;
        this.endings = endings;
    }

    /// An attempt that ignores its interrupt keeps a place, so no more threads run than the job allows.
    boolean hasRoom(Callee callee) {
        return Math.max(byId.size(), running) < callee.limits().inFlight();
    }

    boolean has(UUID id) {
        return byId.containsKey(id);
    }

    boolean isEmpty() {
        return byId.isEmpty();
    }

    List<Long> offsets() {
        return byId.values().stream().map(call -> call.offset).toList();
    }

    /// Does nothing if the call is in flight already.
    void begin(long offset, Request request, Callee callee) {
        Call call = new Call(offset, request, callee);
        if (byId.putIfAbsent(request.ticket().id(), call) == null) {
            attempt(call);
        }
    }

    private void attempt(Call call) {
        int number = ++call.attempts;
        running++;
        schedule(call, call.callee.limits().timeoutMs());
        call.interrupt = attempts.start(call.callee, call.request, number, result -> onEnd(call, number, result));
    }

    private void schedule(Call call, long delayMs) {
        call.dueMs = clock.nowMs() + delayMs;
        byTime.add(call);
    }

    private void onEnd(Call call, int number, Callee.Result result) {
        running--;
        if (call.interrupt == null || call.attempts != number) {
            overdue--;
            return;
        }
        byTime.remove(call);
        call.interrupt = null;
        switch (result) {
            case Callee.Ended(Ending ending, boolean isFinal) -> conclude(call, ending, isFinal);
            case Callee.Unreadable _ -> byId.remove(call.request.ticket().id());
        }
    }

    private void conclude(Call call, Ending ending, boolean isFinal) {
        switch (ending.kind()) {
            case ANSWERED -> failures = 0;
            case FAILED -> noteFailure(ending.reason());
            case TIMED_OUT ->
                noteFailure("no answer within " + call.callee.limits().timeoutMs() + " ms");
        }
        if (isFinal || call.attempts > call.callee.limits().retries()) {
            byId.remove(call.request.ticket().id());
            endings.accept(ending);
        } else {
            schedule(call, call.callee.limits().pauseMsAfter(call.attempts));
        }
    }

    private void noteFailure(String reason) {
        lastFailureMs = clock.nowMs();
        firstFailureMs = failures++ == 0 ? lastFailureMs : firstFailureMs;
        lastFailure = reason;
    }

    /// Times attempts out, and begins retries. Returns whether any were due.
    boolean doWork(long nowMs) {
        boolean worked = false;
        while (!byTime.isEmpty() && byTime.first().dueMs <= nowMs) {
            Call call = byTime.removeFirst();
            if (call.interrupt != null) {
                abandon(call);
                conclude(call, Ending.timedOut(call.request.ticket(), call.attempts), false);
            } else if (running < call.callee.limits().inFlight()) {
                attempt(call);
            } else {
                schedule(call, LOOK_MS);
            }
            worked = true;
        }
        if (byId.isEmpty() && overdue == 0 && nowMs - lastFailureMs > FORGET_MS) {
            failures = 0;
        }
        return worked;
    }

    private void abandon(Call call) {
        if (call.interrupt != null) {
            call.interrupt.run();
            call.interrupt = null;
            overdue++;
        }
    }

    CallProgress.Health health(long waitedMs) {
        return failures == 0
                ? new CallProgress.Health(byId.size(), overdue, waitedMs, 0, 0, "")
                : new CallProgress.Health(
                        byId.size(), overdue, waitedMs, failures, lastFailureMs - firstFailureMs, lastFailure);
    }

    /// Gives up all calls, with no ending.
    void close() {
        byTime.forEach(this::abandon);
        byTime.clear();
        byId.clear();
    }
}
