package dev.tidewater.tools.load;

import dev.tidewater.core.log.Partition;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.StockKafka;
import dev.tidewater.tools.Tasks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/// Feeds a shard of the fleet's lanes, and times the outputs in the same partitions. One thing at a time.
public final class Load {
    /// How the traffic is carried.
    ///
    /// @param threads that send; as many again receive each output
    /// @param linger how long a sender lets events gather
    /// @param patience how long to wait for a further score while some are due
    public record Settings(
            Client producer, Client consumer, Shard shard, int threads, Duration linger, Duration patience) {}

    /// What a run came to. Scores that never came are in no histogram, so its latencies count only if all did.
    public record Totals(long sent, long scoresDue, long scoresReceived) {
        public boolean allAnswered() {
            return scoresReceived >= scoresDue;
        }
    }

    private final StockKafka kafka;
    private final Output.Route route;
    private final Settings settings;
    private final List<LaneTraffic> lanes;

    public Load(StockKafka kafka, Output.Route route, Traffic traffic, Settings settings) {
        this.kafka = kafka;
        this.route = route;
        this.settings = settings;
        int count = kafka.partitions(route.input()).size();
        lanes = LaneTraffic.of(traffic, count, settings.shard().lanes(count));
    }

    /// Gives each vehicle one event in each of its cells, as fast as Kafka takes them, and returns how many.
    public long prefill() throws InterruptedException {
        return feed(feeder -> feeder.flood(LaneTraffic::prefillEvents, LaneTraffic::sendPrefill));
    }

    /// The same, but waits until the job has scored them all.
    public long prefillAndWait() throws InterruptedException {
        List<Partition> answers = partitions(route.answers());
        long before = kafka.totalEnd(answers);
        long events = prefill();
        if (!await(() -> kafka.totalEnd(answers) - before, events)) {
            throw new IllegalStateException("The job has stopped scoring the prefill. See `tidewater status`.");
        }
        return events;
    }

    /// Sends this shard's part of about so many ordinary events, as fast as Kafka takes them, and returns how many.
    public long backlog(long events) throws InterruptedException {
        return feed(feeder -> feeder.flood(
                lane -> Math.round(events * lane.share()), (lane, _, nowUs, to) -> lane.sendNext(nowUs, to)));
    }

    /// Starts this shard's part of an open-loop load, and writes latencies to `latencyLog`.
    public Run start(double eventsPerSecond, Cohorts cohorts, Path latencyLog) throws IOException {
        return startAt(Instant.now(), eventsPerSecond, cohorts, latencyLog);
    }

    /// The same, but it connects now and sends nothing before `time`, so that many machines can begin together.
    Run startAt(Instant time, double eventsPerSecond, Cohorts cohorts, Path latencyLog) throws IOException {
        if (!(eventsPerSecond > 0)) {
            throw new IllegalArgumentException("the rate must be positive");
        }
        return new Run(time, eventsPerSecond, cohorts, new LatencyLog(latencyLog));
    }

    private long feed(ToLongFunction<Feeder> work) throws InterruptedException {
        try (Tasks<Long> feeders = startFeeders(work)) {
            return sum(feeders.join());
        }
    }

    private Tasks<Long> startFeeders(ToLongFunction<Feeder> work) {
        Tasks<Long> feeders = new Tasks<>("feeder", settings.threads());
        for (List<LaneTraffic> some : Tasks.deal(lanes, settings.threads())) {
            feeders.start(
                    () -> work.applyAsLong(new Feeder(some, settings.producer().sender(route.input()))));
        }
        return feeders;
    }

    private List<Partition> partitions(Output output) {
        List<Partition> all = kafka.partitions(output.topic());
        return settings.shard().lanes(all.size()).stream().map(all::get).toList();
    }

    private long scoresDue() {
        return lanes.stream().mapToLong(LaneTraffic::scoresDue).sum();
    }

    /// Whether a count reaches its goal without standing still for longer than the patience.
    private boolean await(LongSupplier count, long goal) throws InterruptedException {
        long last = -1;
        long deadlineNs = 0;
        for (long now = count.getAsLong(); now < goal; now = count.getAsLong()) {
            if (now != last) {
                last = now;
                deadlineNs = System.nanoTime() + settings.patience().toNanos();
            } else if (System.nanoTime() - deadlineNs > 0) {
                return false;
            }
            Thread.sleep(50);
        }
        return true;
    }

    private static long sum(List<Long> counts) {
        return counts.stream().mapToLong(Long::longValue).sum();
    }

    /// A load that is under way.
    public final class Run implements AutoCloseable {
        private final LatencyLog log;
        private final long dueBefore = scoresDue();
        private final long sinceUs = WallClock.nowUs();
        private final List<Listener> ofScores = new ArrayList<>();
        private final List<Listener> all = new ArrayList<>();
        private final RushHours rushHours = new RushHours();
        private final Tasks<Long> listeners;
        private final Tasks<Long> feeders;
        private volatile long endUs = Long.MAX_VALUE;

        private Run(Instant time, double eventsPerSecond, Cohorts cohorts, LatencyLog log) {
            this.log = log;
            listeners = new Tasks<>(
                    "listener", settings.threads() * (1 + route.others().size()));
            listen(route.answers(), cohorts);
            ofScores.addAll(all);
            route.others().forEach(output -> listen(output, null));
            long lingerUs = settings.linger().toNanos() / 1000;
            feeders = startFeeders(feeder -> feeder.pace(
                    eventsPerSecond, rushHours, lingerUs, WallClock.us(time), () -> endUs, new SecondsRecorder(log)));
        }

        private void listen(Output output, @Nullable Cohorts cohorts) {
            for (List<Partition> some : Tasks.deal(partitions(output), settings.threads())) {
                Map<Partition, Long> offsets = kafka.ends(some);
                Listener listener = new Listener(output, cohorts, log, sinceUs);
                all.add(listener);
                listeners.start(() -> listener.run(settings.consumer().receiver(offsets)));
            }
        }

        /// From now on, a quarter of the lanes get three times their events.
        public void beginSurge() {
            rushHours.surge(WallClock.nowUs());
        }

        /// From now on, most of the events go to a quarter of the lanes, which changes after each `turn`.
        public void beginRushHours(Duration turn) {
            rushHours.set(WallClock.nowUs(), Long.MAX_VALUE, turn);
        }

        /// The same for one phase.
        public void planRushHours(Latencies.Phase phase, Duration turn) {
            rushHours.set(phase.from() * 1_000_000, phase.to() * 1_000_000, turn);
        }

        public long scoresReceived() {
            return ofScores.stream().mapToLong(Listener::received).sum();
        }

        /// Lets the load go on, and throws as soon as sending or receiving has failed.
        public void continueFor(Duration time) throws InterruptedException {
            feeders.watch(time);
            listeners.watch(Duration.ZERO);
        }

        /// Sends the events that are due by now, and waits for their scores.
        public Totals finish() throws InterruptedException {
            endUs = WallClock.nowUs();
            long sent = sum(feeders.join());
            long due = scoresDue() - dueBefore;
            await(this::scoresReceived, due);
            all.forEach(Listener::stop);
            listeners.join();
            return new Totals(sent, due, scoresReceived());
        }

        /// Completes the latency log.
        @Override
        public void close() throws IOException {
            all.forEach(Listener::stop);
            feeders.close();
            listeners.close();
            log.close();
        }
    }
}
