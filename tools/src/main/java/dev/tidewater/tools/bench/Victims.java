package dev.tidewater.tools.bench;

import dev.tidewater.core.coordinator.view.StatusView.WorkerView;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.kafka.replicas.ReplicaMap;
import dev.tidewater.tools.load.Output;
import dev.tidewater.tools.verify.Ledgers;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Chooses the workers and brokers that a [Disturbance] strikes.
final class Victims {
    private Victims() {}

    static String withMostState(List<WorkerView> workers) {
        return workers.stream()
                .max(Comparator.comparingLong(WorkerView::stateBytes))
                .orElseThrow()
                .name();
    }

    /// A broker that holds the job's input, and leads none of it.
    static int mereFollower(Brokers brokers) {
        ReplicaMap input = brokers.replicas(List.of(Output.Route.FLEET.input()));
        return input.holders().stream()
                .filter(broker -> input.ledBy(broker).isEmpty())
                .findFirst()
                .orElseThrow(() ->
                        new IllegalArgumentException("This case needs fewer lanes than it has brokers for them."));
    }

    /// Workers are dealt to racks in turn.
    static Stream<String> inRack(Case spec, int rack) {
        return IntStream.range(0, spec.workers)
                .filter(number -> number % spec.racks == rack)
                .mapToObj(number -> "worker-" + number);
    }

    /// The worker that stands by for the most of an owner's first-stage bins.
    static String chiefStandby(Ledgers ledgers, String owner) {
        List<History> lanes = IntStream.range(0, ledgers.layout().stage(0).lanes())
                .mapToObj(lane -> ledgers.history(new LaneId(0, lane)))
                .toList();
        Map<Long, String> workers = new HashMap<>();
        lanes.forEach(lane -> lane.tenures().forEach(span -> workers.put(span.writer(), span.worker())));
        Map<String, Integer> bins = new HashMap<>();
        for (History lane : lanes) {
            lane.tenures().stream()
                    .filter(span -> span.ending() == null && span.worker().equals(owner))
                    .flatMap(
                            span -> lane
                                    .ledger()
                                    .status(span.bin()
                                            % ledgers.layout().stage(0).binsPerLane())
                                    .pins()
                                    .keySet()
                                    .stream())
                    .map(writer -> workers.getOrDefault(writer, owner))
                    .filter(worker -> !worker.equals(owner))
                    .forEach(worker -> bins.merge(worker, 1, Integer::sum));
        }
        if (bins.isEmpty()) {
            throw new IllegalStateException("This case needs standbys, and " + owner + " has none.");
        }
        return Collections.max(bins.entrySet(), Map.Entry.comparingByValue()).getKey();
    }
}
