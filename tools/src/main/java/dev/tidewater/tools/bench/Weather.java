package dev.tidewater.tools.bench;

import dev.tidewater.tools.Machine;
import dev.tidewater.tools.Tasks;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/// Makes a fifth of the workers and a fifth of the brokers stutter, as virtual machines do on busy hosts, and keeps
/// changing which. A stuttering machine is stopped for milliseconds at a time, which uses no processor and delays each
/// of
/// its wake-ups. See `journal/rough-weather.md`.
final class Weather implements AutoCloseable {
    private static final int SLOW_ONE_IN = 5;
    private static final Duration MEAN_SPELL = Duration.ofSeconds(10);
    private static final long MEAN_STOP_NS = 3_000_000;
    private static final double STOLEN_SHARE = 0.45;
    private static final long MEAN_RUN_NS = (long) (MEAN_STOP_NS * (1 - STOLEN_SHARE) / STOLEN_SHARE);

    private final List<CompletableFuture<Void>> clouds = new ArrayList<>();
    private final long startNs;
    private final double meanSpellNs;
    private volatile boolean closed;

    /// The same seed gives as many machines the same spells.
    ///
    /// @param speed how many times as quickly as usual the spells pass. It does not change the stops.
    /// @param groups the workers and the brokers, or none for calm weather
    Weather(long seed, Instant start, double speed, List<List<Machine>> groups) {
        startNs = System.nanoTime() + Duration.between(Instant.now(), start).toNanos();
        meanSpellNs = MEAN_SPELL.toNanos() / speed;
        SplittableRandom dice = new SplittableRandom(seed);
        for (List<Machine> group : groups) {
            List<Machine> shuffled = new ArrayList<>(group);
            Collections.shuffle(shuffled, new Random(dice.nextLong()));
            int slowCount = Math.max(1, Math.round((float) group.size() / SLOW_ONE_IN));
            for (List<Machine> region : Tasks.deal(shuffled, slowCount)) {
                SplittableRandom own = dice.split();
                clouds.add(CompletableFuture.runAsync(
                        () -> wander(region, own),
                        Thread.ofPlatform().name("weather").daemon()::start));
            }
        }
    }

    /// Keeps one machine of a region slow at all times, and each in turn.
    private void wander(List<Machine> region, SplittableRandom spells) {
        SplittableRandom stops = spells.split();
        while (!closed && System.nanoTime() - startNs < 0) {
            LockSupport.parkNanos(MEAN_RUN_NS);
        }
        long untilNs = startNs;
        for (int turn = 0; !closed; turn++) {
            Machine slow = region.get(turn % region.size());
            untilNs += (long) (meanSpellNs * spells.nextExponential());
            while (!closed && System.nanoTime() - untilNs < 0) {
                slow.stop();
                LockSupport.parkNanos((long) (MEAN_STOP_NS * stops.nextExponential()));
                slow.resume();
                LockSupport.parkNanos((long) (MEAN_RUN_NS * stops.nextExponential()));
            }
        }
    }

    /// Returns once every machine runs, and throws what ended the weather early, if anything did.
    @Override
    public void close() {
        closed = true;
        clouds.forEach(CompletableFuture::join);
    }
}
