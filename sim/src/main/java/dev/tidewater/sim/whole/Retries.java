package dev.tidewater.sim.whole;

import static dev.tidewater.sim.world.Scheduler.MS;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.State;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.view.SavepointsView;
import dev.tidewater.core.input.RejectSorter;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.logbook.Loss;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.log.RecordView;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/// An operator who keeps giving `rejects retry`. The production [RejectSorter] chooses and places the records, and they
/// arrive at once, so it is the job that is tested and not the command's own recovery.
///
/// *Fragile* values are rejected in every other millisecond or so, and touch no state, since the reference cannot know
/// the time that a bridge's lane gives them.
final class Retries {
    static final long FIRST_FRAGILE = 1L << 50;
    static final List<String> SINKS = List.of("mended-orders", "mended-parcels");

    private record Sent(SimPartition lane, Stored record) {}

    private final Deployment job;
    private final Set<Stored> taken = Collections.newSetFromMap(new IdentityHashMap<>());
    private final List<Sent> sent = new ArrayList<>();
    private boolean hasEnded;

    Retries(Deployment job) {
        this.job = job;
        job.world().scheduler().every(730 * MS, () -> {
            if (job.view(this::isSteady).orElse(false)) {
                send();
            }
        });
    }

    static boolean isFragile(long value) {
        return value >= FIRST_FRAGILE;
    }

    /// Gives the fragile values a sink, and returns the others.
    static KeyedStream<String, Long> divert(KeyedStream<String, Long> input, String topic, Codec<Long> codec) {
        input.filter(Retries::isFragile).process("mend-" + topic, new Mending()).sink("mended-" + topic, codec);
        return input.filter(value -> !isFragile(value));
    }

    private record Mending() implements KeyedFunction<String, Long, Long> {
        @Override
        public List<State> states() {
            return List.of();
        }

        @Override
        public void onEvent(Long value, Context<String, Long> context) {
            if (WholeJob.stir(value, context.timeMs()) % 2 == 0) {
                throw new IllegalStateException("not yet");
            }
            context.emit(value);
        }
    }

    /// When the command does not refuse.
    private boolean isSteady(Coordinator leader) {
        SavepointsView savepoints = leader.savepoints().view();
        return !hasEnded
                && savepoints.stoppedMs() == 0
                && savepoints.runs().stream()
                        .noneMatch(run -> run.stops() && !run.state().isOver())
                && !Set.of(ResizeRun.State.FOLLOWING, ResizeRun.State.DECIDED)
                        .contains(leader.resizes().view().state())
                && leader.losses().stream().map(Loss::acceptedMs).allMatch(ms -> ms != null);
    }

    private void send() {
        Layout layout = job.cluster().recorded();
        Resizing resizing = layout.spec().resizing();
        long lossMs = job.view(Coordinator::losses).orElseThrow().stream()
                .mapToLong(loss -> loss.acceptedMs() == null ? 0 : loss.acceptedMs())
                .max()
                .orElse(0);
        RejectSorter sorter = new RejectSorter(
                layout,
                resizing == null ? layout.spec().incarnation() : resizing.firstIncarnation(),
                lossMs,
                job.view(Coordinator::status).orElseThrow().formerLanes());
        for (SimPartition rejects : job.world().brokers().partitions(WholeJob.REJECTS)) {
            for (Stored reject : rejects.records()) {
                if (isFragile(Item.of(0, reject.payload()).value()) && !taken.contains(reject)) {
                    offer(reject, sorter);
                }
            }
        }
    }

    private void offer(Stored reject, RejectSorter sorter) {
        LogRecord record = new RecordView().show(reject);
        OutputPosition position = StandingOutputIsRight.positionOf(reject);
        if (sorter.obstacleTo(record, position, "") == null) {
            SimPartition lane = job.world().brokers().partition(sorter.laneOf(record, position));
            lane.produce(new Stored.Payload(
                    reject.payload().key(),
                    reject.payload().value(),
                    Map.of("tidewater.retry", "sim".getBytes(UTF_8))));
            taken.add(reject);
            sent.add(new Sent(lane, lane.records().getLast()));
            job.world()
                    .scheduler()
                    .note(() -> "%s is sent again to %s at %d"
                            .formatted(Item.of(reject.timestampMs(), reject.payload()), lane, lane.end() - 1));
        }
    }

    void end() {
        hasEnded = true;
    }

    int count() {
        return sent.size();
    }

    /// Each time that a fragile value was sent, and not lost by Kafka, it has to be mended or rejected once. An
    /// order keeps its time in any replay, so it is mended at most once in all.
    ///
    /// @param standing gives the output that stands in a sink
    @SuppressWarnings("ReferenceEquality")
    Optional<String> difference(Producers producers, Function<String, List<Item>> standing) {
        Map<Long, Integer> owed = new TreeMap<>();
        Stream<Item> again = sent.stream()
                .filter(each -> !producers.writeTo(each.lane.name().topic()))
                .filter(each -> each.lane.records().stream().anyMatch(record -> record == each.record))
                .map(each -> Item.of(0, each.record.payload()));
        Stream.concat(
                        Stream.of(WholeJob.ORDERS, WholeJob.PARCELS)
                                .flatMap(topic -> producers.survivors(topic).stream()),
                        again)
                .forEach(item -> owed.merge(item.value(), 1, Integer::sum));
        Stream.concat(SINKS.stream(), Stream.of(WholeJob.REJECTS))
                .flatMap(sink -> standing.apply(sink).stream())
                .forEach(item -> owed.merge(item.value(), -1, Integer::sum));
        Set<Long> mended = new HashSet<>();
        Optional<Item> twice = standing.apply(SINKS.getFirst()).stream()
                .filter(item -> !mended.add(item.value()))
                .findFirst();
        if (twice.isPresent()) {
            return Optional.of("the fragile order %s has counted twice".formatted(twice.get()));
        }
        return owed.entrySet().stream()
                .filter(each -> isFragile(each.getKey()) && each.getValue() != 0)
                .findFirst()
                .map(each -> "the fragile value %d has %+d results too few".formatted(each.getKey(), each.getValue()));
    }
}
