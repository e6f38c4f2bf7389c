package dev.tidewater.node.coordinator;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.coordinator.view.ErasureView;
import dev.tidewater.core.coordinator.view.SavepointsView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StatusView.WorkerView;
import dev.tidewater.core.coordinator.view.StuckView;
import dev.tidewater.core.coordinator.view.TopView;
import dev.tidewater.core.message.Account;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.schema.SchemasView;
import dev.tidewater.core.state.StoreUse;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/// The status as Prometheus's metrics. A standby reports only that it is one, so nothing is counted twice.
final class Metrics {
    record Figures(
            StatusView status,
            TopView top,
            SchemasView schemas,
            List<StagedWatch.Backlog> backlogs,
            List<CallBacklog> calls,
            List<ErasureView> erasures) {}

    private final Scrape scrape = new Scrape();

    private Metrics() {}

    /// @param figures empty on a standby
    static String text(Optional<Figures> figures) {
        Metrics metrics = new Metrics();
        metrics.one("leader", "Whether this coordinator leads.", bit(figures.isPresent()));
        figures.ifPresent(known -> {
            metrics.cluster(known.status());
            metrics.versions(known.status().upgrades());
            metrics.schemas(known.schemas());
            metrics.adoptions(known.backlogs());
            metrics.erasures(known.erasures());
            metrics.calls(known.calls());
            StageMetrics.addLoad(metrics.scrape, known.top());
        });
        return metrics.scrape.text();
    }

    /// Of a leader that may have been replaced. Its figures would be old, but alerts must go off.
    static String inDoubt() {
        Metrics metrics = new Metrics();
        metrics.running(false);
        metrics.problems(1);
        return text(Optional.empty()) + metrics.scrape.text();
    }

    /// Of a standby that could not take over. It does not know whether the job runs.
    static String unready() {
        Metrics metrics = new Metrics();
        metrics.problems(1);
        return text(Optional.empty()) + metrics.scrape.text();
    }

    private void running(boolean running) {
        one("running", "Whether every bin is known to have a living owner.", bit(running));
    }

    private void problems(int count) {
        one("problems", "Problems that the status lists.", count);
    }

    private void savepoints(SavepointsView savepoints) {
        one(
                "savepoint_timestamp_seconds",
                "The logical time of the newest whole savepoint, or 0.",
                savepoints.newestWhole().map(run -> run.timeMs() / 1000).orElse(0L));
    }

    private void schemas(SchemasView schemas) {
        one(
                "schemas",
                "The registry's schemas that the job has stored.",
                schemas.known().size());
        one(
                "schemas_awaited",
                "Schemas that inputs wait for.",
                schemas.awaited().size());
        one(
                "schema_wait_seconds",
                "The longest of those waits.",
                schemas.awaited().stream()
                                .mapToLong(SchemasView.Awaited::waitedMs)
                                .max()
                                .orElse(0)
                        / 1000);
        one("registry_failures_total", "Requests to the registry that have failed.", schemas.failedRequests());
    }

    private void adoptions(List<StagedWatch.Backlog> backlogs) {
        var records = scrape.family("adopted_sink_backlog_records", "Staged records that are not known to be copied.");
        var stalled = scrape.family("adopted_sink_stalled_seconds", "How long some of them have got no further.");
        for (StagedWatch.Backlog backlog : backlogs) {
            records.add(Labels.of("topic", backlog.topic()), backlog.records());
            stalled.add(Labels.of("topic", backlog.topic()), backlog.stalledMs() / 1000);
        }
    }

    private void calls(List<CallBacklog> calls) {
        var inFlight = scrape.family("calls_in_flight", "Calls to a service that have begun and not ended.");
        var records = scrape.family("call_backlog_records", "Requests and probes that no worker has taken.");
        var waited = scrape.family("call_wait_seconds", "How long the oldest of those has waited.");
        var failures = scrape.family("call_failures_in_a_row", "Attempts that have failed since the last answer.");
        for (CallBacklog call : calls) {
            Labels labels = Labels.of("call", call.name());
            inFlight.add(labels, call.inFlight());
            records.add(labels, call.records());
            waited.add(labels, call.waitedMs() / 1000);
            failures.add(labels, call.worst().failures());
        }
    }

