package dev.tidewater.sim.state;

import dev.tidewater.core.state.StateBackend;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Network;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// The files of a [SimStore] that a worker has copies of.
public final class SimDrive implements Drive {
    final Set<SimFile> files = new HashSet<>();
    private final SimStore store;
    private final Network network;
    private final Dice dice;
    private final StateHabits habits;
    private final List<SimBackend> backends = new ArrayList<>();
    private Set<SimFile> backup = Set.of();
    private boolean full;
    private boolean slow;
    private long uploadedBytes;
    private long downloadedBytes;

    SimDrive(SimStore store, Network network, Dice dice, StateHabits habits) {
        this.store = store;
        this.network = network;
        this.dice = dice;
        this.habits = habits;
    }

    @Override
    public StateBackend open(long writer, Actor thread) {
        backends.add(new SimBackend(store, this, thread, network, dice, habits));
        return backends.getLast();
    }

    @Override
    public void close(StateBackend backend) {
        backends.removeIf(backend::equals);
    }

    @Override
    public void abandon() {
        backends.clear();
    }

    @Override
    public void wipe() {
        files.clear();
    }

    @Override
    public void swapForOld() {
        Set<SimFile> old = backup;
        backup = new HashSet<>(files);
        files.clear();
        files.addAll(old);
    }

    void onUploaded(List<SimFile> written) {
        uploadedBytes += SimFile.bytesOf(written);
    }

    void onDownloaded(SimFile file) {
        files.add(file.original);
        downloadedBytes += file.bytes;
    }

    /// By all of its worker's checkpoints so far.
    public long uploadedBytes() {
        return uploadedBytes;
    }

    public long downloadedBytes() {
        return downloadedBytes;
    }

    boolean isFull() {
        return full;
    }

    @Override
    public void setFull(boolean nowFull) {
        full = nowFull;
    }

    boolean isSlow() {
        return slow;
    }

    @Override
    public void setSlow(boolean nowSlow) {
        slow = nowSlow;
    }

    @Override
    public void corrupt() {
        files.clear();
        backends.forEach(SimBackend::damageOneBin);
    }
}
