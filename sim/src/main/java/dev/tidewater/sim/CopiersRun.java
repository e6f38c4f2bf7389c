package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codecs;
import dev.tidewater.core.adoption.CopyState;
import dev.tidewater.core.log.FenceMemory;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.AdoptedSink;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.cluster.StagedThread;
import dev.tidewater.sim.invariant.CopiesAreExact;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.Cleaner;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Machine;
import dev.tidewater.sim.world.Network;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.sim.world.Violation;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A run of an adopted sink's copiers with no job around them. They are told to copy at random, also several at once,
/// and meet faults far more often than in a whole run. Its rule is [CopiesAreExact].
public final class CopiersRun {
    /// The seeds from this one to [Seeds#FIRST_WITH_TRIOS] are of this kind.
    public static final long FIRST_SEED = 400_000_000;

    /// Longer than a lease, a late packet and a stale leader's lag together.
    private static final FenceMemory SHORT_MEMORY = new FenceMemory(20_000, FenceMemory.KAFKA_DEFAULTS.idleMs());

    private enum Mishap {
        MOVE,
        RIVAL,
        KILL,
        PAUSE,
        HIBERNATION,
        CUT,
        /// A claimant dies before it has fenced a holder that has heard of neither it nor the next.
        CHAIN,
        GROWTH,
        /// Retention or compaction removes records of the adopted topic.
        CLEANING,
        /// A partition goes back.
        LOSS
    }

    private final Dice dice;
    private final Scheduler scheduler;
    private final Network network;
    private final Brokers brokers;
    private final AdoptedSink sink;
    private final CopiesAreExact copies;
    private final List<Mishap> mishaps;
    private final Map<Machine, Set<Partition>> wanted = new LinkedHashMap<>();
    private final List<Machine> machines;
    private long staged;
    private boolean isStaging = true;

    /// Whether a loss or an operator's consent excuses repeats.
    private boolean mayRepeat;

    public CopiersRun(long seed, @Nullable PrintStream trace) {
        dice = new Dice(seed).split();
        scheduler = new Scheduler(trace);
        network = new Network(scheduler, dice.split(), dice.oneOf(200, 2_000, 5_000));
        brokers = new Brokers(scheduler, network, dice.split(), dice.oneOf(3, 10, 500));
        brokers.setMemory(SHORT_MEMORY, Brokers.USUAL_MEMORY);
        sink = new AdoptedSink("out", "job.staged.out", "job.copied.out", dice.between(1, 3));
        IntStream.range(0, sink.partitions()).forEach(index -> brokers.partition(sink.staged(index)));
        IntStream.range(0, sink.partitions())
                .forEach(index -> brokers.partition(sink.copyLog(index))
                        .observe(record -> scheduler.note(
                                () -> "%s@%d %s".formatted(sink.copyLog(index), record.offset(), stateIn(record)))));
        sink.targets(dice.between(1, 6)).forEach(this::share);
        copies = new CopiesAreExact(brokers, sink);
        List<Mishap> all = List.of(Mishap.values());
        mishaps =
                Stream.generate(() -> dice.pick(all)).limit(dice.between(1, 5)).toList();
        machines = Stream.of("w1", "w2", "w3")
                .map(name -> new Machine(name, scheduler, dice.split()))
                .toList();
    }

    /// Has another writer use a partition of the adopted topic.
    private void share(Partition target) {
        SimPartition partition = brokers.partition(target);
        partition.observe(record -> {
            if (record.producer() != Stored.OUTSIDER) {
                scheduler.note(() -> "%s@%d has %s from #%d"
                        .formatted(
                                target,
                                record.offset(),
                                Arrays.toString(record.payload().value()),
                                record.producer()));
            }
        });
        partition.setProducersClock(LongUnaryOperator.identity());
        scheduler.every(
                dice.scale(50, 5_000) * MS,
                () -> partition.produce(new Stored.Payload(keyOf(dice.below(40)), null, Map.of())));
    }

    private static byte[] keyOf(int number) {
        return Codecs.encode(Codecs.strings(), "k" + number);
    }

    /// Throws if the rule is broken, or if copying does not finish once the faults have ended.
    public void run() {
        machines.forEach(this::start);
        IntStream.range(0, sink.partitions()).forEach(index -> move(sink.staged(index)));
        scheduler.every(dice.scale(20, 300) * MS, this::stage);
        scheduler.every(SECOND, this::consent);
        network.disturb(dice.chance(0.5) ? 0.02 : 0, dice.chance(0.5) ? 0.02 : 0);
        brokers.setStaleShare(dice.chance(0.3) ? 0.2 : 0);
        for (int count = dice.between(3, 20); count > 0; count--) {
            scheduler.runFor(dice.scale(5, 3_000) * MS);
            suffer(dice.pick(mishaps));
        }
        scheduler.runFor(5 * SECOND);
        network.disturb(0, 0);
        IntStream.range(0, sink.partitions()).forEach(index -> move(sink.staged(index)));
        scheduler.runFor(5 * SECOND);
        isStaging = false;
        scheduler.runFor(20 * SECOND);
        for (int left = 20; left > 0 && copies.difference(mayRepeat).isPresent(); left--) {
            scheduler.runFor(10 * SECOND);
        }
        copies.difference(mayRepeat).ifPresent(difference -> {
            throw new Violation(CopiesAreExact.class, "after %s, %s".formatted(mishaps, difference));
        });
    }

    private void start(Machine machine) {
        Set<Partition> own = wanted.computeIfAbsent(machine, _ -> new HashSet<>());
        StagedThread.copying(brokers, machine, sink, () -> own).start();
    }