    private void versions(StatusView.UpgradesView upgrades) {
        one(
                "job_version",
                "The number of the job's newest version.",
                JobVersion.newestOf(upgrades.versions()).number());
        one("job_version_lanes_pending", "Lanes that have no checkpoint yet that shows it.", upgrades.lanesPending());
    }

    private void erasures(List<ErasureView> erasures) {
        one("erasures", "Erasures of keys that the job has had.", erasures.size());
        one(
                "erasures_pending",
                "Those that some lane is not known to have carried out.",
                erasures.stream().filter(each -> each.lanesPending() > 0).count());
        one(
                "erasure_stored_timestamp_seconds",
                "The time of the oldest whose state a checkpoint or a restore point may still hold, or 0.",
                erasures.stream()
                                .filter(each -> !each.isOutOfStore())
                                .mapToLong(ErasureView::timeMs)
                                .min()
                                .orElse(0)
                        / 1000);
    }

    private void stuck(List<StuckView> inputs) {
        one("inputs_stuck", "Inputs whose calls have hung, and at which bins stand.", inputs.size());
        one(
                "inputs_parked",
                "Those of them that wait for skip or retry.",
                inputs.stream().filter(StuckView::awaitsOperator).count());
        Scrape.Family parked = scrape.family("stuck_input_parked", "Whether a stuck input waits for skip or retry.");
        for (StuckView input : inputs) {
            String stack = String.join(" < ", input.stack());
            parked.add(
                    Labels.of("id", input.id(), "key", input.key(), "input", input.input(), "stack", stack),
                    bit(input.awaitsOperator()));
        }
    }

