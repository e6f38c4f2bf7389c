package dev.tidewater.core.worker;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.Prefetcher;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.core.wire.Signer;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// The simulation seldom takes a checkpoint in the middle of a detour and then restores it, so that is checked here.
class DetourTest {
    private static final int RECORDS = 200;
    private static final LaneId LANE = new LaneId(0, 0);

    private final List<Long> applied = new ArrayList<>();
    private boolean isCold = true;

    @Test
    void aCursorIsSettledOnlyWhereItsBinsHaveAppliedExactlyTheRecordsBeforeIt() {
        Cursor cursor = cursorWhoseFirstBinIsCold();
        for (int i = 0; i < RECORDS && !applied.contains(RECORDS - 1L); i++) {
            cursor.advance(Long.MAX_VALUE, 1);
        }
        assertThat(applied).as("the other bins pass the cold one").anyMatch(offset -> offset > cursor.position());
        isCold = false;
        while (cursor.position() < RECORDS) {
            assertThat(cursor.advance(Long.MAX_VALUE, 1)).isTrue();
            if (cursor.isSettled()) {
                assertThat(applied.stream().sorted())
                        .containsExactlyElementsOf(
                                LongStream.range(0, cursor.position()).boxed().toList());
            }
        }
        assertThat(cursor.isSettled()).isTrue();
    }

    private Cursor cursorWhoseFirstBinIsCold() {
        Layout layout = new Layout(Flow.graphOf(new Reading(), Map.of()), new JobSpec(1, 4, 1, 1, "secret", Map.of()));
        LogReader reader = new Lane();
        Log log = stub(Log.class, method -> method.equals("read") ? reader : stub(Appender.class, _ -> null));
        Host host = new Host(
                new Writer(1, "worker", 0),
                layout,
                _ -> null,
                WorkerSettings.DEFAULT,
                log,
                stub(StateBackend.class, _ -> Prefetcher.NONE),
                stub(Clock.class, _ -> 1_000_000L),
                new Signer(layout.spec()),
                new HeldOutput.Budget(0));
        BinRunner runner = new BinRunner(layout, LANE, host.signer());
        Checkpoint start = new Checkpoint(CheckpointId.ORIGIN, 0, 0, List.of(), List.of());
        Cursor cursor = new Cursor(host, LANE, runner, (_, _) -> {}, start);
        for (int number = 0; number < 4; number++) {
            boolean first = number == 0;
            BinState cells = stub(BinState.class, _ -> first && isCold ? BinState.Lookup.COLD : BinState.Lookup.ABSENT);
            Bin bin = new Bin(cells, layout.stage(0), 1 << 20, output -> applied.add(output.offset));
            Holding holding = new Holding(number, new Outlet(log, layout, LANE, _ -> false), host.held());
            holding.copy = new Holding.Copy(bin, cursor, CheckpointId.ORIGIN);
            cursor.add(holding);
        }
        return cursor;
    }

    /// Answers every call by the name of its method.
    private static <T> T stub(Class<T> type, Function<String, @Nullable Object> answer) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> answer.apply(method.getName())));
    }

    private static final class Reading implements Job, KeyedFunction<byte[], byte[], Long> {
        private static final ValueState<Long> STORED = new ValueState<>("stored", Codecs.longs());

        @Override
        public String name() {
            return "reading";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.bytes(), Codecs.bytes())
                    .process("read", this)
                    .sink("out", Codecs.longs());
        }

        @Override
        public List<State> states() {
            return List.of(STORED);
        }

        @Override
        public void onEvent(byte[] value, Context<byte[], Long> context) {
            context.emit(requireNonNullElse(context.get(STORED), 0L));
        }
    }

    private record Event(long offset, long timestampMs, Slice key, Slice value) implements LogRecord {
        static Event at(int offset) {
            return new Event(offset, 1 + offset / 10, Slice.of(new byte[] {(byte) offset}), Slice.of(new byte[0]));
        }

        @Override
        public @Nullable Slice header(byte[] name) {
            return null;
        }
    }

    private static final class Lane implements LogReader {
        private int next;

        @Override
        public @Nullable LogRecord peek() {
            return atEnd() ? null : Event.at(next);
        }

        @Override
        public void advance() {
            next++;
        }

        @Override
        public long position() {
            return next;
        }

        @Override
        public boolean atEnd() {
            return next == RECORDS;
        }

        @Override
        public void preview(int limit, Consumer<LogRecord> visitor) {
            IntStream.range(next, RECORDS).limit(limit).mapToObj(Event::at).forEach(visitor);
        }

        @Override
        public void close() {}
    }
}
