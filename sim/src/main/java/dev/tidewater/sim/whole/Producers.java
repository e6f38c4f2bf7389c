package dev.tidewater.sim.whole;

import static dev.tidewater.sim.world.Scheduler.MS;
import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Codecs;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Writes [WholeJob]'s four topics. No two of the job's events and timers share a millisecond, so their order follows
/// from their times: each topic has a last digit of its own, and a timer adds five to that.
final class Producers {
    private static final int ROUND_MS = 10;
    private static final int KEYS = 24;

    private final Scheduler scheduler;
    private final Dice dice;
    private final boolean placesKeys;
    private final LongFunction<byte[]> writer;
    private final Map<String, List<SimPartition>> topics = new TreeMap<>();
    private final Set<Long> parcelTimes = new HashSet<>();
    private final List<Long> planted = new ArrayList<>();
    private long number;
    private int surgingKeys;
    private boolean changesRates;
    private boolean hasEnded;
    private boolean sendsFragile;

    /// Gives the tables the rows that the layout loads first, and starts to send.
    Producers(World world, Dice dice, boolean placesKeys, @Nullable SimRegistry registry) {
        this.writer = registry == null ? value -> Codecs.encode(WholeJob.VALUES, value) : registry::frame;
        this.scheduler = world.scheduler();
        this.dice = dice;
        this.placesKeys = placesKeys;
        JobSpec spec = world.layout().spec();
        create(world.brokers(), WholeJob.ORDERS, spec.lanes());
        create(world.brokers(), WholeJob.RATES, dice.between(1, 2));
        new TreeMap<>(spec.startOffsets()).forEach((topic, starts) -> create(world.brokers(), topic, starts.size()));
        partitions(WholeJob.PARCELS).forEach(partition -> partition.setProducersClock(LongUnaryOperator.identity()));
        IntStream.range(0, 5).forEach(_ -> change(WholeJob.RATES));
        List<Long> loaded = requireNonNull(spec.loadedBefore().get(WholeJob.ACCOUNTS));
        for (SimPartition partition : partitions(WholeJob.ACCOUNTS)) {
            while (partition.end() < loaded.get(partition.name().index())) {
                String key = anyKey();
                if (homeOf(WholeJob.ACCOUNTS, key).equals(partition)) {
                    partition.produce(new Item(0, key, ++number).payload(writer));
                }
            }
        }
        double orders = dice.oneOf(5, 20) / 100.0;
        double parcels = dice.oneOf(1, 8) / 100.0;
        send(1, () -> surgingKeys > 0 ? 1 : orders, this::order);
        send(2, () -> parcels, this::parcel);
        send(3, () -> 0.02, () -> change(WholeJob.ACCOUNTS));
        send(4, () -> 0.01, () -> {
            if (changesRates) {
                change(WholeJob.RATES);
            }
        });
    }

    private void create(Brokers brokers, String topic, int count) {
        topics.put(
                topic,
                IntStream.range(0, count)
                        .mapToObj(index -> brokers.partition(new Partition(topic, index)))
                        .toList());
    }

    private void send(int lastDigit, DoubleSupplier chance, Runnable one) {
        scheduler.after(
                lastDigit * MS,
                () -> scheduler.every(ROUND_MS * MS, () -> {
                    if (!hasEnded && dice.chance(chance.getAsDouble())) {
                        one.run();
                    }
                }));
    }

    private void order() {
        String key = dice.chance(0.02) ? "" : anyKey();
        SimPartition partition =
                placesKeys || dice.chance(0.7) ? homeOf(WholeJob.ORDERS, key) : dice.pick(partitions(WholeJob.ORDERS));
        partition.produce(new Item(0, key, nextValue()).payload(writer));
    }

    /// Some are dated ahead and some behind, but none is late.
    private void parcel() {
        long timeMs = scheduler.wallMs() + (long) ROUND_MS * dice.oneOf(0, 0, -dice.below(20), dice.below(400));
        if (parcelTimes.add(timeMs)) {
            dice.pick(partitions(WholeJob.PARCELS))
                    .replay(0, timeMs, new Item(0, dice.chance(0.02) ? "" : anyKey(), nextValue()).payload(writer));
        }
    }

    private long nextValue() {
        if (!planted.isEmpty()) {
            return planted.removeFirst();
        }
        if (sendsFragile && dice.chance(0.1)) {
            return Retries.FIRST_FRAGILE + ++number;
        }
        return dice.chance(0.02) ? WholeJob.THROWS : ++number;
    }

    private void change(String table) {
        String key = anyKey();
        homeOf(table, key).produce(new Item(0, key, dice.chance(0.2) ? Item.DELETED : ++number).payload(writer));
    }

    private String anyKey() {
        return "k" + dice.below(surgingKeys > 0 ? surgingKeys : KEYS);
    }

    private SimPartition homeOf(String topic, String key) {
        byte[] bytes = Codecs.encode(WholeJob.KEYS, key);
        List<SimPartition> all = partitions(topic);
        return all.get((KeyHash.of(bytes, 0, bytes.length) & Integer.MAX_VALUE) % all.size());
    }

    private List<SimPartition> partitions(String topic) {
        return requireNonNull(topics.get(topic));
    }

    /// Call it once the job has loaded the shared table, since any earlier change would count for all times.
    void startChangingRates() {
        changesRates = true;
    }

    void addParcelsPartition(Brokers brokers) {
        create(brokers, WholeJob.PARCELS, partitions(WholeJob.PARCELS).size() + 1);
        partitions(WholeJob.PARCELS).getLast().setProducersClock(LongUnaryOperator.identity());
    }

    /// Whether some values are those of [Retries].
    void setFragile(boolean sends) {
        sendsFragile = sends;
    }

    /// Has it send all the orders that it can, for only so many keys, or with 0 as usual again.
    void setSurging(int keys) {
        surgingKeys = keys;
    }

    /// Gives the next order or parcel this value.
    void plant(long value) {
        planted.add(value);
    }

    boolean writeTo(String topic) {
        return topics.containsKey(topic);
    }

    void end() {
        hasEnded = true;
    }

    /// What they have sent to a topic and no loss has taken, in the order of its timestamps.
    List<Item> survivors(String topic) {
        return partitions(topic).stream()
                .flatMap(partition -> partition.records().stream())
                .filter(record -> record.producer() == Stored.OUTSIDER)
                .map(record -> Item.of(record.timestampMs(), record.payload()))
                .sorted(Comparator.comparingLong(Item::timeMs))
                .toList();
    }
}
