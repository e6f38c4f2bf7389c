package dev.tidewater.node.http;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.view.BridgeView;
import dev.tidewater.core.coordinator.view.ControlView;
import dev.tidewater.core.coordinator.view.CountsView;
import dev.tidewater.core.coordinator.view.KeyView;
import dev.tidewater.core.coordinator.view.LatencySample;
import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.coordinator.view.RejectedView;
import dev.tidewater.core.coordinator.view.SavepointsView;
import dev.tidewater.core.coordinator.view.ScheduleView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StatusView.WorkerView;
import dev.tidewater.core.coordinator.view.StuckView;
import dev.tidewater.core.coordinator.view.TopView;
import dev.tidewater.core.message.Account;
import dev.tidewater.core.message.StageWait;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Step;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// The API of a made-up cluster of any size, with two plans at most. It records the commands that it gets.
final class ScriptedLeader {
    static final int STEPS = 300;
    private static final long NOW_MS = 1_800_000_000_000L;

    final List<String> commands = new CopyOnWriteArrayList<>();
    volatile int workers = 4;
    /// Stands wherever the API passes on text that a user wrote.
    volatile String usersText = "fleet";

    volatile boolean answers = true;
    volatile boolean refuses;
    volatile Plan.State planState = Plan.State.PREVIEW;
    /// The state of plan 8, which is not there while it is a preview.
    volatile Plan.State otherState = Plan.State.PREVIEW;

    volatile long startAtMs;
    volatile int rolledBack;
    volatile long resizedMs;
    volatile long createdMs = NOW_MS;
    volatile boolean hasProblem = true;
    volatile boolean running = true;
    volatile double eventsPerSecond = 2e6;
    volatile int historySeconds = 600;
    volatile long lagMs = 3;
    volatile boolean lagUnknown;
    /// Whether worker-2 is down, and worker-1 slow.
    volatile boolean hasFaults = true;

    volatile List<StuckView> stuck = List.of();
    volatile SavepointsView savepoints = SavepointsView.NONE;
    volatile List<ScheduleView> schedules = List.of();
    /// The answers to these calls, or for these keys, are made and then wait for their gate.
    final Map<String, CompletableFuture<Void>> gates = new ConcurrentHashMap<>();

    final Set<String> held = ConcurrentHashMap.newKeySet();
    private volatile String drained = "";
    private volatile String previewedWorker = "";
    private volatile boolean autopilot;

    List<Route> routes() {
        return List.of(
                get("status", _ -> status()),
                get("top", _ -> top()),
                get("latency", _ -> latency()),
                get(
                        "plans",
                        _ -> Stream.of(plan(7), plan(8))
                                .filter(plan -> plan.state() != Plan.State.PREVIEW)
                                .toList()),
                get("plan", call -> plan(call.need("id", Long::valueOf)), "id"),
                get("schedules", _ -> schedules),
                get("key", this::key, "key", "stage"),
                post("rebalance", this::preview, "dryRun"),
                post("drain", this::preview, "worker", "dryRun"),
                post("undrain", _ -> statusAfter(() -> drained = ""), "worker"),
                post("autopilot", call -> statusAfter(() -> autopilot = call.need("on", Boolean::valueOf)), "on"),
                post("plan/apply", this::apply, "id", "preview", "startAtMs"),
                post(
                        "schedule/add",
                        call -> schedules = List.of(new ScheduleView(
                                call.query().get("at"), call.query().get("zone"), 0)),
                        "at",
                        "zone"),
                post("schedule/remove", _ -> schedules = List.of(), "at", "zone"),
                post("plan/pause", _ -> become(Plan.State.PAUSED), "id"),
                post("plan/resume", _ -> become(Plan.State.RUNNING), "id"),
                post("plan/cancel", _ -> become(Plan.State.CANCELLED), "id"));
    }

    private StatusView statusAfter(Runnable change) {
        change.run();
        return status();
    }

    private StatusView status() {
        Random random = new Random(1);
        return new StatusView(
                usersText,
                "coordinator-0",
                1,
                running,
                131 * workers,
                running ? 0 : 131,
                17,
                IntStream.range(0, workers)
                        .mapToObj(n -> worker(n, n % 97 == 3 ? 0.95 : 0.2 + 0.4 * random.nextDouble()))
                        .toList(),
                0,
                12,
                1,
                autopilot,
                new ControlView(
                        workers + 2,
                        hasFaults ? Map.of("worker-197", 1.2) : Map.of(),
                        List.of(new ControlView.PinView("worker-0", 0, BinSet.range(0, 8)))),
                List.of(new StatusView.ExchangeView(1, usersText, NOW_MS - 5_000)),
                List.of(new BridgeView(usersText, NOW_MS - 5_000, 3, 60_000)),
                new StatusView.UpgradesView(List.of(), 0, 0),
                new RejectedView(
                        1,
                        List.of(new RejectedView.Input(usersText, usersText, NOW_MS, usersText, List.of(usersText)))),
                List.of(new CountsView(
                        0, usersText, Map.of("unreadable_value", 600L, "no_key", 28L), Map.of(usersText, 5L))),
                stuck,
                new StatusView.StoreView(0, 0, 0, 0, null),
                hasProblem ? List.of("worker-2, lane 0: " + usersText) : List.of(),
                List.of(),
                savepoints,
                null,
                resizedMs);
    }

