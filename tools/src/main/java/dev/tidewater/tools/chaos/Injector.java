package dev.tidewater.tools.chaos;

import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.tools.Throttle;
import dev.tidewater.tools.Unchecked;
import dev.tidewater.tools.chaos.Proxy.Cut;
import dev.tidewater.tools.chaos.Wiring.Way;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;

/// Carries out one incident, and repairs it: on return its nodes run, and the ways that it cut are whole.
final class Injector {
    private static final List<String> STORE = List.of(Wiring.STORE);
    private static final Duration STANDBY_WAIT = Duration.ofSeconds(20);
    private static final Duration STANDBY_POLL = Duration.ofMillis(200);
    /// Eight days pass every default retention.
    private static final List<Duration> CLOCK_STEPS =
            List.of(Duration.ofDays(8), Duration.ofHours(2), Duration.ofDays(-8));

    private static final List<Double> SLOW_SHARES = List.of(0.1, 0.025);
    private static final Duration DISK_DELAY = Duration.ofMillis(100);
    private static final double LOST_SHARE = 0.1;
    private static final Duration REFILL = Duration.ofMillis(50);

    private final Rig rig;
    private final Consumer<String> overload;
    private final LocalCluster local;
    private final Nodes nodes;
    private final Incident incident;
    private final String node;
    private final Random random;
    private Fault landed;

    Injector(Rig rig, Consumer<String> overload, Incident incident) {
        this.overload = overload;
        this.rig = rig;
        this.incident = incident;
        local = rig.local();
        nodes = rig.nodes();
        node = incident.target();
        random = new Random(incident.seed());
        landed = incident.fault();
    }

