package dev.tidewater.sim.workload;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Flow;
import dev.tidewater.api.Partitioning;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.log.Stored.Payload;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.testkit.workload.OperatorsJob;
import dev.tidewater.testkit.workload.OwnTimeJob;
import dev.tidewater.testkit.workload.TablesJob;
import dev.tidewater.testkit.workload.TotalsJob;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// Producers with uneven keys, who send in bursts, leave lanes idle, and sometimes send what they should not.
///
/// @param oddShare of the records that are bad, forged, replayed or in the wrong lane
/// @param lullShare of the bursts that a long silence follows
public record Traffic(Layout layout, Values values, int keys, int perSecond, double oddShare, double lullShare)
        implements Workload {
    /// The runs with enough keys for crowds of timers. They take ten times as long as the others.
    private static final double BUSY_SHARE = 0.03;

    private static final long CENTURY_MS = TimeUnit.DAYS.toMillis(36_500);

    /// Makes a valid value for one of a job's sources.
    @FunctionalInterface
    public interface Values {
        byte[] next(Dice dice, long wallMs);
    }

    public static Traffic draw(Dice dice) {
        if (dice.chance(0.4)) {
            Map<String, String> params = Map.of("window", dice.oneOf(300, 1_000) + "ms", "grace", "200ms");
            return draw(dice, Flow.graphOf(new FleetJob(), params), null, FleetValues::next);
        }
        return draw(dice, OrderJob.graph(), OrderJob.BRIDGED, OrderJob::value);
    }

    /// For the job that uses every operator of the library. Some values are repeats, late or early.
    public static Traffic drawForOperators(Dice dice) {
        int unitMs = dice.oneOf(10, 50, 200);
        int ids = dice.oneOf(4, 32, 256);
        return draw(
                dice,
                Flow.graphOf(new OperatorsJob(), Map.of("unit", unitMs + "ms")),
                OperatorsJob.PARCELS,
                (each, wallMs) -> OperatorsJob.value(wallMs + unitMs - each.below(4 * unitMs), each.below(ids)));
    }

    /// For the job whose values are combined, with enough keys and bins for closings to have blocks of every kind.
    public static Traffic drawForTotals(Dice dice) {
        int unitMs = dice.oneOf(100, 300, 1_000);
        Traffic any = draw(
                dice,
                Flow.graphOf(new TotalsJob(), Map.of("unit", unitMs + "ms")),
                null,
                (each, wallMs) -> OperatorsJob.value(wallMs - (each.chance(0.1) ? 3 * unitMs : 0), each.below(256)));
        JobSpec drawn = any.layout.spec();
        JobSpec spec = new JobSpec(
                drawn.lanes(),
                drawn.lanes() * dice.oneOf(1, 2, 5, 8, 13),
                drawn.exchangeLanes(),
                drawn.exchangeBins(),
                drawn.secret(),
                drawn.startOffsets(),
                dice.chance(0.7) ? Formats.NEWEST : drawn.format());
        return new Traffic(
                layoutOf(any.layout.graph(), spec), any.values, 200, dice.between(50, 200), any.oddShare, 0.002);
    }

    /// For the job that reads shared tables, which only a new job can.
    public static Traffic drawForTables(Dice dice) {
        Traffic any = draw(
                dice,
                Flow.graphOf(new TablesJob(), Map.of("unit", dice.oneOf(100, 700, 3_000) + "ms")),
                TablesJob.ACCOUNTS,
                (each, wallMs) -> OperatorsJob.value(wallMs, each.below(256)));
        return any.ofNewJob(Map.of(TablesJob.ACCOUNTS, List.of((long) dice.below(5))));
    }

    /// For the job that goes by its values' own times, many of which are late.
    public static Traffic drawForOwnTime(Dice dice) {
        int unitMs = dice.oneOf(10, 50, 200);
        Values values =
                (each, wallMs) -> OperatorsJob.value(wallMs + unitMs - each.below(25 * unitMs), each.below(256));
        return draw(dice, Flow.graphOf(new OwnTimeJob(), Map.of("unit", unitMs + "ms")), null, values)
                .ofNewJob(Map.of());
    }

    /// For the job that reads and writes whole records.
    public static Traffic drawForRecords(Dice dice) {
        return draw(dice, Flow.graphOf(new RecordsJob(), Map.of()), RecordsJob.BRIDGED, OrderJob::value)
                .ofNewJob(Map.of());
    }

    /// The same for a new job with strands, if the seed has [Strands].
    public Traffic dividedFor(long seed) {
        if (!Strands.areIn(seed)) {
            return this;
        }
        JobSpec spec = Strands.of(ofNewJob(layout.spec().loadedBefore()).layout.spec(), seed);
        return new Traffic(new Layout(layout.graph(), spec), values, keys, perSecond, oddShare, lullShare);
    }

    private Traffic ofNewJob(Map<String, List<Long>> loaded) {
        JobSpec drawn = layout.spec();
        JobSpec spec = new JobSpec(
                        drawn.lanes(),
                        drawn.bins(),
                        drawn.exchangeLanes(),
                        drawn.exchangeBins(),
                        drawn.secret(),
                        drawn.startOffsets())
                .loading(loaded);
        return new Traffic(
                new Layout(layout.graph(), spec), values, keys, Math.min(perSecond, 80), oddShare, lullShare);
    }

    /// The partitioning of a job's sources goes with its shape. So does whether a new job is one that 0.4.0 created,
    /// with a short trial.
    private static Layout layoutOf(Graph graph, JobSpec spec) {
        boolean isOfFourth = spec.format() == Formats.NEWEST && spec.bins() == 2 * spec.lanes();
        return new Layout(
                Editions.declaring(graph, spec.exchangeLanes() == 1 ? Partitioning.ANY : Partitioning.JAVA),
                isOfFourth
                        ? new JobSpec(
                                        spec.lanes(),
                                        spec.bins(),
                                        spec.exchangeLanes(),
                                        spec.exchangeBins(),
                                        spec.secret(),
                                        spec.startOffsets(),
                                        Formats.FOURTH)
                                .withTrial(spec.bins())
                        : spec);
    }

    private static Traffic draw(Dice dice, Graph graph, @Nullable String bridged, Values values) {
        int lanes = dice.between(1, 3);
        int exchangeLanes = dice.between(1, 2);
        JobSpec spec = new JobSpec(
                lanes,
                lanes * dice.oneOf(1, 2, 4, 8),
                exchangeLanes,
                exchangeLanes * dice.oneOf(1, 3),
                "secret",
                bridged == null ? Map.of() : Map.of(bridged, Collections.nCopies(dice.between(1, 2), 0L)),
                dice.oneOf(Formats.FIRST, Formats.NEWEST));
        boolean busy = dice.chance(BUSY_SHARE);
        return new Traffic(
                layoutOf(graph, spec),
                values,
                busy ? 300 : dice.oneOf(1, 3, 10, 30),
                (int) (busy ? dice.scale(150, 600) : dice.scale(3, 80)),
                dice.oneOf(0, 5, 30) / 100.0,
                0.01);
    }

    @Override
    public void feed(World world, long durationNs) {
        Dice dice = world.dice().split();
        List<Stage> sources = layout.stages().stream()
                .filter(stage -> stage.kind() != Stage.Kind.EXCHANGE && !isFedByBridge(stage))
                .toList();
        if (oddShare > 0) {
            layout.lanes().stream()
                    .filter(lane -> layout.stage(lane.stage()).kind() != Stage.Kind.BRIDGE)
                    .forEach(lane -> echo(world, world.input(lane), dice.split()));
        }
        layout.spec()
                .startOffsets()
                .keySet()
                .forEach(topic -> new BridgedTopic(world, topic).keepUp(dice.split(), durationNs));
        layout.graph().tableTopics().forEach(topic -> new TableTopic(world, topic, dice.split()).feed(durationNs));
        for (long atNs = 0; atNs < durationNs; ) {
            int burst = (int) dice.scale(1, 8);
            world.scheduler().after(atNs, () -> {
                for (int i = 0; i < burst; i++) {
                    produce(world, dice.pick(sources), dice);
                }
            });
            atNs += dice.chance(lullShare)
                    ? dice.scale(100 * MS, 2 * SECOND)
                    : dice.between(0, 2 * burst) * SECOND / perSecond;
        }
    }

    /// Repeats some of Tidewater's own records at once, while what they began may still be under way.
    private void echo(World world, SimPartition lane, Dice dice) {
        lane.observe(record -> {
            if (record.producer() != Stored.OUTSIDER && dice.chance(oddShare)) {
                world.scheduler().after(dice.scale(1, 100) * MS, () -> lane.produce(record.payload()));
            }
        });
    }

    private boolean isFedByBridge(Stage source) {
        return layout.stages().stream()
                .anyMatch(other -> other.index() > source.index() && other.root() == source.root());
    }

    /// Random bytes can have the form of another job's copy, at which a bridge rightly stops for the operator.
    /// Of 20 bytes, that is the first version and three numbers of one byte each, before the signature.
    static byte[] malformed(byte[] origin) {
        boolean hasForm = origin[0] == Origin.UNTIMED && origin[1] >= 0 && origin[2] >= 0 && origin[3] >= 0;
        return hasForm ? Arrays.copyOf(origin, origin.length + 1) : origin;
    }

    private void produce(World world, Stage stage, Dice dice) {
        byte[] key = ("k" + dice.scale(1, keys)).getBytes(UTF_8);
        byte[] value = values.next(dice, world.scheduler().wallMs());
        BridgedTopic bridged = stage.kind() == Stage.Kind.BRIDGE ? new BridgedTopic(world, stage.topic()) : null;
        SimPartition home = bridged != null
                ? bridged.partitionOf(key)
                : world.input(new LaneId(stage.index(), stage.laneOf(KeyHash.of(key, 0, key.length))));
        if (!dice.chance(oddShare)) {
            home.produce(new Payload(key, value, RecordsJob.headersOf(layout.graph(), value)));
            return;
        }
        SimPartition any = bridged != null
                ? dice.pick(bridged.partitions())
                : world.input(new LaneId(stage.index(), dice.below(stage.lanes())));
        switch (dice.below(14)) {
            case 0 -> any.produce(new Payload(null, value, Map.of()));
            case 1 -> any.produce(new Payload(new byte[0], value, Map.of()));
            case 2 -> any.produce(new Payload(key, null, Map.of()));
            case 3 -> any.produce(new Payload(key, dice.bytes(5), Map.of()));
            case 4 -> any.produce(new Payload(null, dice.bytes(24), Map.of(Control.HEADER, new byte[0])));
            case 5 -> any.produce(new Payload(key, value, Map.of(Control.HEADER, new byte[0])));
            case 6 -> {
                byte[] noise = dice.bytes(20);
                byte[] origin = bridged == null ? noise : malformed(noise);
                any.produce(new Payload(key, value, Map.of(Origin.HEADER, origin)));
            }
            case 7 -> replayInto(dice.chance(0.7) ? home : any, home.records(), dice);
            case 8 -> any.skip(dice.between(1, 5));
            case 9 -> any.produce(new Payload(new byte[] {(byte) 0xff, key[1]}, value, Map.of()));
            default -> {
                Payload payload = new Payload(key, value, RecordsJob.headersOf(layout.graph(), value));
                if (bridged != null) {
                    any.replay(
                            0,
                            world.scheduler().wallMs() + dice.pick(List.of(-2_000L, -100L, 500L, CENTURY_MS)),
                            payload);
                } else {
                    any.produce(payload);
                }
            }
        }
    }

    /// Sends again what is already in a lane, as a mirroring tool might. Tidewater's own records are well signed.
    private static void replayInto(SimPartition lane, List<Stored> earlier, Dice dice) {
        if (!earlier.isEmpty()) {
            lane.produce(dice.pick(earlier).payload());
        }
    }

    @Override
    public String toString() {
        return "%s job, %s, %d keys, %d records/s, %.2f odd"
                .formatted(layout.graph().name(), layout.spec(), keys, perSecond, oddShare);
    }
}
