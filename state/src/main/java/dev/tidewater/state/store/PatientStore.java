package dev.tidewater.state.store;

import dev.tidewater.state.store.S3Store.Call;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Repeats for a minute each call that a server has failed to answer. It is for long work that nothing else takes up
/// again, such as a division. A refusal, or a file that is missing, still fails at once.
public record PatientStore(CheckpointStore store) implements CheckpointStore {
    private static final Logger LOG = LoggerFactory.getLogger(PatientStore.class);
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration FIRST_PAUSE = Duration.ofMillis(125);

    private <T> T repeat(Call<T> call) throws IOException {
        long startNs = System.nanoTime();
        for (Duration pause = FIRST_PAUSE; ; pause = pause.multipliedBy(2)) {
            try {
                return call.run();
            } catch (IOException e) {
                if (!S3Store.mayPass(e) || System.nanoTime() - startNs > PATIENCE.toNanos()) {
                    throw e;
                }
                LOG.warn("Waiting for {}: {}", store, e.getMessage());
            }
            S3Store.pause(pause);
        }
    }

    @Override
    public void put(String folder, String name, Content content) throws IOException {
        var _ = repeat(() -> {
            store.put(folder, name, content);
            return true;
        });
    }

    @Override
    public byte[] get(String folder, String name) throws IOException {
        return repeat(() -> store.get(folder, name));
    }

    @Override
    public void read(String folder, String name, long offset, byte[] into, int length) throws IOException {
        var _ = repeat(() -> {
            store.read(folder, name, offset, into, length);
            return true;
        });
    }

    @Override
    public List<String> list(String folder) throws IOException {
        return repeat(() -> store.list(folder));
    }

    @Override
    public List<String> folders() throws IOException {
        return repeat(store::folders);
    }

    @Override
    public void delete(String folder, String name) throws IOException {
        deleteAll(folder, List.of(name));
    }

    @Override
    public void deleteAll(String folder, List<String> names) throws IOException {
        var _ = repeat(() -> {
            store.deleteAll(folder, names);
            return true;
        });
    }

    @Override
    public void removeIfEmpty() throws IOException {
        store.removeIfEmpty();
    }

    @Override
    public int requestBytes() {
        return store.requestBytes();
    }

    @Override
    public void close() {
        store.close();
    }

    @Override
    public String toString() {
        return store.toString();
    }
}
