package dev.tidewater.state;

import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.state.format.Sizes;
import dev.tidewater.state.offline.CheckpointReader;
import dev.tidewater.state.savepoint.CheckpointExport;
import dev.tidewater.state.store.CheckpointStore;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/// Times a savepoint's scan of one of the fleet's bins, with one request at a time and with many. The store adds 30 ms
/// to each, and gives it 80 MB/s. Its class path needs `state`'s test classes.
public final class ScanTime {
    public static void main(String[] args) throws Exception {
        FakeFiles files = new FakeFiles();
        Driver driver = new Driver(new FakeTime(1), new FakeFiles(), files, 128 << 20, Sizes.DEFAULT, 1);
        BinState bin = driver.filled(0, 44_000, 1_040);
        CheckpointId id = driver.checkpoint(List.of(bin));
        for (int round = 0; round < 11; round++) {
            for (int cell = round; cell < 44_000; cell += 250) {
                driver.put(bin, cell, Driver.value(round, 1_040));
            }
            id = driver.checkpoint(List.of(bin));
        }
        AtomicInteger requests = new AtomicInteger();
        CheckpointStore slow = (CheckpointStore) Proxy.newProxyInstance(
                ScanTime.class.getClassLoader(), new Class<?>[] {CheckpointStore.class}, (_, method, given) -> {
                    if (method.getName().equals("read")) {
                        requests.incrementAndGet();
                        Thread.sleep(30 + (int) given[4] / 80_000);
                    }
                    return method.invoke(files, given);
                });
        Executor many = Executors.newFixedThreadPool(CheckpointExport.READERS, Thread.ofPlatform().daemon().factory());
        for (int run = 0; run < 6; run++) {
            requests.set(0);
            long startNs = System.nanoTime();
            new CheckpointReader(slow, Driver.LANE, id).scan(0, run % 2 == 0 ? Runnable::run : many, _ -> {});
            System.out.printf("%s: %d requests in %d ms%n", run % 2 == 0 ? "one" : "many", requests.get(), (System.nanoTime() - startNs) / 1_000_000);
        }
    }
}
