package dev.tidewater.core.worker;

import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.bin.AgendaBudget;
import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.MapCells;
import dev.tidewater.core.bin.Output;
import dev.tidewater.core.input.EventBlock;
import dev.tidewater.core.input.LaneInput;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.Prefetcher;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.core.worker.context.WorkerSettings;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.context.WriterTime;
import dev.tidewater.core.worker.cursor.Cursor;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.output.HeldOutput;
import dev.tidewater.core.worker.output.Outlet;
import dev.tidewater.core.worker.output.OutputBudget;
import dev.tidewater.core.worker.schedule.Scheduler;
import dev.tidewater.core.worker.schedule.TimeAccount;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// A cursor on a job's only source lane, driven by hand. Its bins keep no cells, and the log takes everything at once.
public final class LaneRig {
    private static final LaneId LANE = new LaneId(0, 0);

    final WriterContext context;
    final Outlet outlet;
    public final Cursor cursor;
    /// That of the first cursor.
    public final LaneInput input;

    final MemoryLog log;
    /// What every clock says. The lane's records are old unless a test brings this near their times.
    public long nowMs = 1_000_000;

    private final Layout layout;
    private final Rewinds rewinds;
    private final List<MemoryLog.Stored> events;

    public LaneRig(Job job, int bins) {
        this(job, bins, 1 << 30);
    }

    public LaneRig(Job job, int bins, long agendaBytes) {
        this(job, bins, agendaBytes, Rewinds.NONE);
    }

    public LaneRig(Job job, int bins, long agendaBytes, Rewinds rewinds) {
        this(job, new JobSpec(1, bins, 1, 1, "secret", Map.of()), agendaBytes, rewinds);
    }

    LaneRig(Job job, JobSpec spec, long agendaBytes, Rewinds rewinds) {
        this.rewinds = rewinds;
        layout = new Layout(Flow.graphOf(job, Map.of()), spec);
        Clock clock = stub(Clock.class, _ -> nowMs);
        MemoryLog.Topics topics = new MemoryLog.Topics();
        events = topics.of(layout.stage(0).partition(0));
        log = new MemoryLog(topics, 1, clock);
        context = new WriterContext(
                new Writer(1, "worker", 0),
                layout,
                _ -> null,
                WorkerSettings.DEFAULT,
                log,
                stub(StateBackend.class, method -> method.equals("isFull") ? false : Prefetcher.NONE),
                clock,
                new Signer(layout.spec()),
                new HeldOutput.Budget(0),
                new Scheduler(
                        clock,
                        log::stalledMs,
                        WorkerSettings.DEFAULT.sliceItems(),
                        WorkerSettings.DEFAULT.backlogItems()),
                new TimeAccount(clock),
                new AgendaBudget(agendaBytes),
                new OutputBudget(Long.MAX_VALUE),
                new WriterTime(new Writer(1, "worker", 0), clock, log),
                new EventBlock());
        outlet = new Outlet(log, layout, LANE, _ -> false);
        input = newInput();
        cursor = newCursor(input);
    }

    /// Another one, at the lane's start.
    public Cursor newCursor() {
        return newCursor(newInput());
    }

    private Cursor newCursor(LaneInput itsInput) {
        Checkpoint start = new Checkpoint(CheckpointId.ORIGIN, 0, 0, List.of(), List.of());
        return new Cursor(context, LANE, itsInput, (_, _) -> {}, start);
    }

    public void append(long timeMs, byte[] key) {
        append(timeMs, key, new byte[0]);
    }

    public void append(long timeMs, byte @Nullable [] key, byte[] value) {
        events.add(new MemoryLog.Stored(events.size(), timeMs, Slice.of(key), Slice.of(value), Map.of()));
    }

    /// Adds a bin whose output goes to `observer`, and then to its holding.
    public Holding hold(int number, BooleanSupplier isCold, Consumer<Output> observer) {
        MapCells cells = new MapCells();
        cells.isCold = () -> isCold.getAsBoolean();
        return hold(number, cells, observer);
    }

    Holding hold(int number, BinState cells, Consumer<Output> observer) {
        Holding holding = new Holding(number, outlet, context.held());
        Bin bin = new Bin(cells, layout.stage(0), context.agendas(), observer.andThen(holding));
        holding.install(new Holding.Copy(bin, cursor, CheckpointId.ORIGIN));
        cursor.add(holding);
        return holding;
    }

    /// A warm cursor with one bin, for which output waits.
    Cursor replayFrom(long offset, long timeMs, int bin, BooleanSupplier isCold, Consumer<Output> observer) {
        Checkpoint start = new Checkpoint(CheckpointId.ORIGIN, offset, timeMs, List.of(), List.of());
        Cursor replay = new Cursor(context, LANE, newInput(), (_, _) -> {}, start);
        Holding holding = hold(bin, isCold, observer);
        cursor.remove(holding);
        replay.add(holding);
        replay.checkWarmth();
        replay.makePrompt();
        return replay;
    }

    LaneInput newInput() {
        LaneInput input = new LaneInput(layout, LANE, context.signer());
        input.setRewinds(rewinds);
        return input;
    }

    /// Answers every call by the name of its method.
    private static <T> T stub(Class<T> type, Function<String, @Nullable Object> answer) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> answer.apply(method.getName())));
    }
}
