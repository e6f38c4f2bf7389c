package dev.tidewater.tools;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/// Tasks that run side by side and fail together.
public final class Tasks<T> implements AutoCloseable {
    private final ExecutorService pool;
    private final CompletionService<T> done;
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

    /// The results in the order that they came. Throws the first failure without waiting for the rest.
    public List<T> join() throws InterruptedException {
        List<T> results = new ArrayList<>();
        for (; started > 0; started--) {
            try {
                results.add(done.take().get());
            } catch (ExecutionException e) {
                throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
            }
        }
        return results;
    }

    /// Interrupts the tasks that still run.
    @Override
    public void close() {
        pool.shutdownNow();
    }
}