    private void stage() {
        for (int count = isStaging ? dice.between(0, 3) : 0; count > 0; count--) {
            int key = dice.below(40);
            ByteWriter position = new ByteWriter();
            OutputPosition.write(position, 0, 0, 1, staged, scheduler.wallMs(), 0);
            Map<String, byte @Nullable []> headers = new LinkedHashMap<>();
            headers.put("trace", dice.chance(0.1) ? null : dice.bytes(2));
            if (dice.chance(0.5)) {
                headers.put("tw.timestamp", Codecs.encode(Codecs.longs(), (long) dice.below(1_000_000)));
            }
            headers.put(OutputPosition.HEADER, position.toArray());
            byte[] value = Codecs.encode(Codecs.longs(), staged++);
            brokers.partition(sink.staged(key % sink.partitions()))
                    .produce(new Stored.Payload(keyOf(key), dice.chance(0.1) ? null : value, headers));
        }
    }

    private void suffer(Mishap mishap) {
        Machine machine = dice.pick(machines);
        Partition partition = sink.staged(dice.below(sink.partitions()));
        scheduler.note(() -> "%s of %s or %s".formatted(mishap, machine, partition));
        switch (mishap) {
            case MOVE -> move(partition);
            case RIVAL -> wantedBy(machine).add(partition);
            case KILL -> restart(machine);
            case PAUSE -> sleep(machine, dice.scale(10, 6_000) * MS);
            case HIBERNATION -> sleep(machine, SHORT_MEMORY.keptMs() * MS + 10 * SECOND);
            case CUT -> {
                SimPartition broker = dice.pick(brokers.partitions());
                boolean losesAnswers = dice.chance(0.5);
                Runnable heal = network.cut((from, to) -> losesAnswers
                        ? from.equals(broker) && to.equals(machine)
                        : from.equals(machine) && to.equals(broker));
                scheduler.after(dice.scale(100, 5_000) * MS, heal);
                move(partition);
            }
            case CHAIN -> chain(partition);
            case GROWTH -> {
                int count = brokers.partitions(sink.topic()).size() + 1;
                brokers.addPartitions(sink.topic(), count, dice.scale(1, 2_000) * MS);
                share(sink.targets(count).getLast());
                copies.onGrown();
            }
            case CLEANING -> clean(machine);
            case LOSS -> lose(dice.pick(brokers.partitions()));
        }
    }

    private void move(Partition partition) {
        wanted.values().forEach(own -> own.remove(partition));
        wantedBy(dice.pick(machines)).add(partition);
    }

    private void restart(Machine machine) {
        machine.kill();
        start(machine);
    }

    /// The others take its partitions, which it still thinks its own on waking. It hears of that only late.
    private void sleep(Machine machine, long durationNs) {
        machine.pause();
        Machine other = machines.get((machines.indexOf(machine) + 1) % machines.size());
        wantedBy(other).addAll(wantedBy(machine));
        scheduler.runFor(durationNs);
        Runnable heal = network.cut((from, to) -> to.equals(machine) && isOf(sink.copyLog(), from));
        machine.resume();
        scheduler.after(SECOND, heal);
        scheduler.after(2 * SECOND, wantedBy(machine)::clear);
    }

    private void chain(Partition partition) {
        List<Machine> turns = new ArrayList<>(machines);
        Collections.rotate(turns, dice.below(turns.size()));
        wanted.values().forEach(own -> own.remove(partition));
        wantedBy(turns.getFirst()).add(partition);
        scheduler.runFor(SECOND);
        Runnable heal = network.cut((from, to) -> (to.equals(turns.getFirst()) && isOf(sink.copyLog(), from))
                || (from.equals(turns.get(1)) && isOf(sink.topic(), to)));
        wantedBy(turns.get(1)).add(partition);
        scheduler.runFor(500 * MS);
        wantedBy(turns.get(1)).remove(partition);
        restart(turns.get(1));
        wantedBy(turns.getLast()).add(partition);
        scheduler.runFor(2 * SECOND);
        heal.run();
        move(partition);
    }

    private Set<Partition> wantedBy(Machine machine) {
        return Objects.requireNonNull(wanted.get(machine));
    }

    private static boolean isOf(String topic, Object endpoint) {
        return endpoint instanceof SimPartition broker && broker.name().topic().equals(topic);
    }

    private void clean(Machine machine) {
        machine.kill();
        SimPartition target = dice.pick(brokers.partitions(sink.topic()));
        if (dice.chance(0.5)) {
            target.trim(target.end() - dice.below(3));
            scheduler.note(() -> target + " starts at " + target.start());
        } else {
            Cleaner.compact(target);
        }
        start(machine);
    }

    private void lose(SimPartition victim) {
        long offset = Math.max(victim.start(), victim.end() - dice.scale(1, 100));
        if (offset < victim.end()) {
            mayRepeat = true;
            brokers.goBack(victim, offset);
        }
    }

    private static CopyState stateIn(Stored record) {
        return Json.read(Objects.requireNonNull(record.payload().value()), CopyState.class);
    }

    /// Does what `accept-gap` does.
    private void consent() {
        for (SimPartition copyLog : brokers.partitions(sink.copyLog())) {
            copyLog.records().reversed().stream()
                    .flatMap(record -> Stream.of(stateIn(record)).filter(state -> state.at() == record.offset()))
                    .findFirst()
                    .filter(state -> state.consent() == CopyState.Consent.AWAITED)
                    .ifPresent(state -> {
                        if (!mishaps.contains(Mishap.CLEANING)) {
                            throw new Violation(CopiersRun.class, "nothing was removed, but " + state.trouble());
                        }
                        mayRepeat = true;
                        byte[] given = Json.write(state.withConsent().placedAt(copyLog.end()));
                        copyLog.produce(new Stored.Payload(null, given, Map.of()));
                    });
        }
    }
}
