package dev.tidewater.tools.bench;

import dev.tidewater.tools.Machine;
import java.util.concurrent.locks.StampedLock;

/// A machine that is only some threads of this process. They stop when they next [#pass].
final class Gate implements Machine {
    private final StampedLock lock = new StampedLock();

    void pass() {
        lock.unlockRead(lock.readLock());
    }

    @Override
    public void stop() {
        lock.asWriteLock().lock();
    }

    @Override
    public void resume() {
        lock.asWriteLock().unlock();
    }
}