    private WorkerView worker(int number, double busy) {
        String name = "worker-" + number;
        boolean alive = number % 400 != 2 || !hasFaults;
        return new WorkerView(
                name,
                alive,
                131,
                6L << 30,
                5_000 * busy,
                4,
                0,
                busy,
                4_000,
                12_000,
                lagMs,
                lagUnknown,
                name.equals(drained),
                false,
                number == 1 && hasFaults ? "its disk is slow" : null,
                64 << 20,
                new Account(Map.of(Account.Activity.STATE, 700_000L), Map.of(), Map.of(), 0, 0, null, null, null),
                alive ? null : new StatusView.EvictionView(0, "its link closed"),
                List.of());
    }

    private TopView top() {
        return new TopView(
                List.of(
                        new TopView.StageLoad(
                                0,
                                usersText,
                                eventsPerSecond,
                                2.5,
                                lagMs,
                                List.of(new TopView.Wait(StageWait.PROCESSOR, 0.4, "worker-3", null))),
                        new TopView.StageLoad(1, usersText, 40, 0.1, 5_000, List.of())),
                List.of(new TopView.OperatorLoad(0, usersText, 1.25)),
                List.of(new TopView.HotKey(0, usersText, false, 77, "worker-3", 4e5, 0.2, 0.5)),
                List.of(new TopView.HotBin(0, 77, "worker-3", 4.1e5, 1 << 20)),
                List.of(new TopView.SinkLatency(usersText, 2e6, 5, 250)));
    }

    /// Two runs of moves and one takeover in ten minutes.
    private List<LatencySample> latency() {
        Random random = new Random(2);
        return IntStream.range(600 - historySeconds, 600)
                .mapToObj(second -> new LatencySample(
                        NOW_MS - (599 - second) * 1000L,
                        eventsPerSecond,
                        4_000 + random.nextInt(500),
                        11_000 + random.nextInt(2_000),
                        second == 300 ? 2_000_000 : 25_000 + random.nextInt(9_000),
                        3,
                        second % 300 >= 200 && second % 300 < 260 ? 8 : 0,
                        second == 300 ? 1 : 0))
                .toList();
    }

    private KeyView key(Request call) {
        return new KeyView(
                call.need("stage", Integer::valueOf),
                3,
                77,
                "worker-1",
                9,
                Map.of(usersText, TextNode.valueOf(call.query().get("key"))),
                NOW_MS);
    }

    private PlanView preview(Request call) {
        previewedWorker = call.query().getOrDefault("worker", "");
        return plan(7);
    }

    private PlanView apply(Request call) {
        drained = call.query().containsKey("preview") ? previewedWorker : drained;
        return become(Plan.State.RUNNING);
    }

    private PlanView become(Plan.State state) {
        planState = state;
        return plan(7);
    }

    private PlanView plan(long id) {
        Plan.State state = id == 7 ? planState : otherState;
        Plan.LoadChange change =
                new Plan.LoadChange("worker-3", new Plan.Load(300, 3L << 30, 0.95), new Plan.Load(0, 0, 0));
        return new PlanView(
                id,
                "p1-4",
                drained.isEmpty() ? Plan.Kind.REBALANCE : Plan.Kind.DRAIN,
                drained,
                id == 7 ? null : usersText,
                state,
                createdMs,
                startAtMs,
                0,
                STEPS,
                3L << 30,
                2L << 30,
                1L << 30,
                42_000,
                state == Plan.State.FINISHED ? 0 : STEPS - 100,
                100,
                rolledBack,
                List.of(change),
                List.of("worker-2 (130% busy) could not keep up"),
                IntStream.range(0, STEPS).mapToObj(this::step).toList());
    }

    /// The first hundred are done, and only the last is under way.
    private MoveView step(int index) {
        boolean done = index < 100;
        boolean started = index == STEPS - 1;
        return new MoveView(
                7,
                index,
                0,
                0,
                BinSet.of(index),
                "worker-3",
                "worker-" + index % 2,
                10 << 20,
                done ? Step.State.COMPLETED : Step.State.PENDING,
                null,
                done ? NOW_MS : null,
                false,
                done || started ? NOW_MS : null,
                null,
                "waits for " + (started ? "a copy of " + usersText : "its turn"),
                true);
    }

    private Route get(String path, Function<Request, Object> answer, String... arguments) {
        return new Route("GET", "/api/" + path, Route.Access.LEADER, Set.of(arguments), call -> {
            if (!answers) {
                throw new Unavailable("An election is under way.");
            }
            Reply reply = Reply.json(answer.apply(call));
            String name = call.query().getOrDefault("key", path);
            CompletableFuture<Void> gate = gates.get(name);
            if (gate != null) {
                held.add(name);
                gate.join();
            }
            return reply;
        });
    }

    private Route post(String path, Function<Request, Object> answer, String... arguments) {
        return new Route("POST", "/api/" + path, Route.Access.LEADER, Set.of(arguments), call -> {
            if (refuses) {
                throw new IllegalArgumentException("No worker could take " + usersText);
            }
            commands.add(path + " " + call.query());
            return Reply.json(answer.apply(call));
        });
    }
}
