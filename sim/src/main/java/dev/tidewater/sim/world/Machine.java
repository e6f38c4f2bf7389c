package dev.tidewater.sim.world;

import dev.tidewater.core.base.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/// A host with its own clocks and one process, whose threads are [Actor]s.
public final class Machine implements Clock {
    private static final long BURST_NS = 5 * Scheduler.MS;

    private final String name;
    private final Scheduler scheduler;
    private final Dice dice;
    private final long bootNs;
    private final List<Actor> actors = new ArrayList<>();
    private long skewMs;
    private boolean paused;
    private boolean throttled;
    private long slowdown = 1;
    private long ranNs;
    private boolean suspended;
    private long suspendedAtNs;
    /// The time that each clock has missed in suspensions.
    private long missedNs;

    private long wallMissedMs;

    public Machine(String name, Scheduler scheduler, Dice dice) {
        this.name = name;
        this.scheduler = scheduler;
        this.dice = dice;
        this.bootNs = dice.anyLong() >> 8;
    }

    public String name() {
        return name;
    }

    public Scheduler scheduler() {
        return scheduler;
    }

    @Override
    public long nowNs() {
        return bootNs + scheduler.nowNs() + scheduler.spentNs() - missedNs;
    }

    /// A thread that has so far used this much processor time begins a step.
    void onRunning(long threadNs) {
        ranNs = threadNs;
    }

    @Override
    public long threadNs() {
        return ranNs + scheduler.spentNs() / slowdown;
    }

    @Override
    public long wallMs() {
        return scheduler.wallMs() + scheduler.spentNs() / Scheduler.MS + aheadMs();
    }

    /// How far its wall clock is ahead of the true time.
    public long aheadMs() {
        return skewMs - wallMissedMs;
    }

    public void setSkewMs(long newSkewMs) {
        skewMs = newSkewMs;
    }

    public Actor newActor() {
        Actor actor = new Actor(this, dice);
        actors.add(actor);
        return actor;
    }

    public boolean isPaused() {
        return paused;
    }

    boolean mayRun() {
        return !paused && !throttled;
    }

    /// Like SIGSTOP. What the process has sent still arrives, and what is sent to it waits.
    public void pause() {
        paused = true;
    }

    /// Holds up the process's event loops, while its heartbeats are still repeated.
    public void stall(long durationNs) {
        actors.forEach(actor -> actor.post(() -> scheduler.spend(durationNs)));
    }

    /// Lets the process run for only 5 ms in each period, until the result is run.
    public Runnable throttle(long periodNs) {
        AtomicBoolean isOver = new AtomicBoolean();
        slowdown = periodNs / BURST_NS;
        stutter(periodNs, isOver);
        return () -> {
            isOver.set(true);
            slowdown = 1;
        };
    }

    /// How many times longer than usual its threads take for their work.
    long slowdown() {
        return slowdown;
    }

    private void stutter(long periodNs, AtomicBoolean isOver) {
        if (!isOver.get()) {
            throttled = true;
            scheduler.after(periodNs - BURST_NS, () -> {
                throttled = false;
                actors.forEach(Actor::wake);
            });
            scheduler.after(periodNs, () -> stutter(periodNs, isOver));
        }
    }

    /// A pause in which both clocks stand still, as a virtual machine's may.
    public void suspend() {
        if (!suspended) {
            suspended = true;
            suspendedAtNs = scheduler.nowNs();
        }
        pause();
    }

    /// As a time server does, some time after a suspension.
    public void correctWallClock() {
        wallMissedMs = 0;
    }

    public void resume() {
        if (suspended) {
            suspended = false;
            missedNs += scheduler.nowNs() - suspendedAtNs;
            wallMissedMs += (scheduler.nowNs() - suspendedAtNs) / Scheduler.MS;
        }
        paused = false;
        actors.forEach(Actor::wake);
    }

    /// Like SIGKILL. What the process has sent still arrives.
    public void kill() {
        actors.forEach(Actor::stop);
        actors.clear();
        suspended = false;
        paused = false;
    }

    @Override
    public String toString() {
        return name;
    }
}
