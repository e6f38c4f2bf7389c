package dev.tidewater.broker;

import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Asks several brokers at once.
final class Poll {
    private static final Logger LOG = LoggerFactory.getLogger(Poll.class);

    private Poll() {}

    interface Ask<T> {
        T of(int broker) throws IOException;
    }

    /// Returns the answers of those that gave one.
    static <T> NavigableMap<Integer, T> each(Collection<Integer> brokers, Ask<T> ask) {
        Map<Integer, T> answers = new ConcurrentHashMap<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            brokers.forEach(broker -> threads.execute(() -> {
                try {
                    answers.put(broker, ask.of(broker));
                } catch (IOException e) {
                    LOG.debug("Broker {} did not answer", broker, e);
                }
            }));
        }
        return new TreeMap<>(answers);
    }
}
