package dev.tidewater.core.migration;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.HeapLog;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Stage;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Lets a writer run one lane without changing anything. It reads the real input, but its ledger is in memory, and
/// whatever else it appends goes only to a listener.
public final class SandboxLog implements Log {
    /// Hears of a record that would have been appended.
    public interface Listener {
        void onAppend(Partition partition, LogRecord record);
    }

    private final Log real;
    private final Stage stage;
    private final Partition ledger;
    private final Log own;

    public SandboxLog(Log real, Stage stage, Partition ledger, Listener listener) {
        this.real = real;
        this.stage = stage;
        this.ledger = ledger;
        this.own = new HeapLog(() -> 0, (partition, record) -> {
            if (!partition.equals(ledger)) {
                listener.onAppend(partition, record);
            }
            return partition.equals(ledger);
        });
    }

    @Override
    public long producerId() {
        return real.producerId();
    }

    @Override
    public LogReader read(Partition partition, long offset, Isolation isolation) {
        return (partition.equals(ledger) ? own : real).read(partition, offset, isolation);
    }

    @Override
    public Appender appender(Partition partition) {
        return own.appender(partition);
    }

    /// It hides the partitions that the lane's topic has gained, for which a writer would halt the lane.
    @Override
    public int partitions(String topic) {
        return topic.equals(stage.topic()) ? stage.partitions() : real.partitions(topic);
    }

    @Override
    public CompletableFuture<Long> endOffset(Partition partition) {
        return (partition.equals(ledger) ? own : real).endOffset(partition);
    }

    @Override
    public CompletableFuture<Long> fence(Partition partition, long producerId) {
        return own.fence(partition, producerId);
    }

    @Override
    public @Nullable String failure() {
        return null;
    }

    @Override
    public long stalledMs() {
        return real.stalledMs();
    }
}
