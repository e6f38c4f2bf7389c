package dev.tidewater.core.bin;

/// Heap that a lane's bins may borrow beyond their even shares. Keys are uneven, most of all after a re-keying, and a
/// busy bin would otherwise write pages only to read them back a moment later.
public final class AgendaReserve {
    private long freeBytes;

    public AgendaReserve(long bytes) {
        freeBytes = bytes;
    }

    boolean lend(long bytes) {
        boolean hasEnough = bytes <= freeBytes;
        freeBytes -= hasEnough ? bytes : 0;
        return hasEnough;
    }

    void takeBack(long bytes) {
        freeBytes += bytes;
    }
}
