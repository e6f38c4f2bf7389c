package dev.tidewater.sim.state;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CellSearch;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.StateBackend.Urgency;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Changed cells over a stack of files, some of which may still be only in the store.
final class SimBin implements BinState {
    private final SimBackend backend;
    private final LaneId lane;
    private final List<SimFile> files;
    private final List<SimFile> missing = new ArrayList<>();

    /// Those of its files that its base does not name, so that its next checkpoint has to store them again.
    private final Set<SimFile> unstored = new HashSet<>();

    private final Set<ByteBuffer> fetching = new HashSet<>();
    private final Set<ByteBuffer> fetched = new HashSet<>();
    private final Map<ByteBuffer, Long> usedMs = new HashMap<>();
    private Map<ByteBuffer, byte[]> changed = new HashMap<>();
    private Urgency urgency;
    private boolean closed;
    private boolean hasStartedFetch;
    private @Nullable String damage;

    SimBin(SimBackend backend, LaneId lane, List<SimFile> restored, Urgency urgency) {
        this.backend = backend;
        this.lane = lane;
        this.files = new ArrayList<>(restored);
        this.urgency = urgency;
        restored.stream()
                .filter(file -> !backend.disk.files.contains(file.original))
                .forEach(missing::add);
        copyNext();
    }

    @Override
    public Lookup get(Slice name, ByteWriter into) {
        ByteBuffer cell = cell(name);
        byte[] value = changed.get(cell);
        boolean isEvicted = backend.hasEvicted(usedMs.get(cell));
        if ((isEvicted || (value == null && !files.isEmpty())) && isCold(cell, isEvicted)) {
            return Lookup.COLD;
        }
        usedMs.computeIfPresent(cell, (_, _) -> backend.nowMs());
        for (int i = files.size() - 1; value == null && i >= 0; i--) {
            value = files.get(i).cells.get(cell);
        }
        if (value == null || SimFile.isRemoved(value)) {
            return Lookup.ABSENT;
        }
        into.putBytes(value);
        return Lookup.FOUND;
    }

    @Override
    public boolean hasStartedFetch() {
        return hasStartedFetch;
    }

    private boolean isCold(ByteBuffer cell, boolean isEvicted) {
        hasStartedFetch = false;
        if (damage != null || fetching.contains(cell)) {
            return true;
        }
        if (fetched.contains(cell) || (missing.isEmpty() && !isEvicted && !backend.missesMemory())) {
            return false;
        }
        fetching.add(cell);
        hasStartedFetch = true;
        Runnable arrive = () -> {
            fetching.remove(cell);
            fetched.add(cell);
        };
        if (missing.isEmpty()) {
            backend.fromDisk(arrive);
        } else {
            backend.atStore(0, () -> {
                missing.forEach(this::check);
                arrive.run();
            });
        }
        return true;
    }

    private void copyNext() {
        if (missing.isEmpty() || closed || damage != null) {
            return;
        }
        SimFile file = missing.getLast();
        backend.atStore(urgency == Urgency.PACED ? file.bytes : 0, () -> {
            if (missing.contains(file) && check(file)) {
                missing.remove(file);
                backend.disk.onDownloaded(file);
                copyNext();
            }
        });
    }

    private boolean check(SimFile file) {
        boolean readable = backend.store.read(lane, file);
        if (!readable) {
            damage("a file of " + file.writtenFor + " is corrupt or gone");
        }
        return readable;
    }

    void hurry() {
        if (urgency == Urgency.PACED) {
            urgency = Urgency.NOW;
            copyNext();
        }
    }

    void damage(String reason) {
        damage = reason;
        backend.onDamage();
    }

