package dev.tidewater.core.worker.schedule;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The tasks that one [Share] has in this round. They take turns.
final class RunQueue {
    final Share share;
    /// What the share lacks of its least part of the thread. It is negative after a call that took longer.
    long owedNs;
    /// What the share has used since [Scheduler#forgetUse].
    long usedNs;

    long usedItems;

    /// Null for one that has run out of work.
    private final List<Scheduler.@Nullable Task> tasks = new ArrayList<>();

    private int live;
    /// It carries on from one round to the next, so that short slices still reach every task.
    private int turn;

    RunQueue(Share share) {
        this.share = share;
    }

    void add(Scheduler.Task task) {
        tasks.add(task);
        live++;
    }

    /// How many tasks may have more to do.
    int size() {
        return live;
    }

    /// Gives the next of those a turn, and returns whether it got anywhere.
    boolean runNext(int items) {
        Scheduler.Task task;
        do {
            turn = (turn + 1) % tasks.size();
            task = tasks.get(turn);
        } while (task == null);
        boolean worked = task.run(items);
        if (!worked) {
            tasks.set(turn, null);
            live--;
        }
        return worked;
    }

    void clear() {
        tasks.clear();
        live = 0;
    }
}