    /// Returns what the fault turned out to be. One that missed its moment or found nothing to damage is a plain kill.
    Fault run() {
        List<String> self = List.of(node);
        List<Way> allWays = Stream.of(nodes.brokers(), nodes.coordinators(), STORE)
                .flatMap(peers -> Wiring.between(self, peers).stream())
                .toList();
        Runnable fault = switch (incident.fault()) {
            case KILL_WORKER, KILL_BROKER -> () -> crash(node);
            case PAUSE_WORKER, PAUSE_BROKER -> () -> pause(node);
            case KILL_COORDINATOR -> () -> crash(coordinator());
            case PAUSE_COORDINATOR -> () -> pause(coordinator());
            case SLOW_WORKER, SLOW_BROKER -> () -> slowDown(node);
            case HOT_WORKER -> () -> overload.accept(node);
            case SLOW_WORKER_DISK, SLOW_BROKER_DISK -> () -> slowDisk(node);
            case WORKER_LOSES_PACKETS -> () -> losePackets(allWays);
            case TERMINATE_WORKER -> this::terminate;
            case ISOLATE_WORKER -> () -> cut(allWays, Cut.BOTH);
            case WORKER_FROM_COORDINATORS -> () -> cut(Wiring.between(self, nodes.coordinators()), Cut.BOTH);
            case WORKER_FROM_KAFKA -> () -> cut(Wiring.between(self, nodes.brokers()), Cut.BOTH);
            case WORKER_FROM_ONE_BROKER -> () -> cut(Wiring.between(self, List.of(any(nodes.brokers()))), Cut.BOTH);
            case WORKER_FROM_STORE -> () -> cut(Wiring.between(self, STORE), Cut.BOTH);
            case WORKER_ONE_WAY ->
                () -> cut(
                        any(List.of(
                                allWays,
                                Wiring.between(self, nodes.brokers()),
                                Wiring.between(self, nodes.coordinators()))),
                        any(List.of(Cut.REQUESTS, Cut.ANSWERS)));
            case RESET_CONNECTIONS -> () -> repeat(() -> rig.wiring().reset(allWays), Duration.ofMillis(300));
            case COORDINATOR_FROM_KAFKA -> () -> cut(Wiring.between(List.of(coordinator()), nodes.brokers()), anyCut());
            case COORDINATOR_FROM_WORKERS ->
                () -> cut(Wiring.between(nodes.workers(), List.of(coordinator())), anyCut());
            case STORE_AWAY -> () -> cut(Wiring.between(nodes.engine(), STORE), Cut.BOTH);
            case KILL_SOURCE_MID_COPY -> () -> midMove(true, false);
            case KILL_TARGET_MID_COPY -> () -> midMove(false, false);
            case KILL_SOURCE_MID_HANDOFF -> () -> midMove(true, true);
            case KILL_TARGET_MID_HANDOFF -> () -> midMove(false, true);
            case TAKEOVER_CHAIN -> this::chain;
            case KILL_OWNER_OF_STANDBYS -> this::promote;
            case KILL_OWNER_AND_STANDBY -> this::killPair;
            case EMPTY_DISK ->
                () -> crashAnd(() -> {
                    rig.disks().empty(node);
                    return true;
                });
            case OLD_DISK -> () -> crashAnd(() -> rig.disks().age(node));
            case CORRUPT_DISK -> () -> crashAnd(() -> rig.disks().corrupt(node, random) > 0);
            case CORRUPT_CHECKPOINT -> () -> crashAnd(() -> StoreRot.strike(rig, node, random));
            case STORE_LOSES_FILES -> () -> harmStore(StoreHarm::lose);
            case STORE_SPOILS_FILES -> () -> harmStore(StoreHarm::spoil);
            case STORE_PUT_BACK -> () -> harmStore(harm -> harm.putBack(incident.hold()));
            case FULL_DISK -> this::fillDisk;
            case BROKER_EMPTY_DISK -> () -> brokerDisk(disks -> disks.whileOthersRun(false));
            case BROKER_OLD_DISK -> () -> brokerDisk(disks -> disks.whileOthersRun(true));
            case BROKER_DISK_IN_BLACKOUT -> () -> brokerDisk(BrokerDisks::inBlackout);
            case BROKER_DISK_BESIDE_STALE -> () -> brokerDisk(BrokerDisks::besideStaleBroker);
            case STEP_WORKER_CLOCK, STEP_BROKER_CLOCK -> () -> stepClock(node);
            case STEP_COORDINATOR_CLOCK -> () -> stepClock(coordinator());
            case KILL_EVERYTHING -> this::blackout;
            case REGISTRY_AWAY -> () -> ((SchemasSubject) rig.subject()).takeRegistryAway(incident.hold());
            case RETRY_REJECTS -> () -> ((SchemasSubject) rig.subject()).retryRejects(incident.hold(), rig.cluster());
            case ERASE_KEYS -> () -> OperatorsSubject.eraseKeys(rig.cluster(), random, incident.hold());
            case UNKNOWN_SCHEMA ->
                () -> ((SchemasSubject) rig.subject())
                        .sendGarbage(
                                incident.number(),
                                incident.hold(),
                                rig.cluster().operator());
        };
        fault.run();
        return landed;
    }

    private void crash(String victim) {
        local.kill(victim);
        Waits.sleep(incident.hold().dividedBy(2));
        local.start(victim);
    }

    private void crashAnd(Attempt damage) {
        local.kill(node);
        attempt(damage);
        crash(node);
    }

    private void brokerDisk(Predicate<BrokerDisks> strike) {
        if (!strike.test(new BrokerDisks(rig, incident, random))) {
            landed = Fault.KILL_BROKER;
            crash(node);
        }
    }

    private interface StoreDamage {
        void inflict(StoreHarm harm) throws IOException;
    }

    /// Half of the time a worker dies right after, so that a takeover meets the damage and the copies are on its disk.
    private void harmStore(StoreDamage damage) {
        attempt(() -> {
            try (CheckpointStore store = rig.cluster().openStore()) {
                damage.inflict(new StoreHarm(rig, store, random));
                return true;
            }
        });
        if (landed == Fault.KILL_WORKER || random.nextBoolean()) {
            crash(node);
        }
        try (CheckpointStore store = Unchecked.get(rig.cluster()::openStore)) {
            new StoreHarm(rig, store, random).awaitWhole();
        }
    }

