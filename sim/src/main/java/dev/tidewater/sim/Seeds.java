package dev.tidewater.sim;

import dev.tidewater.sim.Simulation.Tally;
import dev.tidewater.sim.whole.WholeRun;
import dev.tidewater.sim.world.Violation;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/// Runs a range of seeds side by side, or replays one with its story. `sim/run` starts it.
public final class Seeds {
    private static final String USAGE =
            "usage: sim/run SEED | sim/run FIRST_SEED COUNT [THREADS [MOST_FAILURES [STEP]]]";

    /// From here on, each seed is a run among brokers with queues and slow spells.
    public static final long FIRST_WITH_TRIOS = 500_000_000;

    /// From here on, keys are erased beside the other faults.
    public static final long FIRST_WITH_ERASURES = 700_000_000;

    /// From here to the first [WholeRun], standbys often hedge.
    public static final long FIRST_WITH_HEDGES = 900_000_000;

    /// A seed that failed.
    public record Failure(long seed, Throwable cause) {
        @Override
        public String toString() {
            StackTraceElement[] stack = cause.getStackTrace();
            String where = cause instanceof Violation || stack.length == 0 ? "" : " at " + stack[0];
            return "seed %d failed: %s%s%n  replay it with: sim/run %d"
                    .formatted(seed, cause instanceof Violation ? cause.getMessage() : cause, where, seed);
        }
    }

    private final List<Failure> failures = new ArrayList<>();
    private Tally tally = Tally.NONE;
    private long passed;

    private Seeds() {}

    /// Starts no more seeds once `mostFailures` have failed.
    public static Seeds run(long first, long count, int threads, int mostFailures) {
        return run(first, count, threads, mostFailures, 1);
    }

    private static Seeds run(long first, long count, int threads, int mostFailures, int step) {
        Seeds seeds = new Seeds();
        AtomicLong next = new AtomicLong(first);
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            for (int i = 0; i < threads; i++) {
                pool.execute(() -> {
                    for (long seed;
                            seeds.failures().size() < mostFailures
                                    && (seed = next.getAndAdd(step)) < first + count * step; ) {
                        seeds.runOne(seed);
                    }
                });
            }
        }
        return seeds;
    }

    private void runOne(long seed) {
        try {
            onPassed(play(seed, null));
        } catch (RuntimeException | Error e) {
            onFailed(new Failure(seed, e));
        }
    }

    private static Tally play(long seed, @Nullable PrintStream trace) {
        if (seed >= WholeRun.FIRST_SEED) {
            new WholeRun(seed, trace).run();
            return Tally.NONE;
        }
        if (seed >= FIRST_WITH_HEDGES) {
            Simulation late = new Simulation(Scenario.drawForHedges(seed), trace);
            return (seed % 17 < 3 ? late.withSavepoints() : late).run();
        }
        if (seed >= FIRST_WITH_ERASURES) {
            Simulation erasing = new Simulation(Scenario.drawForErasures(seed), trace).withErasures();
            return (seed % 5 < 2 ? erasing.withSavepoints() : erasing).run();
        }
        if (seed >= FIRST_WITH_TRIOS) {
            Simulation slow = new Simulation(Scenario.drawForOpenSenders(seed), trace).amongSlowTrios();
            return (seed % 17 < 3 ? slow.withSavepoints() : slow).run();
        }
        if (seed >= CopiersRun.FIRST_SEED) {
            new CopiersRun(seed, trace).run();
            return Tally.NONE;
        }
        if (seed % 23 == 9) {
            playNewJob(Scenario.drawForRecords(seed), trace);
        }
        if (seed % 23 == 14) {
            playNewJob(Scenario.drawForOwnTime(seed), trace);
        }
        if (Restoring.resizesFor(seed) || Restoring.chainsFor(seed)) {
            var _ = (seed % 7 == 0 ? new Restoring(Scenario.drawForRecords(seed), trace) : new Restoring(seed, trace))
                    .run();
        }
        if (Restoring.isFor(seed)) {
            var _ = new Restoring(seed, trace).run();
            return Tally.NONE;
        }
        if (Rewinding.isFor(seed)) {
            new Rewinding(seed, trace).run();
            return Tally.NONE;
        }
        Tally tally = new Simulation(Scenario.draw(seed), trace).run();
        // Savepoints change a seed's history, and a final one ends it before the checks of progress.
        if (seed % 17 < 3) {
            var _ = new Simulation(Scenario.draw(seed), trace).withSavepoints().run();
        }
        if (seed % 19 == 7) {
            Simulation tables = new Simulation(Scenario.drawForTables(seed), trace);
            var _ = (seed % 17 < 3 ? tables.withSavepoints() : tables).run();
        }
        // Only these seeds last long enough for a demotion.
        if (seed % 20 == 19) {
            Scenario.draw(seed).withSlowWorkers().ifPresent(slow -> {
                var _ = new Simulation(slow, trace).run();
            });
        }
        return tally;
    }

    private static void playNewJob(Scenario scenario, @Nullable PrintStream trace) {
        long seed = scenario.seed();
        if (seed % 7 == 0) {
            var _ = new Restoring(scenario, trace).run();
        } else {
            Simulation records = new Simulation(scenario, trace);
            var _ = (seed % 17 < 3 ? records.withSavepoints() : records).run();
        }
    }

    private synchronized void onPassed(Tally run) {
        tally = tally.plus(run);
        if (++passed % 10_000 == 0) {
            System.out.println(passed + " seeds have passed");
        }
    }

    private synchronized void onFailed(Failure failure) {
        failures.add(failure);
        System.out.println(failure);
    }

    public synchronized List<Failure> failures() {
        return List.copyOf(failures);
    }

    public synchronized Tally tally() {
        return tally;
    }

    public static void main(String[] args) {
        if (args.length < 1 || args.length > 5 || !List.of(args).stream().allMatch(arg -> arg.matches("[0-9]{1,10}"))) {
            System.err.println(USAGE);
            System.exit(2);
        }
        long first = Long.parseLong(args[0]);
        if (args.length == 1) {
            System.out.println(play(first, System.out));
            return;
        }
        int threads = args.length > 2
                ? Integer.parseInt(args[2])
                : Runtime.getRuntime().availableProcessors();
        Seeds seeds = run(
                first,
                Long.parseLong(args[1]),
                threads,
                args.length > 3 ? Integer.parseInt(args[3]) : 20,
                args.length > 4 ? Integer.parseInt(args[4]) : 1);
        long cpuMs =
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
        int failed = seeds.failures().size();
        System.out.printf(
                "%d passed, %d failed, %d ms of CPU a seed; %s%n",
                seeds.passed, failed, cpuMs / Math.max(1, seeds.passed + failed), seeds.tally());
        System.exit(failed == 0 ? 0 : 1);
    }
}
