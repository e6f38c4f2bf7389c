package dev.tidewater.node.coordinator;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.coordinator.planning.Schedules;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StatusView.UpgradesView;
import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.plan.Daily;
import dev.tidewater.internal.graph.GraphChange;
import dev.tidewater.kafka.TopicTrimmer;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.config.Values;
import dev.tidewater.node.http.Reply;
import dev.tidewater.node.http.Request;
import dev.tidewater.node.http.Route;
import dev.tidewater.node.http.Route.Access;
import dev.tidewater.node.http.Standing;
import dev.tidewater.node.job.VersionStore;
import dev.tidewater.node.schema.SchemaResolver;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/// The HTTP API's endpoints. Arguments are parsed here, on the caller's thread, so that bad ones never reach the loop.
final class Endpoints {
    private final Cluster cluster;
    private final Supplier<VersionStore> versions;
    private final CoordinatorLoop loop;
    private final Supplier<List<String>> brokerProblems;
    private final Supplier<SchemaResolver> schemas;
    private final StagedWatch staged;
    private volatile int foundRevision;

    Endpoints(
            Cluster cluster,
            Supplier<VersionStore> versions,
            CoordinatorLoop loop,
            Supplier<List<String>> brokerProblems,
            Supplier<SchemaResolver> schemas,
            StagedWatch staged) {
        this.staged = staged;
        this.schemas = schemas;
        this.brokerProblems = brokerProblems;
        this.cluster = cluster;
        this.versions = versions;
        this.loop = loop;
    }

    List<Route> routes() {
        List<Route> own = List.of(
                new Route("GET", "/healthz", Access.OPEN, Set.of(), _ -> Reply.text("ok\n")),
                new Route("GET", "/readyz", Access.OPEN, Set.of(), _ -> readiness()),
                new Route("GET", "/metrics", Access.LOCAL, Set.of(), _ -> metrics(UnaryOperator.identity()))
                        .orReadOnly(_ -> metrics(ReadOnlyStatus::of)),
                get("/api/job", _ -> cluster.description()),
                get("/api/status", _ -> loop.view(this::status))
                        .orReadOnly(request -> reply(_ -> ReadOnlyStatus.of(loop.view(this::status)), request)),
                get("/api/top", _ -> loop.view(Coordinator::top)),
                get("/api/latency", _ -> loop.view(Coordinator::latency)),
                new Route("GET", "/api/owners", Access.LEADER, Set.of("history", "stage", "bins"), this::owners),
                get("/api/moves", _ -> loop.view(Coordinator::moves)),
                get("/api/key", this::key, "stage", "key", "keyBase64"),
                get("/api/plans", _ -> loop.view(Coordinator::plans)),
                get("/api/plan", onPlan((leader, id) -> CompletableFuture.completedFuture(leader.plan(id))), "id"),
                post("/api/plan/apply", this::apply, "id", "preview", "startAtMs"),
                post("/api/plan/pause", onPlan(Coordinator::pause), "id"),
                post("/api/plan/resume", onPlan(Coordinator::resume), "id"),
                post("/api/plan/cancel", onPlan(Coordinator::cancel), "id"),
                get(
                        "/api/schedules",
                        _ -> loop.view(leader -> leader.schedules().list())),
                post("/api/schedule/add", onSchedule(Schedules::add), "at", "zone"),
                post("/api/schedule/remove", onSchedule(Schedules::remove), "at", "zone"),
                post("/api/rebalance", this::rebalance, "dryRun", "save", "startAtMs"),
                post("/api/move", this::move, "stage", "bins", "worker", "plannedMs", "dryRun", "save", "startAtMs"),
                post("/api/pin", this::pin, "stage", "bins"),
                post("/api/unpin", this::unpin, "stage", "bins"),
                post("/api/drain", this::drain, "worker", "dryRun"),
                post("/api/undrain", this::undrain, "worker"),
                get("/api/versions", _ -> versions.get().list(upgrades().versions())),
                post("/api/upgrade", this::upgrade, "number", "id", "atMs"),
                post("/api/rewire", this::rewire, "revision"),
                get("/api/losses", _ -> loop.view(Coordinator::losses)),
                get("/api/losses/counts", _ -> loop.view(Coordinator::outputCounts)),
                post("/api/losses/accept", this::acceptLosses, "keepState", "inputFrom", "giveUp", "after"),
                post("/api/gaps/accept", this::acceptGap, "topic"),
                post("/api/skip", this::skip, "ids"),
                post("/api/skip/force", this::forceSkip, "ids", "keepState"),
                post("/api/retry", this::retry, "ids", "limitMs"),
                post("/api/time/set-back", this::setTimeBack, "giveUp"),
                get("/api/resize", _ -> loop.view(leader -> leader.resizes().view())),
                post("/api/resize", this::resize, "lanes", "bins", "exchangeLanes", "exchangeBins"),
                post(
                        "/api/resize/cancel",
                        _ -> loop.command(leader -> leader.resizes().cancel())),
                post("/api/autopilot", this::autopilot, "on"));
        return Stream.of(
                        own.stream(),
                        new SavepointEndpoints(loop).routes(),
                        new ErasureEndpoints(cluster, versions, loop).routes(),
                        new SchemaEndpoints(schemas).routes())
                .flatMap(Function.identity())
                .toList();
    }

