package dev.tidewater.internal.guard;

/// How full the heap is, from 0 to 1.
final class Heap {
    private Heap() {}

    /// Garbage included.
    static double share() {
        Runtime runtime = Runtime.getRuntime();
        return (double) (runtime.totalMemory() - runtime.freeMemory()) / runtime.maxMemory();
    }

    /// Takes a full collection.
    static double liveShare() {
        System.gc();
        return share();
    }
}
