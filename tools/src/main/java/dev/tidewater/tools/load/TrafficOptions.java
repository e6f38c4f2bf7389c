package dev.tidewater.tools.load;

import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.tools.Converters;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.StockKafka;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// The options that `load` and `bench` share.
public final class TrafficOptions {
    /// Above this rate, Kafka's own consumer takes too much of a machine.
    private static final int MOST_FOR_STOCK = 500_000;

    private static final int RATE_PER_THREAD = 350_000;
    private static final int FLEETS = 1000;

    /// Whose client.
    public enum Kind {
        STOCK,
        BATCH
    }

    @Option(names = "--seed", paramLabel = "N", description = "Of the traffic. Default: 1.")
    private long seed = 1;

    @Option(
            names = "--shape",
            paramLabel = "SHAPE",
            split = ",",
            converter = Converters.ToShape.class,
            description =
                    "Any of normal (the default), moving-hot-set, hot-key, mostly-cold, late-bursts, near-silence,"
                            + " large-records, compressed, wrong-partition and bad-records.")
    private List<Shape> shapes = new ArrayList<>();

    @Option(
            names = "--producer",
            paramLabel = "stock|batch",
            description = "Kafka's own client, or Tidewater's batch-level one. Default: batch, unless compressed.")
    private @Nullable Kind producer;

    @Option(
            names = "--consumer",
            paramLabel = "stock|batch",
            description = "Default: stock, up to 500,000 events/s on a machine.")
    private @Nullable Kind consumer;

    @Option(
            names = "--load-threads",
            paramLabel = "N",
            converter = Converters.ToCount.class,
            description = "That send, and as many for each output. Default: from the rate.")
    private @Nullable Integer threads;

    @Option(
            names = "--linger",
            paramLabel = "TIME",
            converter = Converters.ToDuration.class,
            description = "How long a sender lets events gather. Default: 1ms.")
    private Duration linger = Duration.ofMillis(1);

    @Option(
            names = "--patience",
            paramLabel = "TIME",
            converter = Converters.ToDuration.class,
            description = "How long to wait for a further output while some are due. Default: 60s.")
    private Duration patience = Duration.ofMinutes(1);

    public Duration patience() {
        return patience;
    }

    public Traffic traffic(int vehicles, long stateBytes) {
        return new Traffic(seed, vehicles, FLEETS, Traffic.cellsFor(stateBytes, vehicles), Set.copyOf(shapes));
    }

    /// For a load of this rate over all shards.
    ///
    /// @param prefersStock whether Kafka's own producer is the default
    public Load.Settings settings(KafkaConfig kafka, StockKafka stock, Shard shard, double rate, boolean prefersStock) {
        boolean compressed = shapes.contains(Shape.COMPRESSED);
        if (compressed && producer == Kind.BATCH) {
            throw new IllegalArgumentException("Only the stock producer compresses. Leave out --producer batch.");
        }
        double ownRate = rate / shard.count();
        Client batch = new BatchClient(kafka);
        Client ordinary = new StockClient(stock, compressed ? "zstd" : "none");
        return new Load.Settings(
                compressed || (producer == null ? prefersStock : producer == Kind.STOCK) ? ordinary : batch,
                (consumer == null ? ownRate <= MOST_FOR_STOCK : consumer == Kind.STOCK) ? ordinary : batch,
                shard,
                threads == null ? (int) Math.ceil(ownRate / RATE_PER_THREAD) : threads,
                linger,
                patience);
    }
}