    private void cluster(StatusView status) {
        running(status.running());
        one("term", "The leader's term.", status.term());
        one("bins", "Bins of all stages.", status.bins());
        one("bins_waiting", "Bins with no living owner.", status.binsWaiting());
        one("bins_without_standby", "Bins with no warm standby.", status.binsWithoutStandby());
        one("moves_pending", "Steps that have neither completed nor rolled back.", status.movesPending());
        one("handoffs_total", "Steps that have completed.", status.handoffs());
        one("handoffs_fell_back_total", "Steps that did not cut at the agreed time.", status.handoffsFellBack());
        one(
                "inputs_broke_job_total",
                "Inputs rejected because the job's code failed with an error or passed a limit.",
                status.rejected().total());
        stuck(status.stuck());
        savepoints(status.savepoints());
        one("autopilot", "Whether autopilot is on.", bit(status.autopilot()));
        Integer wanted = status.control().workersWanted();
        if (wanted != null) {
            one("workers_wanted", "Workers that the last ten minutes and the next hour need.", wanted);
        }
        problems(status.problems().size());
        StatusView.StoreView store = status.store();
        if (store != null) {
            one("store_damaged_files", "Live files that are corrupt or gone in the store.", store.damagedFiles());
            one("store_damaged_files_total", "Such files that this leader has found.", store.foundFiles());
            one("store_repaired_files_total", "Those of them that have been repaired.", store.repairedFiles());
        }
        Scrape.Family frontiers =
                scrape.family("exchange_frontier_seconds", "How far a later stage's time has got, since the epoch.");
        status.exchanges().forEach(each -> frontiers.add(Labels.of("topic", each.topic()), each.frontierMs() / 1e3));
        Scrape.Family late = scrape.family(
                "bridge_late_records_total", "Bridged records that could not count at their own timestamps.");
        status.bridges().forEach(each -> late.add(Labels.of("topic", each.topic()), each.lateRecords()));
        StageMetrics.addCounts(scrape, status.counts());
        List<WorkerView> all = status.workers();
        each(all, "alive", "Whether it is heard.", worker -> bit(worker.alive()));
        each(all, "draining", "Whether it is drained.", worker -> bit(worker.draining()));
        each(all, "bins", "Bins that it owns.", WorkerView::bins);
        each(all, "followed_bins", "Bins that it follows.", WorkerView::followedBins);
        each(all, "state_bytes", "State of its bins.", WorkerView::stateBytes);
        // Load and latency are unknown for a worker that is down, so it gets no series.
        List<WorkerView> up = all.stream().filter(WorkerView::alive).toList();
        each(up, "events_per_second", "Events that it handles.", WorkerView::eventsPerSecond);
        each(up, "busy_ratio", "Share of the time that its threads work.", WorkerView::busy);
        each(up, "latency_p50_seconds", "Median from log time to acknowledged output.", worker -> worker.p50Us() / 1e6);
        each(up, "latency_p99_seconds", "The same at the 99th percentile.", worker -> worker.p99Us() / 1e6);
        each(
                up.stream().filter(worker -> !worker.lagUnknown()).toList(),
                "lag_seconds",
                "How far its slowest bin is behind.",
                worker -> worker.lagMs() / 1e3);
        each(all, "copy_limit_bytes_per_second", "How fast pacing lets it copy.", WorkerView::copyBytesPerSecond);
        account(all, "activity_ratio", "activity", "Share of its slowest thread's last second.", Account::spentUs);
        account(all, "longest_stretch_seconds", "activity", "The longest unbroken stretch in it.", Account::longestUs);
        account(all, "held_ratio", "cause", "Share of it in which events stood still.", Account::heldUs);
        account(
                all,
                "wait_p99_seconds",
                "part",
                "The two parts of its latency.",
                account -> new TreeMap<>(Map.of("apply", account.applyP99Us(), "send", account.sendP99Us())));
        labelled(
                all,
                "log_costs_per_second",
                "kind",
                "That thread's requests to Kafka, and its wake-ups.",
                account -> requireNonNullElse(account.costs(), Map.of()),
                count -> count);
        labelled(
                all,
                "buffer_bytes",
                "buffer",
                "The heap that its slowest thread's buffers take.",
                account -> requireNonNullElse(account.bufferBytes(), Map.of()),
                bytes -> bytes);
        store(all, "store_requests_total", "Requests that it has made of the store.", StoreUse.Totals::requests);
        store(
                all,
                "store_bytes_total",
                "Their bytes, apart from single cells and manifests that were read.",
                StoreUse.Totals::bytes);
        store(
                all,
                "store_queued_seconds_total",
                "How long they waited for their turns.",
                totals -> totals.queuedUs() / 1e6);
    }

    private void store(List<WorkerView> workers, String name, String help, Function<StoreUse.Totals, Number> value) {
        labelled(workers, name, "use", help, account -> requireNonNullElse(account.store(), Map.of()), value);
    }

    private void account(
            List<WorkerView> workers,
            String name,
            String label,
            String help,
            Function<Account, Map<?, Long>> microseconds) {
        labelled(workers, name, label, help, microseconds, us -> us / 1e6);
    }

    private <T> void labelled(
            List<WorkerView> workers,
            String name,
            String label,
            String help,
            Function<Account, Map<?, T>> figures,
            Function<T, Number> value) {
        Scrape.Family family = scrape.family("worker_" + name, help);
        for (WorkerView worker : workers) {
            if (worker.account() != null) {
                Labels own = Labels.of("worker", worker.name());
                figures.apply(worker.account())
                        .forEach((key, figure) -> family.add(
                                own.add(label, key.toString().toLowerCase(Locale.ROOT)), value.apply(figure)));
            }
        }
    }

    private void one(String name, String help, Number value) {
        scrape.family(name, help).add(Labels.EMPTY, value);
    }

    private void each(List<WorkerView> workers, String name, String help, Function<WorkerView, Number> value) {
        Scrape.Family family = scrape.family("worker_" + name, help);
        workers.forEach(worker -> family.add(Labels.of("worker", worker.name()), value.apply(worker)));
    }

    private static int bit(boolean set) {
        return set ? 1 : 0;
    }
}
