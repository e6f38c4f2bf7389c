package dev.tidewater.sim.state;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.US;

import dev.tidewater.core.state.StateBackend;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Machine;
import dev.tidewater.state.Backend;
import dev.tidewater.state.StateHost;
import dev.tidewater.state.disk.Disk;
import dev.tidewater.state.format.Sizes;
import dev.tidewater.state.io.Scheduler;
import dev.tidewater.state.store.CheckpointStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// The production [StateHost] over a disk in memory, with its background tasks run in a seeded order.
final class RealDrive implements Drive {
    private static final int CLEAN_UP_ROUNDS = 8;

    private final Machine machine;
    private final CheckpointStore store;
    private final Dice dice;
    private final StateHabits habits;
    private Folder folder = new Folder();
    private Folder backup = new Folder();
    private boolean full;
    private @Nullable Running running;

    RealDrive(Machine machine, CheckpointStore store, Dice dice, StateHabits habits) {
        this.machine = machine;
        this.store = store;
        this.dice = dice;
        this.habits = habits;
    }

    @Override
    public StateBackend open(long writer, Actor thread) {
        if (running == null) {
            running = new Running();
        }
        running.backends.add(running.host.backend(writer, thread::wake));
        return running.backends.getLast();
    }

    @Override
    public void close(StateBackend backend) {
        ((Backend) backend).close();
    }

    @Override
    public void abandon() {
        if (running != null) {
            // The dead process still has to free its native memory, and must not tidy up the disk while it does.
            folder = copyOf(folder);
            running.freeMemory();
            running = null;
        }
    }

    private static Folder copyOf(Folder original) {
        Folder copy = new Folder();
        copy.files.putAll(original.files);
        return copy;
    }

    @Override
    public void wipe() {
        folder.files.clear();
    }

    @Override
    public void swapForOld() {
        Folder old = backup;
        backup = folder;
        folder = old;
    }

    @Override
    public void setFull(boolean nowFull) {
        full = nowFull;
    }

    @Override
    public void corrupt() {
        folder.corrupt(name -> name.hashCode() % 2 == 0);
    }

    /// What one process has.
    private final class Running implements Scheduler, Disk {
        final Folder mounted = folder;
        final Actor ioThreads = machine.newActor();
        final List<Runnable> tasks = new ArrayList<>();
        final List<Backend> backends = new ArrayList<>();
        final StateHost host;

        Running() {
            Sizes sizes = dice.chance(0.5) ? Sizes.DEFAULT : new Sizes(4 << 10, 8 << 10);
            try {
                host = new StateHost(
                        "job", this, store, StateHost.MIN_MEMORY_BYTES, this, machine, sizes, dice.anyLong());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void schedule(Pool pool, long delayNs, Runnable task) {
            long tookNs = switch (pool) {
                case DISK_READ, FLUSH, UPKEEP, TRANSFER -> dice.between(50, 1_000) * US;
                case STORE -> dice.scale(MS, habits.storeNs());
            };
            tasks.add(task);
            ioThreads.postAfter(delayNs + tookNs, () -> {
                tasks.remove(task);
                task.run();
            });
        }

        void freeMemory() {
            backends.forEach(Backend::close);
            for (int round = 0; round < CLEAN_UP_ROUNDS; round++) {
                List<Runnable> due = List.copyOf(tasks);
                tasks.clear();
                due.forEach(Runnable::run);
            }
            try {
                host.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public Map<String, Long> list() {
            Map<String, Long> lengths = new TreeMap<>();
            mounted.files.forEach((name, bytes) -> lengths.put(name, (long) bytes.length));
            return lengths;
        }

        @Override
        public OutputStream create(String name) throws IOException {
            if (full) {
                throw new IOException("no space left on device");
            }
            return new ByteArrayOutputStream() {
                @Override
                public void close() {
                    mounted.files.put(name, toByteArray());
                }
            };
        }

        @Override
        public void read(String name, long offset, byte[] into, int length) throws IOException {
            mounted.read(name, offset, into, length);
        }

        @Override
        public void delete(String name) {
            mounted.files.remove(name);
        }

        @Override
        public void close() {}
    }
}
