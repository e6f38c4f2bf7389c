package dev.tidewater.tools;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/// Tasks that run side by side and fail together.
public final class Tasks<T> implements AutoCloseable {
    private final ExecutorService pool;
    private final CompletionService<T> done;
    private final List<T> results = new ArrayList<>();
    private int started;

    public Tasks(String name, int threads) {
        pool = Executors.newFixedThreadPool(
                Math.max(1, threads),
                Thread.ofPlatform().name(name + "-", 0).daemon().factory());
        done = new ExecutorCompletionService<>(pool);
    }

    /// Deals the items out in turn to at most `hands` lists.
    public static <I> List<List<I>> deal(List<I> items, int hands) {
        return IntStream.range(0, Math.min(hands, items.size()))
                .mapToObj(hand -> IntStream.range(0, items.size())
                        .filter(i -> i % hands == hand)
                        .mapToObj(items::get)
                        .toList())
                .toList();
    }

    public void start(Callable<T> task) {
        var _ = done.submit(task);
        started++;
    }

    /// Waits for so long, or until a task ends, and throws if that one failed.
    public void watch(Duration time) throws InterruptedException {
        Future<T> ended = done.poll(time.toNanos(), TimeUnit.NANOSECONDS);
        if (ended != null) {
            collect(ended);
        }
    }

    /// The results in the order that they came. Throws the first failure without waiting for the rest.
    public List<T> join() throws InterruptedException {
        while (results.size() < started) {
            collect(done.take());
        }
        return List.copyOf(results);
    }

    private void collect(Future<T> ended) throws InterruptedException {
        try {
            results.add(ended.get());
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        }
    }

    /// Interrupts the tasks that still run.
    @Override
    public void close() {
        pool.shutdownNow();
    }
}
