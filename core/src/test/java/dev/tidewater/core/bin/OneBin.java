package dev.tidewater.core.bin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Headers;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.core.input.InputRecord;
import dev.tidewater.core.input.Intake;
import dev.tidewater.core.input.LaneInput;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.internal.graph.GraphChange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The only bin of one stage of a job with text for keys and values, driven by hand.
public final class OneBin {
    public record Event(long offset, long timestampMs, Slice key, Slice value) implements LogRecord {
        @Override
        public Headers headers() {
            return Headers.NONE;
        }

        public static Event of(long timeMs, String key, String value) {
            return new Event(0, timeMs, Slice.of(key.getBytes(UTF_8)), Slice.of(value.getBytes(UTF_8)));
        }

        @Override
        public @Nullable Slice header(byte[] name) {
            return null;
        }
    }

    private record TextJob(String name, Consumer<KeyedStream<String, String>> operators) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            operators.accept(flow.source("in", Codecs.strings(), Codecs.strings()));
        }
    }

    final MapCells cells = new MapCells();
    final BinRunner runner;
    private final LaneInput input;
    private final Stage stage;
    private Layout layout;
    private AgendaBudget budget;
    Bin bin;

    /// For each channel, its records as `TIME KEY=VALUE`.
    final List<List<String>> outputs;

    OneBin(int stage, int agendaBytes, Consumer<KeyedStream<String, String>> operators) {
        layout = layoutOf(operators);
        outputs = Stream.<List<String>>generate(ArrayList::new)
                .limit(layout.stage(stage).channels().size())
                .toList();
        input = new LaneInput(layout, new LaneId(stage, 0), new Signer(layout.spec()));
        runner = input.runner;
        this.stage = layout.stage(stage);
        budget = new AgendaBudget(agendaBytes);
        bin = newBin();
    }

    private Bin newBin() {
        return newBin(cells);
    }

    Bin newBin(MapCells itsCells, Consumer<Output> receiver) {
        return new Bin(itsCells, stage, budget, receiver);
    }

    Bin newBin(MapCells itsCells) {
        return newBin(
                itsCells,
                output -> outputs.get(output.channel)
                        .add(output.timeMs + " " + text(output.key) + "=" + text(output.value)));
    }

    /// Replaces the bin by one that has a capture's extra, and the cells as they are.
    void restore(byte[] extra, int agendaBytes) {
        budget = new AgendaBudget(agendaBytes);
        bin = newBin();
        bin.restore(ByteBuffer.wrap(extra));
    }

    /// Takes all the heap that rows could borrow, until it is restored.
    void keepWindowsInCells() {
        for (long bytes = Integer.MAX_VALUE; bytes > 0; ) {
            bytes = budget.lend(bytes) ? bytes : bytes / 2;
        }
    }

    long heapBytes() {
        return budget.usedBytes();
    }

    public static Layout layoutOf(Consumer<KeyedStream<String, String>> operators) {
        return new Layout(
                Flow.graphOf(new TextJob("job", operators), Map.of()), new JobSpec(1, 1, 1, 1, "secret", Map.of()));
    }

    void upgrade(int number, long fromMs, Consumer<KeyedStream<String, String>> operators, String... dropped) {
        JobVersion version = new JobVersion(number, "id", fromMs);
        layout = layout.of(
                version, new GraphChange(layout.graph(), layoutOf(operators).graph(), Set.of(dropped)).next());
        runner.addVersion(version, layout, layout.graph());
    }

    /// Applies all that is due by the event's time, and then the event.
    void applyInTurn(Event event) {
        workOff(event.timestampMs());
        while (!apply(event)) {
            Thread.onSpinWait();
        }
    }

    InputRecord classify(Event event) {
        return input.classify(event, input.newRecord());
    }

    /// Returns false if a cell is cold.
    boolean apply(Event event) {
        return input.intake.apply(bin, classify(event), event.timestampMs()) != Intake.Outcome.COLD;
    }

    boolean applyOrKeep(Event event, long laneMs) {
        return input.intake.applyOrKeep(bin, classify(event), laneMs, event.timestampMs());
    }

    Passing applyAhead(Event event) {
        return input.intake.applyAhead(bin, classify(event), event.timestampMs());
    }

    /// Has the event pass what is due if it can, and now and then works a little of that off. Returns whether it
    /// passed.
    boolean applyHastily(Event event, Random random) {
        boolean hasPassed = bin.nextDueMs() <= event.timestampMs() && applyAhead(event) == Passing.APPLIED;
        if (!hasPassed) {
            applyInTurn(event);
        }
        if (bin.nextDueMs() <= event.timestampMs() && random.nextInt(3) == 0) {
            runner.applyDue(bin, 0, bin.nextDueMs(), 1 + random.nextInt(4), () -> true);
        }
        return hasPassed;
    }

    void workOff(long throughMs) {
        while (bin.nextDueMs() <= throughMs) {
            runner.applyDue(bin, 0, bin.nextDueMs(), 100, () -> true);
        }
    }

    private static String text(Slice bytes) {
        return new String(bytes.toArray(), UTF_8);
    }
}
