package dev.tidewater.core.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.bin.MapCells;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Rejection;
import dev.tidewater.core.ledger.StuckInputs;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.Link;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Site;
import dev.tidewater.core.model.VersionSpan;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.core.worker.context.WorkerSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// A whole worker on a job with one lane and by default one bin in each stage, driven by hand. It reads the source's
/// ledger.
public final class WorkerRig {
    public static final LaneId LANE = new LaneId(0, 0);
    public static final BinSet BIN = BinSet.of(0);
    public static final Writer SELF = new Writer(1, "self", 0);
    public static final Writer OTHER = new Writer(2, "other", 0);

    public final Layout layout;
    public final Time time = new Time();
    public final MemoryLog.Topics topics;
    public final Leader leader = new Leader();
    public final HeapState state = new HeapState();
    public final MemoryLog log;
    public final Worker worker;

    public WorkerRig(Job job) {
        this(job, SELF, new MemoryLog.Topics());
    }

    public WorkerRig(Job job, int format) {
        this(job, SELF, new MemoryLog.Topics(), format);
    }

    public WorkerRig(Job job, Writer writer, MemoryLog.Topics topics) {
        this(job, writer, topics, Formats.NEWEST);
    }

    WorkerRig(Job job, Writer writer, MemoryLog.Topics topics, int format) {
        this(job, writer, topics, format, 1);
    }

    public WorkerRig(Job job, Writer writer, MemoryLog.Topics topics, int format, int bins) {
        this(job, writer, topics, new JobSpec(1, bins, 1, 1, "secret", Map.of(), format));
    }

    WorkerRig(Job job, Writer writer, MemoryLog.Topics topics, JobSpec spec) {
        this.topics = topics;
        log = new MemoryLog(topics, writer.id(), time);
        layout = new Layout(Flow.graphOf(job, Map.of()), spec);
        worker = new Worker(
                writer, Site.UNKNOWN, true, layout, _ -> null, WorkerSettings.DEFAULT, log, state, leader, time);
        record(new LedgerRecord.Term(1));
        leader.messages.add(new CoordinatorMessage.Directions(
                1,
                List.of(LANE),
                false,
                0,
                0,
                0,
                null,
                null,
                null,
                List.of(new VersionSpan(1, 0, Long.MAX_VALUE)),
                null));
    }

    public void record(LedgerRecord record) {
        LedgerCodec.append(log.appender(layout.ledger(LANE)), record);
    }

    public void assign(int generation, Writer writer, long plannedMs) {
        record(new LedgerRecord.Assign(1, BIN, new Tenure(generation, writer, plannedMs), null));
    }

    /// Has it only stand by for the bins that it follows, apart from these.
    public void await(BinSet bins) {
        setRoles(bins, BinSet.EMPTY);
    }

    public void setRoles(BinSet awaited, BinSet covered) {
        List<CoordinatorMessage.Roles> roles = List.of(new CoordinatorMessage.Roles(LANE, awaited, covered));
        leader.messages.add(
                new CoordinatorMessage.Directions(1, List.of(LANE), false, 0, 0, 0, null, null, roles, null, null));
    }

    public void append(long timeMs, int keys) {
        time.wallMs = timeMs;
        for (int key = 0; key < keys; key++) {
            Slice name = Slice.of((timeMs + "/" + key).getBytes(UTF_8));
            log.appender(layout.stage(0).partition(0)).append(name, name);
        }
    }

    public void work() {
        for (int cycle = 0; cycle < 100; cycle++) {
            worker.doWork();
        }
    }

    public void pass(long ms) {
        for (int step = 0; step < 4; step++) {
            time.nowMs += ms / 4;
            work();
        }
    }

    public List<String> problems() {
        return leader.heartbeats.getLast().problems().stream()
                .map(WorkerMessage.Problem::text)
                .toList();
    }

    public List<String> values(String topic) {
        return topics.of(new Partition(topic, 0)).stream()
                .map(record -> new String(record.value().toArray(), UTF_8))
                .toList();
    }

    /// As the whole ledger has them.
    public StuckInputs stuck() {
        LaneLedger ledger = new LaneLedger(layout, LANE);
        topics.of(layout.ledger(LANE)).forEach(record -> ledger.apply(LedgerCodec.decode(record, LedgerRecord.class)));
        return ledger.stuck();
    }