    /// Turns the changed cells into a file, and returns all of the bin's files.
    List<SimFile> seal(CheckpointId id, int mergeAtFiles) {
        requireOpen();
        Map<ByteBuffer, byte[]> cells = changed;
        if (!cells.isEmpty()) {
            changed = new HashMap<>();
            if (files.size() >= mergeAtFiles && missing.isEmpty()) {
                addStored(cells);
                files.clear();
            }
            files.add(new SimFile(id, cells));
            backend.disk.files.add(files.getLast());
            fetched.clear();
        }
        files.replaceAll(file -> unstored.contains(file) ? new SimFile(id, file) : file);
        unstored.clear();
        return List.copyOf(files);
    }

    Map<ByteBuffer, byte[]> allCells() {
        Map<ByteBuffer, byte[]> cells = new HashMap<>(changed);
        addStored(cells);
        return cells;
    }

    private void addStored(Map<ByteBuffer, byte[]> newer) {
        files.reversed().forEach(file -> file.cells.forEach(newer::putIfAbsent));
        newer.values().removeIf(SimFile::isRemoved);
    }

    /// Takes back what was sealed for a checkpoint that has failed.
    void unseal(CheckpointId id) {
        files.stream().filter(file -> file.writtenFor.equals(id)).forEach(unstored::add);
    }

    @Override
    public void put(Slice name, Slice value) {
        changed.put(cell(name), value.toArray());
        usedMs.put(cell(name), backend.nowMs());
        backend.onWrite();
    }

    @Override
    public void remove(Slice name) {
        changed.put(cell(name), SimFile.REMOVED);
        backend.onWrite();
    }

    /// It looks only once it is asked, and then after a read of the disk.
    @Override
    public CellSearch search(CellSearch.Filter filter) {
        return new CellSearch() {
            private final Set<ByteBuffer> passed = new HashSet<>();
            private @Nullable ByteBuffer current;
            private boolean hasRead;

            @Override
            public @Nullable Slice peek() {
                if (!hasRead) {
                    backend.fromDisk(() -> hasRead = true);
                }
                current = hasRead ? next() : null;
                return current == null ? null : sliceOf(current);
            }

            private @Nullable ByteBuffer next() {
                return allCells().entrySet().stream()
                        .filter(cell -> !passed.contains(cell.getKey()))
                        .filter(cell -> filter.mayWant(sliceOf(cell.getKey()), Slice.of(cell.getValue())))
                        .map(Map.Entry::getKey)
                        .min(ByteBuffer::compareTo)
                        .orElse(null);
            }

            @Override
            public void advance() {
                passed.add(requireNonNull(current));
            }

            @Override
            public boolean isOver() {
                return hasRead && next() == null;
            }

            @Override
            public void close() {}
        };
    }

    @SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole array.
    private static Slice sliceOf(ByteBuffer name) {
        return Slice.of(name.array());
    }

    private ByteBuffer cell(Slice name) {
        requireOpen();
        return ByteBuffer.wrap(name.toArray());
    }

    private void requireOpen() {
        if (closed) {
            throw new IllegalStateException("a closed bin of lane " + lane + " was used");
        }
    }

    @Override
    public long sizeBytes() {
        return SimFile.bytesOf(changed) + SimFile.bytesOf(files);
    }

    boolean dropBase() {
        if (isWarm()) {
            unstored.addAll(files);
        }
        return isWarm();
    }

    /// Counts on those of its files that a checkpoint has too, and returns the others that the checkpoint has.
    List<SimFile> rebase(List<SimFile> named) {
        requireOpen();
        Map<SimFile, SimFile> byOriginal = new HashMap<>();
        named.forEach(file -> byOriginal.put(file.original, file));
        files.replaceAll(file -> byOriginal.getOrDefault(file.original, file));
        named.forEach(unstored::remove);
        return named.stream().filter(file -> !files.contains(file)).toList();
    }

    @Override
    public long missingBytes() {
        return SimFile.bytesOf(missing) + missing.size();
    }

    @Override
    public boolean isWarm() {
        return missing.isEmpty();
    }

    @Override
    public @Nullable String damage() {
        return damage;
    }

    @Override
    public void close() {
        closed = true;
        backend.forget(this);
    }
}
