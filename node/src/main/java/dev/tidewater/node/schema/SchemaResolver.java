package dev.tidewater.node.schema;

import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.schema.SchemaCatalog;
import dev.tidewater.core.schema.SchemaFact;
import dev.tidewater.core.schema.SchemaWant;
import dev.tidewater.core.schema.SchemasView;
import dev.tidewater.kafka.Causes;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.http.Unavailable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A coordinator's thread that fetches the schemas which workers ask for. No other node calls the registry. It decides
/// nothing by itself, so it needs no term: see [SchemaLog].
public final class SchemaResolver implements Runnable, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SchemaResolver.class);

    /// How long a worker's question stays open.
    static final Duration QUESTION_TIME = Duration.ofSeconds(1);

    private static final Duration POLL = Duration.ofMillis(5);
    private static final long IDLE_MS = 100;

    /// One fact is compared with the registry so often, and each no more often than the store is looked at.
    private static final long AUDIT_MS = 200;

    private static final long REFRESH_MS = 10_000;

    private final SchemaLog log;
    private final @Nullable RegistryClient registry;
    private final Supplier<Optional<String>> newestVersion;

    /// Only facts that the store has.
    private final SchemaCatalog settled = new SchemaCatalog(List.of());

    private final SchemaWaits waits = new SchemaWaits(SchemaResolver::nowMs);
    private final Semaphore news = new Semaphore(0);
    private final Queue<SchemaFact> unaudited = new ArrayDeque<>();

    /// By the name of their fact.
    private final Map<String, String> findings = new ConcurrentHashMap<>();

    private final AtomicLong failedRequests = new AtomicLong();
    private @Nullable String newest;
    private long auditDueMs = nowMs();
    private long refreshDueMs = nowMs();

    /// `newestVersion` gives the id of the job's newest version, or none unless this coordinator leads.
    public SchemaResolver(Config config, SchemaLog log, Supplier<Optional<String>> newestVersion) {
        this.log = log;
        this.registry = config.find(Setting.REGISTRY).isPresent() ? new RegistryClient(config) : null;
        this.newestVersion = newestVersion;
    }

    private static long nowMs() {
        return System.nanoTime() / 1_000_000;
    }

    /// A worker's question. It blocks for a moment, and is empty if the worker has to ask again.
    public Optional<SchemaFact> find(SchemaWant want) {
        if (settled.answerTo(want).isEmpty()) {
            waits.note(want);
            news.release();
            Waits.until(QUESTION_TIME, POLL, () -> settled.answerTo(want).isPresent());
        }
        return settled.answerTo(want);
    }

    /// Has the versions that wait for these ids reject their records, and returns the ids for which that has counted.
    /// With none, it takes those that the registry denies.
    public List<Integer> giveUp(Set<Integer> named) {
        List<Integer> chosen = waits.views().stream()
                .filter(each -> named.isEmpty() ? each.isDenied() : named.contains(each.id()))
                .map(SchemasView.Awaited::id)
                .toList();
        if (!chosen.containsAll(named)) {
            throw new UserError("No input waits for some of these schemas. `tidewater schemas` lists those that do.");
        }
        List<SchemaFact.GivenUp> proposals = waits.all().stream()
                .<SchemaFact.GivenUp>mapMulti((want, all) -> {
                    if (want instanceof SchemaWant.Id(int id, String version) && chosen.contains(id)) {
                        all.accept(new SchemaFact.GivenUp(id, version));
                    }
                })
                .toList();
        decide(proposals);
        return proposals.stream()
                .filter(fact -> settled.has(fact.name()))
                .map(SchemaFact.GivenUp::id)
                .distinct()
                .sorted()
                .toList();
    }

    /// Has the versions that wait for an id above this one reject all such ids.
    public void giveUpAbove(int highest) {
        List<SchemaFact.GivenUpAbove> proposals = waits.all().stream()
                .<SchemaFact.GivenUpAbove>mapMulti((want, all) -> {
                    if (want instanceof SchemaWant.Id(int id, String version) && id > highest) {
                        all.accept(new SchemaFact.GivenUpAbove(highest, version));
                    }
                })
                .distinct()
                .toList();
        if (proposals.isEmpty()) {
            throw new UserError("No input waits for an id above " + highest + ".");
        }
        decide(proposals);
        if (!settled.facts().containsAll(proposals)) {
            throw new UserError(
                    "The job has stored a schema above that id, or this version has a limit already. See `tidewater schemas`.");
        }
    }

    private void decide(List<? extends SchemaFact> proposals) {
        try {
            settle(proposals);
        } catch (IOException | KafkaException e) {
            throw new Unavailable("The decision may not have been stored. Give the command again: " + Causes.of(e), e);
        }
    }

    private void settle(List<? extends SchemaFact> proposals) throws IOException {
        synchronized (log) {
            // A known id names the versions that gave it up, so the order does not matter.
            log.settle(proposals).facts().forEach(settled::add);
        }
        waits.endIf(want -> settled.answerTo(want).isPresent());
    }

    @Override
    public void run() {
        for (String told = ""; ; ) {
            awaitNews();
            List<SchemaWant> due = waits.takeDue();
            try {
                if (!due.isEmpty()) {
                    settle(fetch(due));
                } else if (registry != null && nowMs() >= auditDueMs) {
                    auditDueMs = nowMs() + AUDIT_MS;
                    audit(registry);
                }
            } catch (IOException | UncheckedIOException | KafkaException | LogGapException | Unavailable e) {
                String reason = "the leader cannot store schemas: " + Causes.of(e);
                due.forEach(want -> waits.explain(want, reason));
                if (!reason.equals(told)) {
                    told = reason;
                    LOG.warn("For now, {}", reason);
                }
            }
        }
    }

    private void awaitNews() {
        try {
            var _ = news.tryAcquire(IDLE_MS, TimeUnit.MILLISECONDS);
            news.drainPermits();
        } catch (InterruptedException e) {
            throw new UserError("Interrupted.", e);
        }
    }

    /// A registry that is away is not asked again in the same round.
    private List<SchemaFact> fetch(List<SchemaWant> due) {
        List<SchemaFact> found = new ArrayList<>();
        Map<Integer, String> outcomes = new HashMap<>();
        String outage = registry == null ? "the leading coordinator has no setting 'registry'" : null;
        for (SchemaWant want : due) {
            if (!(want instanceof SchemaWant.Id(int id, String _))) {
                waits.explain(
                        want, "the store and Kafka have both lost it. An upgrade with the same jar registers it again");
                continue;
            }
            if (registry != null && outage == null && !outcomes.containsKey(id)) {
                try {
                    Optional<SchemaFact> fact = registry.fetch(id).map(schema -> new SchemaFact.Known(id, schema));
                    fact.ifPresent(found::add);
                    outcomes.put(id, fact.isPresent() ? "it is being stored" : SchemaWaits.DENIED);
                } catch (RegistryException e) {
                    failedRequests.incrementAndGet();
                    outcomes.put(id, e.phrase());
                    outage = e.isAboutRequest ? null : e.phrase();
                }
            }
            waits.explain(want, outcomes.getOrDefault(id, String.valueOf(outage)));
        }
        return found;
    }

    private void audit(RegistryClient client) throws IOException {
        if (nowMs() >= refreshDueMs) {
            refreshDueMs = nowMs() + REFRESH_MS;
            newest = newestVersion.get().orElse(null);
            if (newest != null && unaudited.isEmpty()) {
                settle(List.of());
                unaudited.addAll(settled.facts());
            }
        }
        String version = newest;
        SchemaFact fact = unaudited.poll();
        if (fact != null && version != null) {
            try {
                SchemaAudit.check(fact, version, client)
                        .ifPresentOrElse(text -> findings.put(fact.name(), text), () -> findings.remove(fact.name()));
            } catch (RegistryException _) {
                failedRequests.incrementAndGet();
                auditDueMs = nowMs() + REFRESH_MS;
            }
        }
    }

    public SchemasView view() {
        List<Integer> known = new ArrayList<>();
        List<Integer> givenUp = new ArrayList<>();
        List<Integer> limits = new ArrayList<>();
        List<SchemaFact.Registered> sinks = new ArrayList<>();
        for (SchemaFact fact : settled.facts()) {
            switch (fact) {
                case SchemaFact.Known each -> known.add(each.id());
                case SchemaFact.GivenUp each -> givenUp.add(each.id());
                case SchemaFact.GivenUpAbove each -> limits.add(each.highest());
                case SchemaFact.Registered each -> sinks.add(each);
            }
        }
        return new SchemasView(
                known.stream().sorted().toList(),
                sinks,
                givenUp.stream().distinct().sorted().toList(),
                limits,
                waits.views(),
                failedRequests.get());
    }

    /// For the status.
    public List<String> problems() {
        return Stream.concat(
                        waits.problems().stream(),
                        findings.values().stream().sorted().limit(4))
                .toList();
    }

    @Override
    public void close() {
        synchronized (log) {
            log.close();
        }
        if (registry != null) {
            registry.close();
        }
    }
}
