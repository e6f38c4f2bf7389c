package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.Partitioning;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.Windowed;
import dev.tidewater.api.Windows;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/// A cluster under a steady load, whose job's calls take simulated time. Every output says when it was due, so its
/// wait can be told in simulated time too.
final class LoadedScene implements AutoCloseable {
    /// Has an output for each event.
    static final String ANSWERS = "answers";
    /// Has what the job's [Extra] gives.
    static final String EXTRAS = "extras";

    static final int CLOSING_SECONDS = 5;

    /// What the job does besides answering.
    enum Extra {
        NOTHING,
        /// The answering function has a timer for each key, and all fall due together.
        TIMERS,
        WINDOWS,
        /// A later stage counts those windows, in windows that close at the same times.
        LATER_WINDOWS,
        LATER_STAGE,
        /// The same behind a function that can have no timers, as the fleet job's alerts are. Standbys hurry to hedge
        /// for such a stage.
        ALERTS
    }

    /// @param eventNs how long an event's call takes
    /// @param dueNs how long a timer's takes, or a window's closing
    record Load(Extra extra, int keys, int perSecond, long eventNs, long dueNs) {}

    private record Output(String sink, long dueMs, long waitMs) {}

    private record Answering(String name, Load load, Partitioning partitioning, LongConsumer spend) implements Job {
        private static final ValueState<Long> LAST = new ValueState<>("last", Codecs.longs());
        private static final long CLOSING_MS = CLOSING_SECONDS * 1_000L;

        @Override
        public void define(Flow flow, Params params) {
            var both = flow.source("in", Codecs.strings(), Codecs.strings(), partitioning)
                    .process("answer", load.extra() == Extra.ALERTS ? new Answer() : new TimedAnswer());
            var answers = both.fromEvents();
            answers.map(String::valueOf).sink(ANSWERS, Codecs.strings());
            var extras = switch (load.extra()) {
                case NOTHING, TIMERS -> both.fromTimers();
                case WINDOWS -> closings(answers);
                case LATER_WINDOWS ->
                    closings(answers)
                            .keyBy("all", _ -> "all", Codecs.strings(), Codecs.longs())
                            .window("total", Windows.tumbling(Duration.ofMillis(CLOSING_MS)), Aggregate.count())
                            .map(Windowed::endMs);
                case LATER_STAGE, ALERTS -> answers.keyBy("again", String::valueOf, Codecs.strings(), Codecs.longs());
            };
            extras.map(String::valueOf).sink(EXTRAS, Codecs.strings());
        }

        private KeyedStream<String, Long> closings(KeyedStream<String, Long> answers) {
            return answers.window("count", Windows.tumbling(Duration.ofMillis(CLOSING_MS)), Aggregate.count())
                    .map(window -> {
                        spend.accept(load.dueNs());
                        return window.endMs();
                    });
        }

        private class Answer implements KeyedFunction<String, String, Long> {
            @Override
            public List<State> states() {
                return List.of(LAST);
            }

            @Override
            public void onEvent(String value, Context<String, Long> context) {
                var _ = context.get(LAST);
                context.put(LAST, context.timeMs());
                if (load.extra() == Extra.TIMERS) {
                    context.setTimer((context.timeMs() / CLOSING_MS + 1) * CLOSING_MS, 0);
                }
                spend.accept(load.eventNs());
                context.emit(context.timeMs());
            }
        }

        private final class TimedAnswer extends Answer {
            @Override
            public void onTimer(long tag, Context<String, Long> context) {
                var _ = context.get(LAST);
                spend.accept(load.dueNs());
                context.emit(context.timeMs());
            }
        }
    }

    final Scheduler scheduler = new Scheduler(null);
    final World world;
    final Cluster cluster;

    private final Load load;
    private final Dice dice = new Dice(2);
    private final List<Output> outputs = new ArrayList<>();
    private int unanswered;

    LoadedScene(Setup setup, int lanes, int bins, Load load) {
        this(setup, lanes, bins, load, Partitioning.JAVA);
    }

    LoadedScene(Setup setup, int lanes, int bins, Load load, Partitioning partitioning) {
        this.load = load;
        Job job = new Answering("job", load, partitioning, scheduler::spend);
        Layout layout = new Layout(Flow.graphOf(job, Map.of()), new JobSpec(lanes, bins, 1, 4, "secret", Map.of()));
        world = World.of(layout, setup, scheduler, new Dice(1));
        cluster = new Cluster(world);
        for (int lane = 0; lane < lanes; lane++) {
            watch(new Partition(ANSWERS, lane));
            watch(new Partition(EXTRAS, lane));
        }
    }

    private void watch(Partition sink) {
        world.brokers().partition(sink).observe(record -> {
            long dueMs =
                    Long.parseLong(new String(requireNonNull(record.payload().value()), UTF_8));
            outputs.add(new Output(sink.topic(), dueMs, nowMs() - dueMs));
            unanswered -= sink.topic().equals(ANSWERS) ? 1 : 0;
        });
    }

    long nowMs() {
        return scheduler.wallMs();
    }

    void feed(int seconds) {
        feed(seconds, load.perSecond());
    }

    void feed(int seconds, int perSecond) {
        for (int i = 0; i < seconds * perSecond; i++) {
            send("k" + dice.below(load.keys()));
            scheduler.runFor(SECOND / perSecond);
        }
    }

    void send(String name) {
        byte[] key = name.getBytes(UTF_8);
        int lane = world.layout().stage(0).laneOf(KeyHash.of(key, 0, key.length));
        world.brokers().partition(new Partition("in", lane)).produce(new Stored.Payload(key, key, Map.of()));
        unanswered++;
    }

    /// Ends the load, and waits for each event's answer.
    void finish() {
        for (int seconds = 0; seconds < CLOSING_SECONDS || unanswered != 0; seconds++) {
            if (seconds > 600) {
                throw new AssertionError(unanswered + " events have no answer");
            }
            scheduler.runFor(SECOND);
        }
    }

    /// A quantile of the waits of the outputs that were due in a span of time.
    long waitMs(String sink, double quantile, long fromMs, long toMs) {
        long[] waits = outputs.stream()
                .filter(output -> output.sink().equals(sink) && output.dueMs() >= fromMs && output.dueMs() < toMs)
                .mapToLong(Output::waitMs)
                .sorted()
                .toArray();
        return waits[(int) Math.ceil(quantile * waits.length) - 1];
    }

    Coordinator leader() {
        return requireNonNull(cluster.leader());
    }

    @Override
    public void close() {
        cluster.nodes().forEach(Node::kill);
    }
}
