package dev.tidewater.core.coordinator;

import dev.tidewater.core.base.Clock;
import dev.tidewater.api.Flow;
import dev.tidewater.core.coordinator.frontier.*;
import dev.tidewater.core.coordinator.runtime.CoordinatorSettings;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.message.*;
import dev.tidewater.core.model.*;
import dev.tidewater.core.worker.Worker;
import dev.tidewater.core.worker.context.WorkerSettings;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.state.StateHost;
import dev.tidewater.state.io.SystemClock;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.tools.load.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.*;
import org.HdrHistogram.Recorder;

/// M3 in one process with no brokers: two writers with real state, a leader and a paced load. It checks no output.
public final class ManyBins {
    private static final com.sun.management.ThreadMXBean THREADS = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final Layout LAYOUT = new Layout(
            Flow.graphOf(new FleetJob(), Map.of("window", "10s", "partitioning", "java")),
            new JobSpec(4, Integer.getInteger("bins", 100_000), 1, Integer.getInteger("bins", 100_000) / 16, "secret", Map.of()));
    private static final Queue<byte[]> TO_LEADER = new ConcurrentLinkedQueue<>(), TO_AGGREGATOR = new ConcurrentLinkedQueue<>();
    private static final Queue<Runnable> CALLS = new ConcurrentLinkedQueue<>();
    private static final Map<Long, Queue<CoordinatorMessage>> TO_WRITERS = new ConcurrentHashMap<>();
    /// Prints when each long cycle began and ended, to pick a profile's samples by, and the new writer's cursors.
    private static final boolean TRACES = Boolean.getBoolean("trace");
    private static final List<Loop> LOOPS = new ArrayList<>();
    private static final Map<String, Recorder> LATENCIES = new TreeMap<>();

    /// A thread's duty cycle, with its processor time and its longest cycle.
    private static final class Loop {
        final Thread thread;
        final AtomicLong longestNs = new AtomicLong();
        long cpuNs, bytes;

        Loop(String name, long id, Function<SharedLog, BooleanSupplier> setUp) {
            thread = Thread.ofPlatform().name(name).daemon().start(() -> {
                SharedLog log = new SharedLog(id);
                for (BooleanSupplier cycle = setUp.apply(log); ; ) {
                    long fromNs = THREADS.getCurrentThreadCpuTime(), fromMs = System.currentTimeMillis();
                    boolean worked = cycle.getAsBoolean();
                    long tookNs = THREADS.getCurrentThreadCpuTime() - fromNs;
                    longestNs.accumulateAndGet(tookNs, Math::max);
                    if (TRACES && tookNs > 8_000_000) System.out.println("long " + name + " " + fromMs + " " + System.currentTimeMillis());
                    log.poll(!worked);
                }
            });
        }

        String take() {
            long nowNs = THREADS.getThreadCpuTime(thread.threadId()), nowBytes = THREADS.getThreadAllocatedBytes(thread.threadId());
            String text = " | %s %3d/%-3d %3dMB".formatted(thread.getName(), (nowNs - cpuNs) / 1_000_000, longestNs.getAndSet(0) / 1_000_000, (nowBytes - bytes) >> 20);
            cpuNs = nowNs;
            bytes = nowBytes;
            return text;
        }
    }

