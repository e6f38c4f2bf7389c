package dev.tidewater.node.schema;

import dev.tidewater.core.schema.SchemaCatalog;
import dev.tidewater.core.schema.SchemaFact;
import dev.tidewater.core.schema.SchemaWant;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.node.Waits;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Gives all versions in a process their schemas. It looks for each that an input lacks in the background, first in the
/// store, for as long as inputs go on asking. It never calls a registry.
public final class SchemaFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(SchemaFetcher.class);

    /// Further ones are looked for when they are asked for again, and there is room.
    private static final int MOST_WANTED = 256;

    private static final Duration RETRY = Duration.ofMillis(250);

    /// An input that waits is run again many times within this.
    private static final long FORGOTTEN_NS = Duration.ofSeconds(5).toNanos();

    private static final long REST_EVERY_NS = Duration.ofSeconds(10).toNanos();

    /// Where to turn for what the store lacks. It may block.
    public interface Fallback {
        Optional<SchemaFact> find(SchemaWant want) throws IOException;
    }

    private final SchemaCatalog catalog = new SchemaCatalog(List.of());
    private final String store;
    private final String job;
    private final Fallback fallback;

    /// With when an input last asked.
    private final Map<SchemaWant, Long> wanted = new ConcurrentHashMap<>();

    private final Queue<SchemaWant> fresh = new ConcurrentLinkedQueue<>();
    private final AtomicLong restDueNs = new AtomicLong(System.nanoTime());

    /// A thread that job code started would count as the job's, and have its class loader.
    private final Thread starter =
            Thread.ofPlatform().name("schema-fetcher").daemon().unstarted(this::startSearches);

    /// The store is given by its URL, and the job by its id.
    public SchemaFetcher(String store, String job, Fallback fallback) {
        this.store = store;
        this.job = job;
        this.fallback = fallback;
        starter.setContextClassLoader(SchemaFetcher.class.getClassLoader());
    }

    /// Gives a version its schemas. The id is its [dev.tidewater.core.model.JobVersion#id]
    public synchronized void serve(Graph version, String id) {
        if (version.schemas().isUsed() && starter.getState() == Thread.State.NEW) {
            starter.start();
        }
        version.schemas().readFrom(catalog.sourceOf(id, this::want));
    }

    private void want(SchemaWant want) {
        boolean hasRoom = wanted.size() < MOST_WANTED || wanted.containsKey(want);
        if (hasRoom && wanted.put(want, System.nanoTime()) == null) {
            fresh.add(want);
            LockSupport.unpark(starter);
        }
    }

    private void startSearches() {
        CheckpointStore attached = null;
        while (true) {
            SchemaWant want = fresh.poll();
            if (want == null) {
                LockSupport.park();
            } else {
                attached = attached == null ? CheckpointStore.attach(store) : attached;
                SchemaFiles files = new SchemaFiles(attached, job);
                Thread.ofVirtual().name("schema-search").start(() -> search(want, files));
            }
        }
    }

    private void search(SchemaWant want, SchemaFiles files) {
        for (String told = ""; catalog.answerTo(want).isEmpty() && isStillWanted(want); ) {
            try {
                if (!isStored(want, files)) {
                    fallback.find(want).ifPresentOrElse(catalog::add, () -> Waits.sleep(RETRY));
                }
            } catch (IOException | RuntimeException e) {
                if (!told.equals(e.toString())) {
                    told = e.toString();
                    LOG.warn("Still looking for the schema {}: {}", want, told);
                }
                Waits.sleep(RETRY);
            }
        }
        wanted.remove(want);
    }

    /// The fallback may know it while the store is away.
    private boolean isStored(SchemaWant want, SchemaFiles files) {
        try {
            for (String name : want.answers()) {
                files.find(name).ifPresent(catalog::add);
                if (catalog.answerTo(want).isPresent()) {
                    readRest(files);
                    return true;
                }
            }
        } catch (IOException e) {
            LOG.debug("The store does not give a schema", e);
        }
        return false;
    }

    /// A process that lacks one stored schema may be replaying, and would wait for each of the others in turn.
    private void readRest(SchemaFiles files) throws IOException {
        long nowNs = System.nanoTime();
        long dueNs = restDueNs.get();
        if (nowNs - dueNs >= 0 && restDueNs.compareAndSet(dueNs, nowNs + REST_EVERY_NS)) {
            files.findAll(files.names().stream()
                            .filter(name -> !catalog.has(name))
                            .toList())
                    .forEach(catalog::add);
        }
    }

    private boolean isStillWanted(SchemaWant want) {
        return System.nanoTime() - wanted.getOrDefault(want, 0L) < FORGOTTEN_NS;
    }
}
