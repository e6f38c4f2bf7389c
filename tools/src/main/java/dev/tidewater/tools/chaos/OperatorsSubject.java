package dev.tidewater.tools.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.KeyDigests;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.local.Blueprint;
import dev.tidewater.testkit.workload.OperatorsJob;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Stream;

/// The job that uses every operator of the library. At the default rate its state outgrows the workers' memory within a
/// minute, so cells are cold all the time, and not only after a move or a takeover.
final class OperatorsSubject implements Subject {
    private static final int KEYS = 4_000;
    private static final int IDS = 256;
    /// Further than the job waits for a value that is out of order.
    private static final int MOST_LATE_MS = 3_000;

    @Override
    public Blueprint addTo(Blueprint blueprint, Path dir) {
        return blueprint
                .withParam("baskets", "1")
                .withParam("adopts", "1")
                .with(Setting.JOB, OwnJobs.pack(new OperatorsJob(), dir).toString())
                .withParam("padding", "2000")
                .withParam("life", "90s");
    }

    @Override
    public void createTopics(Config cluster) {
        OwnJobs.createBridged(cluster, OperatorsJob.PARCELS);
        OwnJobs.createBridged(cluster, OperatorsJob.ADOPTED);
    }

    @Override
    public boolean keepsProducersTimes(String topic) {
        return topic.equals(OperatorsJob.PARCELS);
    }

    @Override
    public Feed feed(Layout layout, long seed) {
        Random random = new Random(seed);
        return (_, dueUs, out) -> {
            byte[] key = anyKey(random);
            int id = random.nextInt(IDS);
            byte[] value = OperatorsJob.value(dueUs / 1000 - (isOnTime(id) ? 0 : random.nextInt(MOST_LATE_MS)), id);
            if (random.nextInt(8) == 0) {
                Partition any = new Partition(OperatorsJob.PARCELS, random.nextInt(OwnJobs.BRIDGED_PARTITIONS));
                out.send(any, key, random.nextInt(50) == 0 ? null : value);
            } else {
                sendOrder(layout.stage(0), key, value, random, out);
            }
        };
    }

    private static byte[] anyKey(Random random) {
        return ("k" + random.nextInt(1 + random.nextInt(KEYS))).getBytes(UTF_8);
    }

    /// Has some keys erased, and lets other faults strike around that time.
    static void eraseKeys(Cluster cluster, Random random, Duration time) {
        KeyDigests keys = KeyDigests.of(Stream.generate(() -> anyKey(random))
                .limit(1 + random.nextInt(KEYS / 10))
                .toList());
        try {
            var _ = cluster.operator().erase(cluster.versions().store(keys), List.of());
        } catch (UserError _) {
            // Another fault has taken the leader or the store away. The check goes by what the lanes have.
        }
        Waits.sleep(time);
    }

    /// Some are bad, in the wrong lane, or sent twice.
    private static void sendOrder(Stage orders, byte[] key, byte[] value, Random random, Out out) {
        Partition home = orders.partition(orders.laneOf(KeyHash.of(key, 0, key.length)));
        switch (random.nextInt(100)) {
            case 0 -> out.send(home, key, new byte[3]);
            case 1 -> out.send(orders.partition(random.nextInt(orders.lanes())), key, value);
            case 2, 3 -> {
                out.send(home, key, value);
                out.send(home, key, value);
            }
            default -> out.send(home, key, value);
        }
    }

    private static boolean isOnTime(int id) {
        return id % 2 == 0;
    }

    @Override
    public List<String> steadySinks() {
        return List.of(OperatorsJob.PASSED, OperatorsJob.REGIONS);
    }

    @Override
    public OptionalLong dueMs(String topic, byte[] value) {
        return topic.equals(OperatorsJob.PASSED) && isOnTime(value[value.length - 1])
                ? OptionalLong.of(OperatorsJob.ownTimeMs(value))
                : OptionalLong.empty();
    }
}