    public static void main(String[] args) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
            failure.printStackTrace();
            System.exit(1);
        });
        Path dir = Path.of(args[0]);
        for (int i = 0; i < Integer.getInteger("drills", 0); i++) dev.tidewater.node.worker.DrillGround.run(dir.resolve("drill"));
        for (String sink : List.of(FleetJob.SCORES, FleetJob.VEHICLE_WINDOWS)) {
            Recorder recorder = LATENCIES.computeIfAbsent(sink, _ -> new Recorder(2));
            SharedLog.SINKS.put(sink, timeMs -> recorder.recordValue(Math.max(0, System.currentTimeMillis() - timeMs)));
        }
        ExchangeBoard board = new ExchangeBoard();
        Clock clock = new SystemClock();
        CompletableFuture<Coordinator> started = new CompletableFuture<>();
        LOOPS.add(new Loop("leader", 10, log -> {
            Coordinator leader = new Coordinator("c", LAYOUT, CoordinatorSettings.DEFAULT.withExpectedWorkers(1).withStandbys(Integer.getInteger("standbys", 1)), log,
                    (writer, message) -> TO_WRITERS.get(writer).add(message), board, new MemoryLogbook(), clock, ForkJoinPool.commonPool()::execute);
            started.complete(leader);
            return () -> {
                for (byte[] json; (json = TO_LEADER.poll()) != null; ) leader.onMessage(Json.read(json, WorkerMessage.class));
                for (Runnable call; (call = CALLS.poll()) != null; ) call.run();
                return leader.doWork();
            };
        }));
        LOOPS.add(new Loop("frontiers", 11, log -> {
            Aggregator aggregator = new Aggregator(LAYOUT, board, log, clock);
            return () -> {
                for (byte[] json; (json = TO_AGGREGATOR.poll()) != null; ) aggregator.onReport((WorkerMessage.Frontiers) Json.read(json, WorkerMessage.class));
                return aggregator.doWork();
            };
        }));
        Supplier<StatusView> status = () -> CompletableFuture.supplyAsync(started.join()::status, CALLS::add).join();
        startWriter(0, dir);
        runUntil("start", () -> started.join().isLeader() && status.get().running(), () -> 0);
        if (!Boolean.getBoolean("late")) startWriter(1, dir);
        runFor("start", 5, () -> 0);
        startLoad();
        runFor("fill", 20, () -> 0);
        if (Boolean.getBoolean("late")) startWriter(1, dir);
        runFor("copy", 10, () -> status.get().binsWithoutStandby());
        runFor("steady", Integer.getInteger("steady", 10), () -> status.get().binsWithoutStandby());
        CALLS.add(() -> started.join().drain("w0"));
        runUntil("drain", () -> status.get().workers().getFirst().bins() == 0, () -> status.get().workers().getFirst().bins());
        runFor("after", 12, () -> 0);
        System.exit(0);
    }

    private static void runFor(String phase, int seconds, IntSupplier binsLeft) throws InterruptedException {
        int[] left = {seconds};
        runUntil(phase, () -> --left[0] == 0, binsLeft);
    }

    private static void runUntil(String phase, BooleanSupplier isOver, IntSupplier binsLeft) throws InterruptedException {
        do {
            Thread.sleep(1000 - System.currentTimeMillis() % 1000);
            StringBuilder line = new StringBuilder("%3d %-6s %6d p99".formatted(ManagementFactory.getRuntimeMXBean().getUptime() / 1000, phase, binsLeft.getAsInt()));
            LATENCIES.values().stream().map(Recorder::getIntervalHistogram).forEach(ms -> line.append(" %4d/%-4d".formatted(ms.getValueAtPercentile(99), ms.getMaxValue())));
            LOOPS.forEach(loop -> line.append(loop.take()));
            System.out.println(line);
        } while (!isOver.getAsBoolean());
    }

    private static void startWriter(long id, Path dir) throws Exception {
        CheckpointStore store = CheckpointStore.open(Files.createDirectories(dir.resolve("store")).toString());
        StateHost host = StateHost.open("job", dir.resolve("cache-" + id), store, 1766L << 20, Long.MAX_VALUE);
        Queue<CoordinatorMessage> inbox = TO_WRITERS.computeIfAbsent(id + 1, _ -> new ConcurrentLinkedQueue<>());
        Link link = new Link() {
            public void sendToAll(WorkerMessage message) { sendToLeader(message); }
            public void sendToLeader(WorkerMessage message) { (message instanceof WorkerMessage.Frontiers ? TO_AGGREGATOR : TO_LEADER).add(Json.write(message)); }
            public CoordinatorMessage poll() { return inbox.poll(); }
        };
        WorkerSettings settings = new WorkerSettings(200, 5_000, Long.getLong("held", 128 << 20), 158 << 20, 379 << 20, 1_000, 512);
        LOOPS.add(new Loop("w" + id, id + 1, log -> {
            Worker worker = new Worker(new Writer(id + 1, "w" + id, 0), Site.UNKNOWN, true, LAYOUT, _ -> null, settings, log, host.backend(id + 1, () -> {}), link, new SystemClock());
            worker.setCoreToSpare(true);
            long[] shown = {0};
            return () -> {
                if (TRACES && id == 1 && shown[0] < (shown[0] = System.currentTimeMillis() / 5000)) showCursors(worker);
                return worker.doWork();
            };
        }));
    }

    /// Each cursor's bins and the seconds that it is behind, with s for standbys and c for those that are not warm.
    private static void showCursors(Worker worker) {
        try {
            var field = Worker.class.getDeclaredField("lanes");
            field.setAccessible(true);
            StringBuilder line = new StringBuilder("cursors");
            for (Object lane : (List<?>) field.get(worker)) {
                line.append(" |");
                for (var cursor : ((dev.tidewater.core.worker.lane.LaneWorker) lane).cursors.all()) {
                    line.append(" " + cursor.members().size() + (cursor.isStandby() ? "s" : "") + (cursor.isWarm() ? "" : "c") + ":" + Math.min(999, cursor.behindMs() / 1000));
                }
            }
            System.out.println(line);
        } catch (ReflectiveOperationException e) {
            throw new AssertionError(e);
        }
    }

    /// Each vehicle's first event comes first, as in a prefill.
    private static void startLoad() throws Exception {
        var prefill = LaneTraffic.class.getDeclaredMethod("sendPrefill", long.class, long.class, LaneTraffic.Records.class);
        var prefills = LaneTraffic.class.getDeclaredMethod("prefillEvents");
        prefill.setAccessible(true);
        prefills.setAccessible(true);
        List<LaneTraffic> lanes = LaneTraffic.of(new Traffic(1, Integer.getInteger("vehicles", 1_000_000), 1000, 1, Set.of()), 4, List.of(0, 1, 2, 3));
        long gapNs = 4_000_000_000L / Integer.getInteger("rate", 50_000), startNs = System.nanoTime();
        long[] sent = {0};
        new Loop("load", 12, log -> () -> {
            LaneTraffic.Records to = (lane, key, value) -> log.appender(LAYOUT.stage(0).partition(lane)).append(key, value);
            for (long due = (System.nanoTime() - startNs) / gapNs, nowUs = System.currentTimeMillis() * 1000; sent[0] < due; sent[0]++) {
                for (LaneTraffic lane : lanes) {
                    try {
                        if (sent[0] < (long) prefills.invoke(lane)) prefill.invoke(lane, sent[0], nowUs, to);
                        else lane.sendNext(nowUs, to);
                    } catch (ReflectiveOperationException e) {
                        throw new AssertionError(e);
                    }
                }
            }
            return false;
        });
    }
}
