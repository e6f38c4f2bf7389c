package dev.tidewater.sim.world;

import static dev.tidewater.sim.world.Scheduler.SECOND;
import static dev.tidewater.sim.world.Scheduler.US;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/// One thread's event loop: it takes in finished I/O, runs a duty cycle, and sleeps for as long as that allows. A
/// state machine that asks for too long a sleep therefore stalls here as it would in production.
public final class Actor {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long LONGEST_SLEEP_NS = 3_600 * SECOND;
    private static final int MOST_CYCLES_WITHOUT_REST = 50_000;

    private final Machine machine;
    private final Scheduler scheduler;
    private final Dice dice;
    private final Queue<Runnable> inbox = new ArrayDeque<>();
    private LongSupplier dutyCycle = () -> LONGEST_SLEEP_NS;
    private long wakeNs = NEVER;
    private long busyUntilNs;
    private long ranNs;
    private int cyclesWithoutRest;
    private boolean stopped;

    Actor(Machine machine, Dice dice) {
        this.machine = machine;
        this.scheduler = machine.scheduler();
        this.dice = dice;
    }

    public Machine machine() {
        return machine;
    }

    /// Starts the loop. Each `cycle` does some work, and returns for how long the thread may then wait for I/O.
    public void start(LongSupplier cycle) {
        dutyCycle = cycle;
        wake();
    }

    public void stop() {
        stopped = true;
        inbox.clear();
    }

    public boolean isStopped() {
        return stopped;
    }

    /// Runs something on this thread, between two duty cycles.
    public void post(Runnable action) {
        if (!stopped) {
            inbox.add(action);
            wake();
        }
    }

    public void postAfter(long delayNs, Runnable action) {
        scheduler.after(delayNs, () -> post(action));
    }

    public void wake() {
        wakeIn(0);
    }

    private void wakeIn(long sleepNs) {
        long busyNs = Math.max(scheduler.nowNs(), busyUntilNs) - scheduler.nowNs();
        long delayNs = busyNs + sleepNs + dice.between(5, 100) * US;
        long dueNs = scheduler.nowNs() + delayNs;
        if (dueNs + 100 * US < wakeNs) {
            wakeNs = dueNs;
            scheduler.after(delayNs, this::step);
        }
    }

    private void step() {
        if (wakeNs != scheduler.nowNs()) {
            return;
        }
        wakeNs = NEVER;
        if (stopped || !machine.mayRun()) {
            return;
        }
        scheduler.setSlowdown(machine.slowdown());
        machine.onRunning(ranNs);
        for (Runnable action; (action = inbox.poll()) != null; ) {
            action.run();
        }
        long sleepNs = stopped ? LONGEST_SLEEP_NS : dutyCycle.getAsLong();
        cyclesWithoutRest = sleepNs > 0 ? 0 : cyclesWithoutRest + 1;
        if (cyclesWithoutRest > MOST_CYCLES_WITHOUT_REST) {
            throw new Violation(Actor.class, "a thread of " + machine + " spins");
        }
        if (scheduler.spentNs() > 0) {
            ranNs = machine.threadNs();
            busyUntilNs = scheduler.nowNs() + scheduler.spentNs();
            wakeNs = NEVER;
        }
        wakeIn(Math.clamp(sleepNs, 0, LONGEST_SLEEP_NS));
    }
}
