package dev.tidewater.broker;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs beside Kafka, and starts the process again when [ClockStep] says so. It asks nobody while the clock is steady.
final class ClockWatch {
    private static final Logger LOG = LoggerFactory.getLogger(ClockWatch.class);

    private final Members members;
    private final ClockStep step;
    private final AtomicBoolean isStopping = new AtomicBoolean();

    ClockWatch(Members members) {
        this.members = members;
        this.step = new ClockStep(members, System.currentTimeMillis());
    }

    void start() {
        // A broker that is being stopped leaves the cluster too.
        Runtime.getRuntime().addShutdownHook(Thread.ofPlatform().unstarted(() -> isStopping.set(true)));
        // On a thread of its own, since a look can hang.
        Steward.repeat(() -> step.onClock(System.currentTimeMillis()));
        Steward.repeat(this::judge);
    }

    private void judge() throws IOException {
        if (step.isFarBack() && step.onLook(look()) && !isStopping.get()) {
            LOG.warn("Starting again. This broker's clock has been set back, after which Kafka"
                    + " may wait as long before it connects or votes.");
            new Restart().now();
        }
    }

    private ClockStep.Look look() {
        List<Integer> others =
                members.voterIds().stream().filter(id -> id != members.self()).toList();
        var quorums = Poll.each(
                members.voterIds(), id -> KafkaCalls.quorum(members.doors().get(id)));
        return new ClockStep.Look(
                quorums.values().stream().flatMap(Optional::stream).toList(),
                Poll.each(others, id -> members.peer(id).report()),
                Poll.each(others, id -> KafkaCalls.view(members.brokers().get(id)))
                        .values());
    }
}
