package dev.tidewater.tools.load;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A way to write to and read from Kafka. Each sender and receiver is for one thread.
public interface Client {
    Sender sender(String topic);

    /// Reads committed records from these offsets on.
    Receiver receiver(Map<Partition, Long> offsets);

    /// Appends each record once, with every replica's acknowledgement.
    interface Sender extends LaneTraffic.Records, AutoCloseable {
        /// Whether so much is unacknowledged that nothing more should be sent yet.
        boolean isFull();

        /// Sends what has been queued, and waits for at most this long.
        void work(long timeoutNs);

        /// Waits until everything is acknowledged, and throws if something cannot be.
        void flush();

        @Override
        void close();
    }

    /// Hands over records as they arrive.
    interface Receiver extends AutoCloseable {
        void poll(long timeoutNs, Handler handler);

        @Override
        void close();
    }

    /// Takes a record's value, and its position header if it has one.
    interface Handler {
        void onRecord(Partition partition, Slice value, @Nullable Slice position);
    }
}
