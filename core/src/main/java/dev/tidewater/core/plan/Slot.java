package dev.tidewater.core.plan;

import dev.tidewater.core.model.Writer;

/// One of a worker's threads, whichever writer runs on it. Plans name slots, so that they outlast restarts.
public record Slot(String worker, int thread) implements Comparable<Slot> {
    public static Slot of(Writer writer) {
        return new Slot(writer.worker(), writer.thread());
    }

    @Override
    public int compareTo(Slot other) {
        int byWorker = worker.compareTo(other.worker);
        return byWorker != 0 ? byWorker : Integer.compare(thread, other.thread);
    }

    @Override
    public String toString() {
        return worker + "." + thread;
    }
}
