package dev.tidewater.node.coordinator;

import dev.tidewater.core.calls.CallProgress;
import dev.tidewater.core.model.CallSite;
import dev.tidewater.core.model.UsersText;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/// How one of the job's calls is doing, for `status` and the metrics.
///
/// @param records those among its requests that no caller has taken
/// @param waitedMs how long the oldest of those has waited
/// @param overdue see [CallProgress.Health]
/// @param worst the health of the partition whose attempts have failed for longest
record CallBacklog(String name, long records, long waitedMs, int inFlight, int overdue, CallProgress.Health worst) {
    private static final long ALARMING_WAIT_MS = 10_000;

    /// A few bad values in a row are no news.
    private static final long ALARMING_FAILURES = 5;

    private static final long ALARMING_FAILING_MS = 3_000;

    /// @param ends those of the requests' partitions
    static CallBacklog of(CallSite site, List<CallProgress> all, List<Long> ends, Stalls stalls) {
        long records = 0;
        long waitedMs = 0;
        for (int index = 0; index < all.size(); index++) {
            CallProgress progress = all.get(index);
            long left = Math.max(0, ends.get(index) - progress.next());
            long stalledMs = stalls.stalledMs(site.requests(index), progress.next(), left > 0);
            records += left;
            waitedMs = Math.max(waitedMs, Math.max(stalledMs, progress.health().waitedMs()));
        }
        List<CallProgress.Health> healths =
                all.stream().map(CallProgress::health).toList();
        return new CallBacklog(
                site.name(),
                records,
                waitedMs,
                healths.stream().mapToInt(CallProgress.Health::inFlight).sum(),
                healths.stream().mapToInt(CallProgress.Health::overdue).sum(),
                healths.stream()
                        .max(Comparator.comparingLong(CallProgress.Health::failingMs)
                                .thenComparingLong(CallProgress.Health::failures))
                        .orElseThrow());
    }

    List<String> problems() {
        List<String> problems = new ArrayList<>();
        if (worst.failures() >= ALARMING_FAILURES && worst.failingMs() >= ALARMING_FAILING_MS) {
            problems.add("the service of the call %s has failed %d attempts in a row, over %d s; the last: %s"
                    .formatted(name, worst.failures(), worst.failingMs() / 1000, UsersText.line(worst.lastFailure())));
        }
        if (waitedMs >= ALARMING_WAIT_MS) {
            problems.add("requests of the call %s have waited %d s for their turn: %s"
                    .formatted(name, waitedMs / 1000, cause()));
        }
        return problems;
    }

    private String cause() {
        if (overdue > inFlight) {
            return "%d attempts have timed out and keep their places, since the client ignores interrupts"
                    .formatted(overdue);
        }
        return inFlight > 0
                ? "%d are in flight; if the service can take more, raise inFlight".formatted(inFlight)
                : "none is in flight, so look at the workers' logs";
    }
}
