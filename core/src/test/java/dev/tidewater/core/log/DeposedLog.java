package dev.tidewater.core.log;

import dev.tidewater.core.base.Clock;

/// A log whose [#PARTITION] has three records, of which its deposed leader knows one.
public final class DeposedLog {
    public static final Partition PARTITION = new Partition("in", 0);

    private DeposedLog() {}

    public static MemoryLog create() {
        MemoryLog log = new MemoryLog(new MemoryLog.Topics(), 1, new Clock() {
            @Override
            public long nowNs() {
                return 0;
            }

            @Override
            public long wallMs() {
                return 0;
            }
        });
        for (int i = 0; i < 3; i++) {
            log.appender(PARTITION).append(new Slice(), Slice.of(new byte[1]));
        }
        log.deposed.put(PARTITION, 1);
        return log;
    }
}
