package dev.tidewater.node.coordinator;

import dev.tidewater.kafka.KafkaLog;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Messages from other threads for a loop that waits on its log.
final class Inbox<T> {
    private static final int CAPACITY = 1 << 15;
    private static final int PER_TURN = 256;

    private final Queue<T> messages = new ArrayBlockingQueue<>(CAPACITY);
    private volatile @Nullable KafkaLog log;

    /// Says which log the loop waits on, if any.
    void waitOn(@Nullable KafkaLog current) {
        log = current;
    }

    /// Never blocks. When the loop is behind, the oldest messages are the ones that are lost.
    void deliver(T message) {
        while (!messages.offer(message)) {
            messages.poll();
        }
        wake();
    }

    void wake() {
        KafkaLog current = log;
        if (current != null) {
            current.wakeup();
        }
    }

    /// Hands over one turn's messages, and returns whether there were any.
    boolean take(Consumer<T> receiver) {
        for (int taken = 0; taken < PER_TURN; taken++) {
            T message = messages.poll();
            if (message == null) {
                return taken > 0;
            }
            receiver.accept(message);
        }
        return true;
    }
}
