package dev.tidewater.sim.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.log.Stored.Payload;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/// Numbered inputs, and a job whose outputs can be judged one by one. After a loss there is no reference run.
///
/// ```
/// in ────── count ─┬─► counted
///                  └── by last digit ── note ─► regrouped
/// outside ─ count ───► bridged
/// ```
/// Each output is its input's number, a space, and how many inputs its key has had in the first stage. In
/// every stage, a key's state is the list of its inputs' numbers, which [#askForState] brings out.
public final class Counting implements Workload {
    private static final String BRIDGED = "outside";
    private static final int KEYS = 12;

    /// Begins a question for a key's state, and its answer. Both end with a digit, which leads to a later stage's key.
    public static final String QUESTION = "? ";

    public static final List<String> INPUT_TOPICS = List.of("in", BRIDGED);

    /// An input, with the sinks in which it has an output.
    ///
    /// @param isCopied whether it reaches its home lane as a copy
    public record Input(int number, String key, long atNs, boolean isCopied, List<String> sinks) {}

    private static final class CountingJob implements Job {
        @Override
        public String name() {
            return "counting";
        }

        @Override
        public void define(Flow flow, Params params) {
            KeyedStream<String, String> counted =
                    flow.source("in", Codecs.strings(), Codecs.strings()).process("count", new Count());
            counted.sink("counted", Codecs.strings());
            counted.keyBy("digits", text -> text.substring(text.length() - 1), Codecs.strings(), Codecs.strings())
                    .process("note", new Count())
                    .sink("regrouped", Codecs.strings());
            flow.bridge(BRIDGED, Codecs.strings(), Codecs.strings())
                    .process("count-bridged", new Count())
                    .sink("bridged", Codecs.strings());
        }
    }

    private static final class Count implements KeyedFunction<String, String, String> {
        private static final ValueState<String> NUMBERS = new ValueState<>("numbers", Codecs.strings());

        @Override
        public List<State> states() {
            return List.of(NUMBERS);
        }

        @Override
        public void onEvent(String text, Context<String, String> context) {
            String before = Objects.requireNonNullElse(context.get(NUMBERS), "");
            if (text.startsWith(QUESTION)) {
                context.emit(QUESTION + before + text.charAt(text.length() - 1));
                return;
            }
            String number = text.split(" ", 2)[0];
            context.put(NUMBERS, before + number + " ");
            long count = before.chars().filter(each -> each == ' ').count() + 1;
            context.emit(text.equals(number) ? number + " " + count : text);
        }
    }

    private final Layout layout;
    private final int bridgedPartitions;
    private final List<Input> inputs = new ArrayList<>();
    private boolean hasEnded;
    private int partitions;

    public Counting(Dice dice, int fewestLanes) {
        this(dice, fewestLanes, 0);
    }

    /// @param seed says whether it has [Strands]
    public Counting(Dice dice, int fewestLanes, long seed) {
        int lanes = dice.between(fewestLanes, 3);
        partitions = lanes;
        bridgedPartitions = dice.between(1, 2);
        layout = new Layout(
                Flow.graphOf(new CountingJob(), Map.of()),
                Strands.of(
                        new JobSpec(
                                lanes,
                                lanes * dice.oneOf(1, 4),
                                1,
                                3,
                                "secret",
                                Map.of(BRIDGED, Collections.nCopies(bridgedPartitions, 0L)),
                                dice.oneOf(Formats.FIRST, Formats.NEWEST, Formats.SECOND, Formats.NEWEST)),
                        seed));
    }

    @Override
    public Layout layout() {
        return layout;
    }

    /// In the order of their numbers, lost or not.
    public List<Input> inputs() {
        return Collections.unmodifiableList(inputs);
    }

    @Override
    public void feed(World world, long durationNs) {
        Dice dice = world.dice().split();
        long endNs = world.scheduler().nowNs() + durationNs;
        Stage bridge = layout.stages().getLast();
        List<SimPartition> bridged = new ArrayList<>();
        for (int i = 0; i < bridgedPartitions; i++) {
            bridged.add(world.brokers().partition(bridge.partition(i)));
        }
        world.scheduler().every(40 * Scheduler.MS, () -> {
            if (hasEnded || world.scheduler().nowNs() >= endNs) {
                return;
            }
            Stage source = layout.stage(0);
            byte[] key = ("k" + dice.below(KEYS)).getBytes(UTF_8);
            int home = source.laneOf(KeyHash.of(key, 0, key.length));
            int lane = dice.chance(0.3) ? dice.below(partitions) : home;
            produce(
                    world,
                    world.brokers().partition(source.partition(lane)),
                    key,
                    lane != home,
                    List.of("counted", "regrouped"));
            produce(world, dice.pick(bridged), ("b" + dice.below(KEYS)).getBytes(UTF_8), true, List.of("bridged"));
        });
    }

    private void produce(World world, SimPartition partition, byte[] key, boolean isCopied, List<String> sinks) {
        Input input = new Input(
                inputs.size(), new String(key, UTF_8), world.scheduler().nowNs(), isCopied, sinks);
        inputs.add(input);
        partition.produce(new Payload(key, Integer.toString(input.number()).getBytes(UTF_8), Map.of()));
    }

    /// Has the producers use so many partitions of the source from now on.
    public void spreadOver(int count) {
        partitions = count;
    }

    public void end() {
        hasEnded = true;
    }

    /// Has every key of every stage write its state to its sink, where [#stateIn] finds it.
    public void askForState(World world) {
        for (int i = 0; i < KEYS; i++) {
            byte[] question = (QUESTION + i % 10).getBytes(UTF_8);
            world.brokers()
                    .partition(layout.stage(0).partition(0))
                    .produce(new Payload(("k" + i).getBytes(UTF_8), question, Map.of()));
            world.brokers()
                    .partition(layout.stages().getLast().partition(0))
                    .produce(new Payload(("b" + i).getBytes(UTF_8), question, Map.of()));
        }
    }

    /// For each key that has answered, the inputs that it has had, in order.
    public Map<String, List<Input>> stateIn(List<SimPartition> sink) {
        Map<String, List<Input>> state = new TreeMap<>();
        sink.stream().flatMap(partition -> partition.records().stream()).forEach(record -> {
            String text = new String(requireNonNull(record.payload().value()), UTF_8);
            if (text.startsWith(QUESTION)) {
                List<String> words = List.of(text.split(" ", -1));
                state.put(
                        new String(requireNonNull(record.payload().key()), UTF_8),
                        words.subList(1, words.size() - 1).stream()
                                .map(number -> inputs.get(Integer.parseInt(number)))
                                .toList());
            }
        });
        return state;
    }

    /// The input that a producer's record or an output is of.
    public Input inputOf(Payload payload) {
        return inputs.get(Integer.parseInt(words(payload).getFirst()));
    }

    public static long countOf(Payload output) {
        return Long.parseLong(words(output).getLast());
    }

    private static List<String> words(Payload payload) {
        return List.of(new String(requireNonNull(payload.value()), UTF_8).split(" ", 2));
    }

    /// The inputs whose producers' records no loss has taken.
    public Set<Input> survivors(Brokers brokers) {
        return INPUT_TOPICS.stream()
                .flatMap(topic -> brokers.partitions(topic).stream())
                .flatMap(partition -> partition.records().stream())
                .map(Stored::payload)
                .filter(payload -> payload.headers().isEmpty())
                .map(this::inputOf)
                .collect(Collectors.toSet());
    }

    @Override
    public String toString() {
        return "counting job, " + layout.spec();
    }
}
