package dev.tidewater.node;

import static dev.tidewater.node.http.Request.get;
import static dev.tidewater.node.http.Request.post;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.view.ErasureView;
import dev.tidewater.core.coordinator.view.KeyView;
import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.coordinator.view.ScheduleView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StuckView;
import dev.tidewater.core.coordinator.view.TopView;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.logbook.Loss;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.plan.Daily;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.node.http.ApiClient;
import dev.tidewater.node.http.Request;
import dev.tidewater.node.job.VersionStore;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// The HTTP API as methods. Each throws a [dev.tidewater.node.config.UserError] if it is refused or finds no leader.
public final class Operator {
    private static final Duration POLL = Duration.ofMillis(200);

    private final ApiClient client;

    Operator(ApiClient client) {
        this.client = client;
    }

    public StatusView status() {
        return client.call(get("/api/status"), StatusView.class);
    }

    /// Waits for a leader for as long as it takes.
    public StatusView awaitStatus(Consumer<String> onDelay) {
        return client.insist(get("/api/status"), StatusView.class, onDelay);
    }

    /// The tenures that last, or with `history` all of them.
    public List<History.Span> owners(boolean history) {
        return List.of(client.call(get("/api/owners").with("history", history), History.Span[].class));
    }

    /// The same for some of a stage's bins.
    public List<History.Span> owners(boolean history, int stage, BinSet bins) {
        return List.of(client.call(
                get("/api/owners").with("history", history).with("stage", stage).with("bins", bins),
                History.Span[].class));
    }

    public TopView top() {
        return client.call(get("/api/top"), TopView.class);
    }

    public SavepointCalls savepoints() {
        return new SavepointCalls(client);
    }

    public SchemaCalls schemas() {
        return new SchemaCalls(client);
    }

    public ResizeCalls resizes() {
        return new ResizeCalls(client);
    }

    public List<MoveView> moves() {
        return List.of(client.call(get("/api/moves"), MoveView[].class));
    }

    public KeyView key(int stage, byte[] key) {
        String encoded = Base64.getEncoder().encodeToString(key);
        return client.call(get("/api/key").with("stage", stage).with("keyBase64", encoded), KeyView.class);
    }

    public PlanView rebalance(Start start) {
        return planning(post("/api/rebalance"), start);
    }

    public PlanView move(int stage, BinSet bins, String worker, long plannedMs, Start start) {
        return planning(
                post("/api/move")
                        .with("stage", stage)
                        .with("bins", bins)
                        .with("worker", worker)
                        .with("plannedMs", plannedMs),
                start);
    }

    private PlanView planning(Request request, Start start) {
        return client.call(
                request.with("dryRun", start.state() == Plan.State.PREVIEW)
                        .with("save", start.state() == Plan.State.SAVED)
                        .with("startAtMs", start.atMs()),
                PlanView.class);
    }

    public PlanView drain(String worker) {
        return client.call(post("/api/drain").with("worker", worker), PlanView.class);
    }

    public PlanView previewDrain(String worker) {
        return client.call(post("/api/drain").with("worker", worker).with("dryRun", true), PlanView.class);
    }

    public StatusView undrain(String worker) {
        return client.call(post("/api/undrain").with("worker", worker), StatusView.class);
    }

    public StatusView pin(int stage, BinSet bins) {
        return client.call(post("/api/pin").with("stage", stage).with("bins", bins), StatusView.class);
    }

    /// Releases some of a stage's bins, or all if none is named.
    public StatusView unpin(int stage, BinSet bins) {
        Request request = post("/api/unpin").with("stage", stage);
        return client.call(bins.isEmpty() ? request : request.with("bins", bins), StatusView.class);
    }

    public StatusView autopilot(boolean on) {
        return client.call(post("/api/autopilot").with("on", on), StatusView.class);
    }

    public List<VersionStore.Listed> versions() {
        return List.of(client.call(get("/api/versions"), VersionStore.Listed[].class));
    }

    /// Has a stored version take over at a logical time, or shortly if that is 0.
    public JobVersion upgrade(int number, String id, long atMs) {
        return client.call(
                post("/api/upgrade").with("number", number).with("id", id).with("atMs", atMs), JobVersion.class);
    }

    /// Has stored keys erased shortly, in some stages or with none in all. Returns the version that does it.
    public JobVersion erase(String storedKeys, List<Integer> stages) {
        String numbers = stages.stream().map(String::valueOf).collect(Collectors.joining(","));
        return client.call(
                post("/api/erase").with("storedKeys", storedKeys).with("stages", stages.isEmpty() ? null : numbers),
                JobVersion.class);
    }

    public List<ErasureView> erasures() {
        return List.of(client.call(get("/api/erasures"), ErasureView[].class));
    }

    /// Returns once all bins run under a revision of the wiring that the job's record has.
    public void rewire(int revision, Consumer<String> onDelay) {
        var _ = client.insist(post("/api/rewire").with("revision", revision), StatusView.class, onDelay);
    }

    public List<Loss> losses() {
        return List.of(client.call(get("/api/losses"), Loss[].class));
    }

