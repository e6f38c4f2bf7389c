package dev.tidewater.core.bridge;

import dev.tidewater.core.log.Cleanup;
import dev.tidewater.core.log.Log;

/// For how long a topic kept its tombstones when its reader was last level. Raising that later brings none back.
public final class TombstoneLife {
    private static final long ASK_MS = 10_000;

    private final Log log;
    private final String topic;
    private long knownMs;
    private long askedMs;

    /// @param recordedMs an earlier reader's [#knownMs]
    public TombstoneLife(Log log, String topic, long recordedMs) {
        this.log = log;
        this.topic = topic;
        this.knownMs = recordedMs;
    }

    /// Call it often.
    public void review(boolean isLevel, long nowMs) {
        Cleanup cleanup = (isLevel || knownMs == 0) && Math.abs(nowMs - askedMs) >= ASK_MS ? log.cleanup(topic) : null;
        if (cleanup != null) {
            knownMs = cleanup.tombstoneMs();
            askedMs = nowMs;
        }
    }

    /// 0 if it is not known.
    public long knownMs() {
        return knownMs;
    }

    /// The least time for which the unread tombstones have been kept, given the topic's present settings.
    public long leastMs(Cleanup present) {
        return knownMs == 0 ? present.tombstoneMs() : Math.min(knownMs, present.tombstoneMs());
    }
}
