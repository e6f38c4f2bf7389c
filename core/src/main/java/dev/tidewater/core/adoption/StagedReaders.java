package dev.tidewater.core.adoption;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// All that one process does with the records of one sink that the job writes for itself, as a state machine. It needs
/// a log of its own, so that no fence, refusal or slow broker there touches a lane. After a [#failure], its driver
/// starts another on a new log.
public interface StagedReaders extends AutoCloseable {
    /// How long its driver may wait for I/O.
    long IDLE_NS = 20_000_000;

    /// Does a bounded amount of work, and returns whether there may be more to do at once.
    ///
    /// @param wanted the partitions, of any sinks, that this process should read
    boolean doWork(Set<Partition> wanted);

    /// Whether it holds no partition, is claiming none, and has nothing under way.
    boolean isIdle();

    /// Why it has stopped for good, or null. Its log must then send nothing more.
    @Nullable
    String failure();

    @Override
    void close();

    /// Why a log is of no more use, or null.
    static @Nullable String failureOf(Log log) {
        var losses = log.landmarks().losses();
        return losses.isEmpty() ? log.failure() : losses.getFirst().lossText();
    }
}