    public List<Rejection> decisions() {
        return topics.of(layout.ledger(LANE)).stream()
                .map(record -> LedgerCodec.decode(record, LedgerRecord.class))
                .filter(LedgerRecord.Rejected.class::isInstance)
                .map(record -> ((LedgerRecord.Rejected) record).rejection())
                .toList();
    }

    public static final class Time implements Clock {
        public long nowMs;
        public long wallMs;
        /// For so much of that time, the thread has not had the processor.
        long offMs;

        @Override
        public long threadNs() {
            return (nowMs - offMs) * 1_000_000;
        }

        @Override
        public long nowNs() {
            return nowMs * 1_000_000;
        }

        @Override
        public long wallMs() {
            return wallMs;
        }
    }

    public static final class Leader implements Link {
        public final Queue<CoordinatorMessage> messages = new ArrayDeque<>();
        public final List<WorkerMessage.Heartbeat> heartbeats = new ArrayList<>();
        final List<WorkerMessage.Reached> headway = new ArrayList<>();
        final List<Long> pausesMs = new ArrayList<>();
        public final List<WorkerMessage.Load> loads = new ArrayList<>();
        final List<WorkerMessage.KeyState> keyStates = new ArrayList<>();
        final List<WorkerMessage.Frontier> frontiers = new ArrayList<>();

        @Override
        public void sendToAll(WorkerMessage message) {
            if (message instanceof WorkerMessage.Heartbeat heartbeat) {
                heartbeats.add(heartbeat);
            }
        }

        @Override
        public void sendToLeader(WorkerMessage message) {
            if (message instanceof WorkerMessage.Frontiers report) {
                frontiers.addAll(report.frontiers());
            } else if (message instanceof WorkerMessage.KeyState state) {
                keyStates.add(state);
            } else if (message instanceof WorkerMessage.Load load) {
                loads.add(load);
            } else if (message instanceof WorkerMessage.Headway report) {
                headway.addAll(report.lanes());
                pausesMs.add(report.pauseMs());
            }
        }

        @Override
        public @Nullable CoordinatorMessage poll() {
            return messages.poll();
        }
    }

    /// It has no store, so its checkpoints never complete.
    public static final class HeapState implements StateBackend {
        @Override
        public List<Snapshot> snapshot(List<Capture> bins) {
            return bins.stream().<Snapshot>map(_ -> () -> {}).toList();
        }

        @Override
        public CompletableFuture<Void> save(LaneId lane, CheckpointId id, List<Snapshot> bins) {
            throw new UnsupportedOperationException("the simulator covers savepoints");
        }

        public Runnable onCycle = () -> {};
        public int checkpoints;
        /// How many empty bins it has handed out.
        public int opened;

        public CheckpointId newest = CheckpointId.ORIGIN;
        public double stretch = 1;
        public long missingBytes;
        public long extraBytes;
        /// Is asked for every bin.
        BooleanSupplier needsRoom = () -> false;

        public List<Capture> captured = List.of();
        /// The latest load, which only a test completes.
        public CompletableFuture<List<Restored>> restoring = new CompletableFuture<>();

        @Override
        public BinState empty(LaneId lane, int bin) {
            opened++;
            return new MapCells() {
                @Override
                public long missingBytes() {
                    return missingBytes;
                }

                @Override
                public long sizeBytes() {
                    return super.sizeBytes() + extraBytes;
                }

                @Override
                public boolean needsRoom() {
                    return needsRoom.getAsBoolean();
                }
            };
        }

        @Override
        public CompletableFuture<List<Restored>> restore(LaneId lane, CheckpointId from, BinSet bins, Urgency urgency) {
            restoring = new CompletableFuture<>();
            return restoring;
        }

        @Override
        public boolean mayLackRoom() {
            return needsRoom.getAsBoolean();
        }

        @Override
        public void hurry(BinState state) {}

        @Override
        public CompletableFuture<Void> checkpoint(LaneId lane, CheckpointId id, List<Capture> bins) {
            checkpoints++;
            newest = id;
            captured = bins;
            return new CompletableFuture<>();
        }

        @Override
        public double checkpointStretch() {
            return stretch;
        }

        @Override
        public void setCopyRate(long bytesPerSecond) {}

        @Override
        public boolean doWork() {
            onCycle.run();
            return false;
        }

        @Override
        public boolean isFull() {
            return false;
        }

        @Override
        public @Nullable String trouble() {
            return null;
        }
    }
}
