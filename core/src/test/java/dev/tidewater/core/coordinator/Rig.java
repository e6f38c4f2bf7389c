package dev.tidewater.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.frontier.Aggregator;
import dev.tidewater.core.coordinator.frontier.ExchangeBoard;
import dev.tidewater.core.coordinator.runtime.CoordinatorSettings;
import dev.tidewater.core.coordinator.runtime.Outbox;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.message.CoordinatorMessage.Directions;
import dev.tidewater.core.message.CoordinatorMessage.Throttled;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.message.WorkerMessage.Heartbeat;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Writer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/// Coordinators and stub writers over one log in memory, in simulated time.
public final class Rig {
    /// Only the leader writes to it, so the coordinators can share one.
    final ExchangeBoard board = new ExchangeBoard();

    private static final long STEP_MS = 10;
    private static final long HEARTBEAT_MS = 200;

    public final Fixtures.HandClock clock = new Fixtures.HandClock();
    public final MemoryLog.Topics topics = new MemoryLog.Topics();
    final MemoryLogbook logbook = new MemoryLogbook();
    public final Layout layout;
    public final Map<Coordinator, MemoryLog> coordinators = new LinkedHashMap<>();
    public final SortedMap<Long, StubWriter> writers = new TreeMap<>();
    final Set<Coordinator> paused = new HashSet<>();
    final Set<Coordinator> deaf = new HashSet<>();
    /// Whether the planner's thread makes no progress.
    public boolean plannerHangs;

    Aggregator aggregator;
    boolean aggregatorHangs;

    private final Deque<Runnable> planning = new ArrayDeque<>();
    private final CoordinatorSettings settings;
    private long producers;

    public Rig(Layout layout, CoordinatorSettings settings) {
        this.layout = layout;
        this.settings = settings;
        this.aggregator = new Aggregator(layout, board, new MemoryLog(topics, 999, clock), clock);
    }

    /// Two coordinators, and workers `w0`, `w1`, ... of one thread that share 4 lanes, 240 bins and a later stage.
    public static Rig running(int workers, int standbys) {
        Rig rig = new Rig(
                Fixtures.layout(4, 240, 1),
                CoordinatorSettings.DEFAULT.withExpectedWorkers(workers).withStandbys(standbys));
        rig.startCoordinator("c0");
        rig.startCoordinator("c1");
        IntStream.range(0, workers).forEach(worker -> rig.startWriter("w" + worker));
        rig.run(2_000);
        return rig;
    }

    public Coordinator startCoordinator(String name) {
        MemoryLog log = new MemoryLog(topics, ++producers, clock);
        Outbox outbox = (id, message) -> {
            StubWriter writer = writers.get(id);
            if (message instanceof Directions next
                    && (writer.directions == null || next.term() >= writer.directions.term())) {
                writer.directions = next;
            } else if (message instanceof Throttled(long throttledMs)) {
                writer.leaderThrottledMs = throttledMs;
            }
        };
        Coordinator coordinator =
                new Coordinator(name, layout, settings, log, outbox, board, logbook, clock, planning::add);
        coordinators.put(coordinator, log);
        return coordinator;
    }

    public StubWriter startWriter(String worker) {
        long id = ++producers;
        writers.put(id, new StubWriter(new Writer(id, worker, 0), layout, new MemoryLog(topics, id, clock), clock));
        return writers.get(id);
    }

    /// The worker's latest.
    public StubWriter writer(String worker) {
        return writers.reversed().values().stream()
                .filter(stub -> stub.writer.worker().equals(worker))
                .findFirst()
                .orElseThrow();
    }

    /// Stops a worker, and has the coordinators see its link close.
    void kill(String worker) {
        writer(worker).running = false;
        coordinators
                .keySet()
                .forEach(each -> each.onMessage(
                        new WorkerMessage.Disconnected(writer(worker).writer.id())));
    }

    public void run(long durationMs) {
        for (long endMs = clock.elapsedMs + durationMs; clock.elapsedMs < endMs; clock.elapsedMs += STEP_MS) {
            List<Coordinator> awake = coordinators.keySet().stream()
                    .filter(each -> !paused.contains(each))
                    .toList();
            for (StubWriter writer : writers.values()) {
                if (writer.running && (clock.elapsedMs + writer.writer.id() * STEP_MS) % HEARTBEAT_MS == 0) {
                    Heartbeat heartbeat = writer.step();
                    if (writer.diskBytes > 0) {
                        awake.forEach(each -> each.onMessage(writer.load()));
                    }
                    awake.stream().filter(each -> !deaf.contains(each)).forEach(each -> each.onMessage(heartbeat));
                }
            }
            for (Coordinator coordinator : awake) {
                for (int cycles = 0; coordinator.doWork(); cycles++) {
                    assertThat(cycles).as("duty cycles without rest").isLessThan(1_000);
                }
            }
            if (!aggregatorHangs) {
                aggregator.doWork();
            }
            while (!plannerHangs && !planning.isEmpty()) {
                planning.remove().run();
            }
        }
    }

    public <T> T await(CompletableFuture<T> command) {
        run(5 * STEP_MS);
        return command.resultNow();
    }

    /// The one with the newest term.
    public Coordinator leader() {
        return coordinators.keySet().stream()
                .filter(each -> each.isLeader() && !paused.contains(each))
                .max(Comparator.comparingLong(each -> each.status().term()))
                .orElseThrow();
    }

    public StatusView.WorkerView worker(String name) {
        return leader().status().workers().stream()
                .filter(worker -> worker.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /// How many each worker owns, by name.
    public List<Integer> bins() {
        return leader().status().workers().stream()
                .map(StatusView.WorkerView::bins)
                .toList();
    }

    public <T extends LedgerRecord> List<T> records(Class<T> type) {
        return layout.lanes().stream()
                .flatMap(lane -> topics.of(layout.ledger(lane)).stream())
                .map(raw -> LedgerCodec.decode(raw, LedgerRecord.class))
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }
}
