package dev.tidewater.tools.bench;

import dev.tidewater.core.log.Partition;
import dev.tidewater.kafka.replicas.Placement;
import dev.tidewater.kafka.replicas.Site;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.tools.load.Latencies;
import dev.tidewater.tools.load.Latencies.Phase;
import dev.tidewater.tools.load.Load;
import dev.tidewater.tools.load.Output;
import dev.tidewater.tools.load.TrafficOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import picocli.CommandLine;

/// Runs W1's job and load, and moves the sink of the vehicles' windows to each of three places in turn. Two trios hold
/// the lanes, one the exchanges, and a fourth nothing else. All turns of a round have the same weather.
///
/// The arguments are a new folder, the number of rounds for each speed of link, and any of `bench`'s options of size.
public final class WindowsSinks {
    private static final int BASE_PORT = 7000;
    private static final int FIRST_BROKER_PORT = BASE_PORT + 50;
    private static final int BROKERS = 12;
    private static final int BROKERS_OF_THE_JOB = 9;
    private static final String LOOPBACK = "100gbit";
    /// Each broker's link, in each direction. Trios among 400 workers took their closings at about this rate.
    private static final String CAPPED = "500mbit";
    /// It begins with a window, and so has two closings.
    private static final int TURN_SECONDS = 15;

    private enum Place {
        EXCHANGES,
        LANE,
        OWN
    }

    public static void main(String[] args) throws Exception {
        Path dir = Files.createDirectories(Path.of(args[0]).toAbsolutePath());
        int rounds = Integer.parseInt(args[1]);
        String[] options = List.of(args).subList(2, args.length).toArray(String[]::new);
        Case spec = CommandLine.populateCommand(new Variation(), options).applyTo(Cases.named("W1"));
        try (Brokers brokers = new Brokers(dir, BROKERS, FIRST_BROKER_PORT, Map.of());
                MemoryLimit none = new MemoryLimit(false)) {
            Rig rig = new Rig(brokers, dir, BASE_PORT, new TrafficOptions(), TURN_SECONDS, Map.of(), none);
            try (Tidewater engine = new Tidewater(rig, spec)) {
                var layout = LocalCluster.attached(dir.resolve("cluster"), _ -> {}).cluster().layout();
                Map<Partition, List<Integer>> usual = Placement.of(
                        layout,
                        IntStream.range(0, BROKERS_OF_THE_JOB).mapToObj(id -> new Site(id, "")).toList());
                brokers.place(usual);
                Load load = rig.load(spec, Output.Route.FLEET);
                load.prefillAndWait();
                Path log = dir.resolve("latency.hlog");
                List<Phase> turns = new ArrayList<>();
                try (Load.Run run = load.start(spec.rate, engine.prepare(), log)) {
                    run.continueFor(Duration.ofSeconds(25));
                    for (int round = 0; round < 2 * rounds; round++) {
                        String link = round % 2 == 0 ? LOOPBACK : CAPPED;
                        for (Place place : rotated(List.of(Place.values()), round / 2)) {
                            brokers.place(orders(place, usual, spec.lanes));
                            long from = Math.ceilDiv(Instant.now().getEpochSecond() + 1, 10) * 10;
                            turns.add(new Phase(link + " " + place + " " + round, from, from + TURN_SECONDS));
                            limitLinks(link);
                            var machines = List.of(engine.exposedWorkers(), brokers.machines());
                            try (var _ = new Weather(round, Instant.ofEpochSecond(from), 2, machines)) {
                                run.continueFor(Duration.between(Instant.now(), Instant.ofEpochSecond(from + TURN_SECONDS)));
                            }
                            limitLinks(LOOPBACK);
                        }
                    }
                    System.err.println(run.finish());
                }
                print(Latencies.read(List.of(log)), turns);
                System.out.println(engine.incidents() + " verified=" + engine.verify().passed());
            }
        }
        System.exit(0);
    }

    private static Map<Partition, List<Integer>> orders(Place place, Map<Partition, List<Integer>> usual, int lanes) {
        Map<Partition, List<Integer>> orders = new HashMap<>();
        for (int lane = 0; lane < lanes; lane++) {
            orders.put(
                    new Partition(Output.VEHICLE_WINDOWS.topic(), lane),
                    switch (place) {
                        case EXCHANGES -> rotated(usual.get(new Partition(Output.ALERTS.topic(), 0)), lane);
                        case LANE -> usual.get(new Partition(Output.SCORES.topic(), lane));
                        case OWN -> rotated(IntStream.range(BROKERS_OF_THE_JOB, BROKERS).boxed().toList(), lane);
                    });
        }
        return orders;
    }

    private static <T> List<T> rotated(List<T> items, int distance) {
        List<T> copy = new ArrayList<>(items);
        Collections.rotate(copy, distance);
        return copy;
    }

    /// Limits what is sent from each broker's port, and what is sent to it.
    private static void limitLinks(String rate) throws Exception {
        StringBuilder commands = new StringBuilder();
        if (rate.equals(LOOPBACK)) {
            commands.append("qdisc replace dev lo root noqueue\n");
        } else {
            commands.append("qdisc replace dev lo root handle 1: htb\n");
            for (int id = 0; id < 2 * BROKERS; id++) {
                commands.append("class add dev lo parent 1: classid 1:%d htb rate %s burst 128k cburst 128k quantum 65536\n"
                        .formatted(id + 1, rate));
                commands.append("filter add dev lo parent 1: protocol ip u32 match ip %s %d 0xffff flowid 1:%d\n"
                        .formatted(id < BROKERS ? "sport" : "dport", FIRST_BROKER_PORT + id % BROKERS, id + 1));
            }
        }
        Process tc = new ProcessBuilder("tc", "-batch", "-").redirectError(ProcessBuilder.Redirect.INHERIT).start();
        try (var input = tc.outputWriter()) {
            input.append(commands);
        }
        if (tc.waitFor() != 0) {
            throw new IllegalStateException("tc refused");
        }
    }

    private static void print(Latencies latencies, List<Phase> turns) {
        System.out.println("link place round, and p50/p99 in ms of scores, alerts, vehicles' and fleets' windows");
        for (Phase turn : turns) {
            StringBuilder row = new StringBuilder(turn.name());
            for (Output output : List.of(Output.SCORES, Output.ALERTS, Output.VEHICLE_WINDOWS, Output.FLEET_WINDOWS)) {
                var summary = latencies.summary(output.name(), turn);
                row.append(" %.0f/%.0f".formatted(summary.p50Ms(), summary.p99Ms()));
            }
            System.out.println(row);
        }
        System.out.println(latencies.summary(Output.VEHICLE_WINDOWS.name(), turns.getFirst()).count() / 2 + " windows a closing");
    }
}
