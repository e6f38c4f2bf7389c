package dev.tidewater.node.job;

import dev.tidewater.node.config.UserError;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;

/// A job's store, which counts as away until it is known to be no other job's. That is checked at its first use, since
/// a node must be able to start without it.
public final class ClaimedStore implements CheckpointStore {
    private final CheckpointStore store;
    private final String job;
    private final UnaryOperator<String> folders;
    private volatile boolean isClaimed;

    /// @param job its id
    public ClaimedStore(CheckpointStore store, String job) {
        this(store, job, UnaryOperator.identity());
    }

    /// @param folders gives the name that each has in the store
    public ClaimedStore(CheckpointStore store, String job, UnaryOperator<String> folders) {
        this.folders = folders;
        this.store = store;
        this.job = job;
    }

    private CheckpointStore claimed() throws IOException {
        if (!isClaimed) {
            try {
                StoreClaim.claim(store, store.toString(), job);
            } catch (UserError e) {
                throw new IOException(e.getMessage(), e);
            }
            isClaimed = true;
        }
        return store;
    }

    @Override
    public void put(String folder, String name, Content content) throws IOException {
        claimed().put(folders.apply(folder), name, content);
    }

    @Override
    public byte[] get(String folder, String name) throws IOException {
        return claimed().get(folders.apply(folder), name);
    }

    @Override
    public void read(String folder, String name, long offset, byte[] into, int length) throws IOException {
        claimed().read(folders.apply(folder), name, offset, into, length);
    }

    @Override
    public List<String> list(String folder) throws IOException {
        return claimed().list(folders.apply(folder));
    }

    @Override
    public void delete(String folder, String name) throws IOException {
        claimed().delete(folders.apply(folder), name);
    }

    @Override
    public void deleteAll(String folder, List<String> names) throws IOException {
        claimed().deleteAll(folders.apply(folder), names);
    }

    @Override
    public int requestBytes() {
        return store.requestBytes();
    }

    @Override
    public void avoidPageCache() {
        store.avoidPageCache();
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
