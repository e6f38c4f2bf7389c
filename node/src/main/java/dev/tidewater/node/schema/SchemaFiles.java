package dev.tidewater.node.schema;

import dev.tidewater.core.schema.SchemaFact;
import dev.tidewater.node.job.PackedJson;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/// The store's file for each fact that has counted. Names begin with the job's id, since a creation that failed may
/// have
/// left some. Every method blocks.
record SchemaFiles(CheckpointStore store, String job) {
    private static final String FOLDER = "schemas";
    private static final String SUFFIX = ".1";
    private static final int AT_ONCE = 8;

    void put(SchemaFact fact) throws IOException {
        PackedJson.put(store, FOLDER, prefix() + fact.name() + SUFFIX, fact);
    }

    /// Empty if it is gone or damaged.
    Optional<SchemaFact> find(String name) throws IOException {
        return PackedJson.find(store, FOLDER, prefix() + name + SUFFIX, SchemaFact.class);
    }

    /// The same for many, which it reads side by side.
    List<SchemaFact> findAll(Collection<String> names) throws IOException {
        try {
            return names.stream()
                    .gather(Gatherers.mapConcurrent(AT_ONCE, this::findUnchecked))
                    .flatMap(Optional::stream)
                    .toList();
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private Optional<SchemaFact> findUnchecked(String name) {
        try {
            return find(name);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<String> names() throws IOException {
        return store.list(FOLDER).stream()
                .filter(file -> file.startsWith(prefix()) && file.endsWith(SUFFIX))
                .map(file -> file.substring(prefix().length(), file.length() - SUFFIX.length()))
                .toList();
    }

    private String prefix() {
        return job + ".";
    }
}
