package dev.tidewater.node.worker;

import dev.tidewater.core.bridge.Copies;
import dev.tidewater.core.bridge.SizeLimit;
import dev.tidewater.core.log.Partition;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Retries;
import dev.tidewater.node.job.BridgeLimits;
import java.io.IOException;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Looks up the limit of an older job's bridges on a thread of its own, when one of them meets a large record.
final class BackgroundSizeLimit implements SizeLimit {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundSizeLimit.class);

    private final Cluster cluster;
    private final AtomicBoolean isLooking = new AtomicBoolean();
    private volatile SizeLimit known = (_, _) -> OptionalInt.empty();

    private BackgroundSizeLimit(Cluster cluster) {
        this.cluster = cluster;
    }

    static SizeLimit of(Cluster cluster) {
        return Copies.hasFullLimit(cluster.job().spec())
                ? SizeLimit.of(cluster.job().spec())
                : new BackgroundSizeLimit(cluster);
    }

    @Override
    public OptionalInt mostBytes(Partition bridged, long offset) {
        OptionalInt limit = known.mostBytes(bridged, offset);
        if (limit.isEmpty() && isLooking.compareAndSet(false, true)) {
            // The calling thread may have a job's context class loader.
            Thread.ofPlatform()
                    .inheritInheritableThreadLocals(false)
                    .name("size-limit")
                    .daemon()
                    .start(() -> lookUp(bridged, offset));
        }
        return limit;
    }

    private void lookUp(Partition bridged, long offset) {
        for (; known.mostBytes(bridged, offset).isEmpty(); Retries.pause()) {
            try (Topics topics = Topics.open(cluster.kafka())) {
                known = new BridgeLimits(topics, cluster).lookUp();
            } catch (IOException | RuntimeException e) {
                LOG.warn("Still trying to learn the size limit at offset {} of {}: {}", offset, bridged, e.toString());
            }
        }
        isLooking.set(false);
    }
}
