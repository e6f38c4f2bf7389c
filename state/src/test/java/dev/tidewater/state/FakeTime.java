package dev.tidewater.state;

import dev.tidewater.core.base.Clock;
import dev.tidewater.state.io.Scheduler;
import dev.tidewater.state.io.Scheduler.Pool;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;

/// Runs background tasks on the caller's thread, in a seeded order, on a clock that moves only as they do.
public final class FakeTime implements Scheduler, Clock {
    private record Task(long dueNs, long order, Runnable action) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNs).thenComparingLong(Task::order));
    /// What goes on while a background task is held up, just after it has scheduled another.
    public Runnable meanwhile = () -> {};

    private final Random random;
    private int runningTasks;
    private long nowNs;
    private long scheduled;

    public FakeTime(long seed) {
        random = new Random(seed);
    }

    @Override
    public void schedule(Pool pool, long delayNs, Runnable task) {
        tasks.add(new Task(nowNs + delayNs + random.nextInt(200_000), scheduled++, task));
        if (runningTasks == 1) {
            runningTasks++;
            meanwhile.run();
            runningTasks--;
        }
    }

    /// Lets 50 microseconds pass, or up to `idleNs` if nothing is due sooner.
    public void step(long idleNs) {
        long untilDueNs = tasks.isEmpty() ? idleNs : tasks.peek().dueNs() - nowNs;
        nowNs += Math.max(50_000, Math.min(idleNs, untilDueNs));
        while (!tasks.isEmpty() && tasks.peek().dueNs() <= nowNs) {
            runningTasks++;
            tasks.remove().action().run();
            runningTasks--;
        }
    }

    /// Moves the clock on, as a task that blocks would.
    void skip(long ms) {
        nowNs += ms * 1_000_000;
    }

    @Override
    public long nowNs() {
        return nowNs;
    }

    @Override
    public long wallMs() {
        return nowMs();
    }
}