    private Object resize(Request request) {
        Function<String, Integer> size =
                name -> request.find(name, Values.between(0, BinSet.MAX_BINS)).orElse(0);
        Sizes sizes = new Sizes(
                size.apply("lanes"), size.apply("bins"), size.apply("exchangeLanes"), size.apply("exchangeBins"));
        try (Topics topics = Topics.open(cluster.kafka())) {
            Set<String> taken = new HashSet<>(topics.names());
            taken.addAll(cluster.job().topics().keySet());
            return loop.command(leader -> leader.resizes().begin(sizes, taken));
        }
    }

    private Reply readiness() {
        if (!loop.knowsLeader()) {
            return Reply.failure(HTTP_UNAVAILABLE, "This coordinator has not yet read who leads.");
        }
        return loop.logStalledMs() > Coordinator.CUT_OFF_MS
                ? Reply.failure(HTTP_UNAVAILABLE, "Kafka does not answer this coordinator.")
                : Reply.text("ok\n");
    }

    private StatusView status(Coordinator leader) {
        return leader.status()
                .with(brokerProblems.get())
                .with(schemas.get().problems())
                .with(staged.problems());
    }

    private Reply metrics(UnaryOperator<StatusView> shown) {
        if (loop.standing() == Standing.IN_DOUBT) {
            return Reply.text(Metrics.inDoubt());
        }
        if (!loop.leads() && readiness().status() == HTTP_UNAVAILABLE) {
            return Reply.text(Metrics.unready());
        }
        Optional<Metrics.Figures> figures = loop.leads()
                ? loop.view(leader -> leader.isLeader()
                        ? Optional.of(new Metrics.Figures(
                                shown.apply(status(leader)),
                                leader.top(),
                                schemas.get().view(),
                                staged.backlogs(),
                                staged.calls(),
                                leader.erasures()))
                        : Optional.empty())
                : Optional.empty();
        return Reply.text(Metrics.text(figures));
    }

    private Reply owners(Request request) {
        int stage = stage(request);
        Histories.Choice choice = request.find("bins", Values::bins)
                .<Histories.Choice>map(bins -> (other, bin) -> other == stage && bins.contains(bin))
                .orElse((other, _) -> other == stage || !request.query().containsKey("stage"));
        if (!flag(request, "history")) {
            return reply(
                    _ -> loop.view(Coordinator::owners).stream()
                            .filter(span -> choice.has(span.stage(), span.bin()))
                            .toList(),
                    request);
        }
        // The heap has room for one at a time.
        synchronized (this) {
            return Reply.json(Histories.tenures(cluster.kafka(), cluster.layout(), choice));
        }
    }

    private Object key(Request request) {
        int stage = stage(request);
        byte[] key = request.find("keyBase64", Base64.getDecoder()::decode)
                .orElseGet(() -> request.need("key", text -> text.getBytes(UTF_8)));
        return loop.command(leader -> leader.lookup(stage, key));
    }

    private Object rebalance(Request request) {
        Start start = start(request);
        return loop.command(leader -> leader.rebalance(start));
    }