    private void midMove(boolean atSource, boolean inHandoff) {
        attempt(() -> new MidMove(rig, node, random).strike(atSource, inHandoff));
        crash(node);
    }

    /// Something that may miss, or be prevented by another fault.
    private interface Attempt {
        boolean lands() throws IOException;
    }

    private void attempt(Attempt attempt) {
        try {
            landed = attempt.lands() ? landed : Fault.KILL_WORKER;
        } catch (IOException | UserError | KafkaException | IllegalStateException prevented) {
            // A broker that wakes as a former leader even denies offsets that its successor has handed out.
            landed = Fault.KILL_WORKER;
        }
    }

    private void pause(String victim) {
        local.pause(victim);
        Waits.sleep(incident.hold());
        local.resume(victim);
    }

    private void slowDown(String victim) {
        try (var _ = Throttle.of(local, victim, any(SLOW_SHARES))) {
            Waits.sleep(incident.hold());
        }
    }

    private void slowDisk(String victim) {
        rig.agents().slowDisk(victim, DISK_DELAY);
        Waits.sleep(incident.hold());
        rig.agents().slowDisk(victim, Duration.ZERO);
    }

    private void losePackets(List<Way> ways) {
        rig.wiring().lose(ways, LOST_SHARE);
        Waits.sleep(incident.hold());
        rig.wiring().lose(ways, 0);
    }

    private void stepClock(String victim) {
        rig.agents().stepClock(victim, any(CLOCK_STEPS), incident.hold());
    }

    private void terminate() {
        local.stop(node);
        local.start(node);
    }

    /// Half of the cuts end with what they held arriving late, and half with it lost.
    private void cut(List<Way> ways, Cut cut) {
        rig.wiring().cut(ways, cut);
        Waits.sleep(incident.hold());
        if (random.nextBoolean()) {
            rig.wiring().reset(ways);
        }
        rig.wiring().heal(ways, cut);
    }

    /// Each worker fails at about the time when it takes over from the one before.
    private void chain() {
        for (String worker : incident.nodes()) {
            if (random.nextBoolean()) {
                local.kill(worker);
            } else {
                local.pause(worker);
            }
            Waits.sleep(Duration.ofMillis(random.nextInt(1_400, 1_900)));
        }
        incident.nodes().forEach(local::resume);
        restart(incident.nodes());
    }

    /// Other faults follow each other so closely that their takeovers seldom find a warm standby.
    private void promote() {
        attempt(() -> Waits.until(STANDBY_WAIT, STANDBY_POLL, this::hasWarmStandbys));
        crash(node);
    }

    /// Whether the victim owns more bins than lack a standby, so that some of its own must have one.
    private boolean hasWarmStandbys() {
        StatusView status = rig.cluster().operator().status();
        return status.workers().stream()
                .anyMatch(worker -> worker.name().equals(node) && worker.bins() > status.binsWithoutStandby());
    }

    /// An owner's standbys are spread over three others, so among four workers any two share some bins' only copies.
    private void killPair() {
        List<String> pair = incident.nodes().stream().limit(2).toList();
        pair.parallelStream().forEach(local::kill);
        Waits.sleep(incident.hold().dividedBy(2));
        restart(pair);
    }

    private void fillDisk() {
        repeat(() -> rig.disks().fill(node), REFILL);
        rig.disks().free(node);
    }

    private void blackout() {
        nodes.all().parallelStream().forEach(local::kill);
        restart(nodes.all());
    }

    private void restart(List<String> some) {
        some.forEach(local::startInBackground);
        some.forEach(local::start);
    }

    private void repeat(Runnable action, Duration interval) {
        Waits.until(incident.hold(), interval, () -> {
            action.run();
            return false;
        });
    }

    /// The leader, if one answers.
    private String coordinator() {
        try {
            return rig.cluster().operator().status().leader();
        } catch (UserError none) {
            return node;
        }
    }

    private Cut anyCut() {
        return any(List.of(Cut.BOTH, Cut.REQUESTS, Cut.ANSWERS));
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
