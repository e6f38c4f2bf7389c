package dev.tidewater.sim.workload;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Headers;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.Received;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.internal.graph.Graph;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Reads whole records from a source and a keyless bridge, and writes them in every way. Each header and timestamp is
/// stirred into its key's state, so a wrong one shows from then on.
public final class RecordsJob implements Job {
    static final String BRIDGED = "keyless";
    private static final String NAME = "records";
    private static final Codec<Long> LONGS = Codecs.longs();

    private static final class Stirring implements KeyedFunction<String, Received<Long>, Received<Long>> {
        private static final ValueState<Received<Long>> LAST = new ValueState<>("last", Received.codec(LONGS));

        @Override
        public List<State> states() {
            return List.of(LAST);
        }

        @Override
        public void onEvent(Received<Long> record, Context<String, Received<Long>> context) {
            long before = requireNonNullElse(context.get(LAST), record).hashCode();
            Received<Long> next = record.with(((31 * before + record.hashCode()) * 0x9e3779b97f4a7c15L) >>> 20);
            context.put(LAST, next);
            context.emit(next);
            if (next.value() % 7 == 0) {
                context.setTimer((context.timeMs() / 100 + 1) * 100, 0);
            }
        }

        @Override
        public void onTimer(long tag, Context<String, Received<Long>> context) {
            context.emit(requireNonNullElse(context.get(LAST), Received.of(0L, 0, Headers.NONE)));
        }
    }

    /// Those that a producer gives a value. Other jobs' records have none.
    public static Map<String, byte @Nullable []> headersOf(Graph job, byte[] value) {
        Map<String, byte @Nullable []> headers = new LinkedHashMap<>();
        int count = job.name().equals(NAME) ? Arrays.hashCode(value) & 3 : 0;
        for (int index = count; index > 0; index--) {
            headers.put("h" + index, index == 3 ? null : Arrays.copyOfRange(value, 4 * index, value.length));
        }
        return headers;
    }

    @Override
    public String name() {
        return NAME;
    }

    @Override
    public void define(Flow flow, Params params) {
        var text = Codecs.strings();
        var own = flow.source("records.in", text, LONGS).records().process("own", new Stirring());
        own.fromEvents().sink("records.events", Received::value, LONGS).headers(RecordsJob::kept);
        own.fromTimers()
                .sink("records.timers", Received::value, LONGS)
                .headers(Received::headers)
                .tombstoneIf(record -> record.value() % 2 == 0)
                .compacted();
        var time = BridgeTime.ownTimestamps(Duration.ofMillis(300), BridgeTime.Late.COUNT_ON_ARRIVAL);
        flow.keylessBridge(BRIDGED, LONGS, time)
                .records()
                .keyBy("keyed", record -> "g" + (record.value() & 7), text, Received.codec(LONGS))
                .process("keyed", new Stirring())
                .sink("records.latest", Received::value, LONGS)
                .key(record -> "n" + record.value() % 5, text)
                .headers(record -> kept(record).with("more", record.value().toString()))
                .tombstoneIf(record -> record.value() % 3 == 0)
                .compacted();
    }

    private static Headers kept(Received<Long> record) {
        return record.isWhole() ? record.headers() : Headers.NONE;
    }
}