    private Object move(Request request) {
        int stage = stage(request);
        BinSet bins = request.need("bins", Values::bins);
        String worker = request.need("worker", Values::name);
        long plannedMs = time(request, "plannedMs");
        Start start = start(request);
        return loop.command(leader -> leader.move(stage, bins, worker, plannedMs, start));
    }

    private Object acceptLosses(Request request) {
        boolean keepsState = flag(request, "keepState");
        Map<String, Long> inputFrom = request.find(
                        "inputFrom", text -> Recovery.KeepState.parse(text).inputFrom())
                .orElse(Map.of());
        Set<String> givenUp = request.find("giveUp", Recovery::namesIn).orElse(Set.of());
        Recovery recovery =
                keepsState ? new Recovery.KeepState(inputFrom, givenUp) : new Recovery.GoBack(givenUp, inputFrom);
        long after = request.find("after", Values::count).orElse(Long.MAX_VALUE);
        new ExtensionGuard(cluster).beforeAcceptance();
        return loop.command(leader -> leader.acceptLosses(recovery, after));
    }

    private Object acceptGap(Request request) {
        String topic = request.need("topic", text -> text);
        List<String> ofSink = staged.accept(topic);
        return !ofSink.isEmpty()
                ? ofSink
                : loop.command(leader ->
                        CompletableFuture.completedFuture(leader.gaps().accept(topic)));
    }

    private Object setTimeBack(Request request) {
        Set<String> givenUp = request.find("giveUp", Recovery::namesIn).orElse(Set.of());
        long presentMs = loop.view(Coordinator::round).at().wallMs();
        Layout layout = cluster.layout();
        Map<Partition, LaneId> lanes = layout.lanes().stream()
                .filter(lane -> layout.stage(lane.stage()).kind() == Stage.Kind.SOURCE)
                .collect(toMap(lane -> layout.stage(lane.stage()).partition(lane.index()), lane -> lane));
        Map<LaneId, Long> firstAhead = new HashMap<>();
        try (Topics topics = Topics.open(cluster.kafka())) {
            long futureMs = presentMs + AgreedClock.TOLERANCE_MS;
            new TopicTrimmer(topics)
                    .firstFrom(lanes.keySet().stream().collect(toMap(input -> input, _ -> futureMs)))
                    .forEach((input, offset) -> firstAhead.put(lanes.get(input), offset));
        }
        return loop.command(leader -> leader.setTimeBack(presentMs, firstAhead, givenUp));
    }

    private Object drain(Request request) {
        String worker = request.need("worker", Values::name);
        return flag(request, "dryRun")
                ? loop.command(leader -> leader.previewDrain(worker))
                : loop.command(leader -> leader.drain(worker));
    }

    private Object undrain(Request request) {
        String worker = request.need("worker", Values::name);
        return loop.command(leader -> leader.undrain(worker));
    }

    private Object skip(Request request) {
        List<String> ids = stuckIds(request);
        return loop.command(leader -> leader.parkedBins().skip(ids));
    }

    private Object forceSkip(Request request) {
        List<String> ids = stuckIds(request);
        Recovery recovery = flag(request, "keepState") ? new Recovery.KeepState(Map.of()) : Recovery.GO_BACK;
        return loop.command(leader -> leader.forceSkip(ids, recovery));
    }

    private Object retry(Request request) {
        List<String> ids = stuckIds(request);
        Duration limit =
                request.find("limitMs", Values::count).map(Duration::ofMillis).orElse(null);
        return loop.command(leader -> leader.parkedBins().retry(ids, limit));
    }

    private static List<String> stuckIds(Request request) {
        return request.need("ids", text -> List.of(text.split(",", -1)));
    }

    private Object pin(Request request) {
        int stage = stage(request);
        BinSet bins = request.need("bins", Values::bins);
        return loop.command(leader -> leader.pin(stage, bins));
    }

    private Object unpin(Request request) {
        int stage = stage(request);
        BinSet bins = request.find("bins", Values::bins).orElse(BinSet.EMPTY);
        return loop.command(leader -> leader.unpin(stage, bins));
    }

    private Object autopilot(Request request) {
        boolean on = request.need("on", Values::flag);
        return loop.command(leader -> leader.autopilot(on));
    }