    public List<OutputCount> outputCounts() {
        return List.of(client.call(get("/api/losses/counts"), OutputCount[].class));
    }

    /// Takes the job back to before its lanes' time leapt, and answers as [#losses] does.
    public List<Loss> setTimeBack(@Nullable String giveUp) {
        return List.of(client.call(post("/api/time/set-back").with("giveUp", giveUp), Loss[].class));
    }

    /// Has the job go on after the losses that have been found, and returns all that there have been.
    ///
    /// @param inputFrom see [dev.tidewater.core.coordinator.losses.Recovery.KeepState#parse]
    /// @param giveUp see [dev.tidewater.core.coordinator.losses.Recovery.KeepState#givingUp]
    /// @param onDelay told why it has to ask again, which it does for as long as it takes
    public List<Loss> acceptLosses(
            boolean keepState, @Nullable String inputFrom, @Nullable String giveUp, Consumer<String> onDelay) {
        Request request = post("/api/losses/accept")
                .with("keepState", keepState)
                .with("inputFrom", inputFrom)
                .with("giveUp", giveUp)
                .with("after", Loss.countAccepted(losses()));
        return List.of(client.insist(request, Loss[].class, onDelay));
    }

    /// Has the readers of a topic go on without the records that it lacks, and returns what they waited at.
    public List<String> acceptGap(String topic) {
        return List.of(client.call(post("/api/gaps/accept").with("topic", topic), String[].class));
    }

    /// Has parked inputs rejected, and returns those.
    public List<StuckView> skip(List<String> ids) {
        return List.of(client.call(post("/api/skip").with("ids", String.join(",", ids)), StuckView[].class));
    }

    /// The same although output counts on them. Returns every loss that there has been, with that of this output last.
    public List<Loss> forceSkip(List<String> ids, boolean keepState) {
        Request request = post("/api/skip/force").with("ids", String.join(",", ids));
        return List.of(client.call(request.with("keepState", keepState), Loss[].class));
    }

    /// Has stuck inputs tried once more, for as long as each had last if there is no limit. Returns those.
    public List<StuckView> retry(List<String> ids, @Nullable Duration limit) {
        Request request = post("/api/retry").with("ids", String.join(",", ids));
        return List.of(
                client.call(request.with("limitMs", limit == null ? null : limit.toMillis()), StuckView[].class));
    }

    public List<PlanView> plans() {
        return List.of(client.call(get("/api/plans"), PlanView[].class));
    }

    public PlanView plan(long id) {
        return client.call(get("/api/plan").with("id", id), PlanView.class);
    }

    public PlanView apply(long id, long startAtMs) {
        return client.call(post("/api/plan/apply").with("id", id).with("startAtMs", startAtMs), PlanView.class);
    }

    /// Starts the very plan that a dry run showed.
    public PlanView applyPreview(String preview, long startAtMs) {
        return client.call(
                post("/api/plan/apply").with("preview", preview).with("startAtMs", startAtMs), PlanView.class);
    }

    public List<ScheduleView> schedules() {
        return List.of(client.call(get("/api/schedules"), ScheduleView[].class));
    }

    /// Adds a daily rebalance, and returns them all.
    public List<ScheduleView> schedule(Daily daily) {
        return scheduling(post("/api/schedule/add"), daily);
    }

    public List<ScheduleView> unschedule(Daily daily) {
        return scheduling(post("/api/schedule/remove"), daily);
    }

    private List<ScheduleView> scheduling(Request request, Daily daily) {
        return List.of(client.call(request.with("at", daily.time()).with("zone", daily.zone()), ScheduleView[].class));
    }

    public PlanView pause(long id) {
        return client.call(post("/api/plan/pause").with("id", id), PlanView.class);
    }

    public PlanView resume(long id) {
        return client.call(post("/api/plan/resume").with("id", id), PlanView.class);
    }

    public PlanView cancel(long id) {
        return client.call(post("/api/plan/cancel").with("id", id), PlanView.class);
    }

    /// Waits until no step of a stored plan is pending, and returns how it ended.
    public PlanView await(PlanView plan, Consumer<PlanView> progress) {
        PlanView now = plan;
        while (now.id() != 0 && now.stepsPending() > 0) {
            progress.accept(now);
            Waits.sleep(POLL);
            now = plan(plan.id());
        }
        return now;
    }

    /// Waits until a worker owns nothing, which may take further plans if steps roll back. Returns false if it is
    /// undrained first.
    public boolean awaitDrained(String worker) {
        while (true) {
            StatusView status = status();
            Optional<StatusView.WorkerView> holding = status.workers().stream()
                    .filter(each -> each.name().equals(worker) && each.bins() > 0)
                    .findFirst();
            // A new leader shows no bins for a lane that it has yet to read, but is not running until then.
            if (holding.map(each -> !each.draining()).orElse(status.running())) {
                return holding.isEmpty();
            }
            Waits.sleep(POLL);
        }
    }

    public Cluster.Description describe() {
        return client.call(get("/api/job"), Cluster.Description.class);
    }
}