    /// The leader takes only the next number, so the version is checked against the one that it really follows.
    private Object upgrade(Request request) {
        int number = request.need("number", Values.between(JobVersion.FIRST + 1, Integer.MAX_VALUE));
        String id = request.need("id", text -> text);
        long atMs = time(request, "atMs");
        UpgradesView before = upgrades();
        if (number > JobVersion.FIRST + before.versions().size() + 1) {
            throw new UserError("There is no version " + (number - 1) + " for this one to follow.");
        }
        GraphChange change = versions.get()
                .check(
                        before,
                        id,
                        atMs == 0 ? loop.view(Coordinator::round).at().wallMs() : atMs);
        GraphChange.Exchanges exchanges = change.exchanges();
        new ExtensionGuard(cluster).beforeUpgrade();
        return loop.command(leader -> leader.upgrade(number, id, atMs, exchanges));
    }

    /// Before it starts again, it finds the job as it would then. So a jar that has been replaced stops nothing.
    private Object rewire(Request request) {
        int revision = request.need("revision", Values.between(0, Integer.MAX_VALUE));
        if (revision > Math.max(foundRevision, cluster.layout().revision())) {
            foundRevision = new Cluster(cluster.config()).layout().revision();
            if (revision > foundRevision) {
                throw new UserError("The job's record has no such revision. Give `tidewater upgrade` again.");
            }
        }
        boolean hasStandbys = cluster.config().get(Setting.API).size() > 1;
        return loop.view(leader -> leader.rewire(revision, hasStandbys));
    }

    private UpgradesView upgrades() {
        return loop.view(Coordinator::status).upgrades();
    }

    private Object apply(Request request) {
        long startAtMs = time(request, "startAtMs");
        String preview = request.query().get("preview");
        if (preview == null) {
            return onPlan((leader, id) -> leader.apply(id, startAtMs)).apply(request);
        }
        if (request.query().containsKey("id")) {
            throw new UserError("Give the id of a saved plan or a preview, not both.");
        }
        return loop.command(leader -> leader.applyPreview(preview, startAtMs));
    }

    private <T> Function<Request, Object> onSchedule(BiFunction<Schedules, Daily, CompletableFuture<T>> command) {
        return request -> {
            Daily daily = new Daily(request.need("at", Values::timeOfDay), request.need("zone", Values::zone));
            return loop.command(leader -> command.apply(leader.schedules(), daily));
        };
    }

    private <T> Function<Request, Object> onPlan(BiFunction<Coordinator, Long, CompletableFuture<T>> command) {
        return request -> {
            long id = request.need("id", Values::count);
            return loop.command(leader -> command.apply(leader, id));
        };
    }

    private int stage(Request request) {
        return request.find("stage", Values.between(0, cluster.layout().stages().size() - 1))
                .orElse(0);
    }

    private static Start start(Request request) {
        long atMs = time(request, "startAtMs");
        if (flag(request, "dryRun")) {
            return Start.dryRunAt(atMs);
        }
        if (flag(request, "save") && atMs != 0) {
            throw new UserError("A saved plan gets its start time when it is applied.");
        }
        return flag(request, "save") ? Start.SAVE : Start.at(atMs);
    }

    static boolean flag(Request request, String name) {
        return request.find(name, Values::flag).orElse(false);
    }

    static long time(Request request, String name) {
        return request.find(name, Values::count).orElse(0L);
    }

    static Route get(String path, Function<Request, Object> answer, String... arguments) {
        return new Route("GET", path, Access.LEADER, Set.of(arguments), request -> reply(answer, request));
    }

    static Route post(String path, Function<Request, Object> answer, String... arguments) {
        return new Route("POST", path, Access.LEADER, Set.of(arguments), request -> reply(answer, request));
    }

    private static Reply reply(Function<Request, Object> answer, Request request) {
        try {
            return Reply.json(answer.apply(request));
        } catch (RefusedException e) {
            int status = switch (e.kind()) {
                case NOT_LEADER -> HTTP_UNAVAILABLE;
                case NOT_FOUND -> HTTP_NOT_FOUND;
                case INVALID -> HTTP_BAD_REQUEST;
            };
            return Reply.failure(status, String.valueOf(e.getMessage()));
        }
    }
}
