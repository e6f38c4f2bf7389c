package dev.tidewater.core.schema;

import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.schema.SchemaFact.GivenUp;
import dev.tidewater.core.schema.SchemaFact.GivenUpAbove;
import dev.tidewater.core.schema.SchemaFact.Known;
import dev.tidewater.core.schema.SchemaFact.Registered;
import dev.tidewater.internal.registry.SchemaAwaited;
import dev.tidewater.internal.registry.SchemaSource;
import dev.tidewater.internal.registry.SchemaText;
import dev.tidewater.internal.registry.SinkSchema;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/// Some of a job's [SchemaFact]s. No answer ever changes, so a process that has fewer facts only waits longer.
///
/// Proposed facts have to be added in one agreed order. Those that have counted can then be added to another catalog in
/// any order, and any of them alone gives the same answers. Thread-safe, and its readers take no lock.
public final class SchemaCatalog {
    private final Map<String, SchemaFact> byName = new ConcurrentHashMap<>();
    private final Map<Integer, Known> known = new ConcurrentHashMap<>();
    private final Map<String, Registered> sinks = new ConcurrentHashMap<>();
    private final Map<String, GivenUpAbove> limits = new ConcurrentHashMap<>();
    private final Map<Integer, Set<String>> givenUpIn = new HashMap<>();

    public SchemaCatalog(List<? extends SchemaFact> facts) {
        facts.forEach(this::add);
    }

    /// Does nothing if an earlier fact has settled the matter.
    public synchronized void add(SchemaFact fact) {
        if (byName.containsKey(fact.name())) {
            return;
        }
        switch (fact) {
            case Known(int id, SchemaText schema, List<String> earlier) -> {
                Set<String> versions = new TreeSet<>(earlier);
                versions.addAll(givenUpIn.getOrDefault(id, Set.of()));
                limits.values().stream()
                        .filter(limit -> id > limit.highest())
                        .forEach(limit -> versions.add(limit.version()));
                Known whole = new Known(id, schema, List.copyOf(versions));
                known.put(id, whole);
                byName.put(fact.name(), whole);
                versions.stream().map(each -> new GivenUp(id, each)).forEach(each -> byName.put(each.name(), each));
            }
            case GivenUp(int id, String version) -> {
                if (!known.containsKey(id)) {
                    givenUpIn.computeIfAbsent(id, _ -> new TreeSet<>()).add(version);
                    byName.put(fact.name(), fact);
                }
            }
            case GivenUpAbove limit -> {
                if (known.values().stream().noneMatch(each -> isBeyond(limit, each))) {
                    limits.put(limit.version(), limit);
                    byName.put(fact.name(), fact);
                }
            }
            case Registered sink -> {
                sinks.put(sink.sink(), sink);
                byName.put(fact.name(), fact);
            }
        }
    }

    /// Whether the limit's version may have read a schema that it would reject.
    private static boolean isBeyond(GivenUpAbove limit, Known schema) {
        return schema.id() > limit.highest() && !schema.givenUpIn().contains(limit.version());
    }

    /// Those that have counted, by name.
    public List<SchemaFact> facts() {
        return byName.values().stream()
                .sorted(Comparator.comparing(SchemaFact::name))
                .toList();
    }

    public boolean has(String name) {
        return byName.containsKey(name);
    }

    public Optional<SchemaFact> answerTo(SchemaWant want) {
        return want.answers().stream()
                .map(byName::get)
                .filter(Objects::nonNull)
                .filter(fact -> !(fact instanceof GivenUpAbove limit
                        && want instanceof SchemaWant.Id(int id, String _)
                        && id <= limit.highest()))
                .findFirst();
    }

    /// The facts with which a restored job begins, whose first version takes the place of `version`. It rejects only
    /// the ids that are still unknown.
    public List<SchemaFact> restoredFrom(String version) {
        return facts().stream()
                .<SchemaFact>mapMulti((fact, kept) -> {
                    switch (fact) {
                        case Known each -> kept.accept(new Known(each.id(), each.schema()));
                        case GivenUp each -> {
                            if (each.version().equals(version) && !known.containsKey(each.id())) {
                                kept.accept(new GivenUp(each.id(), JobVersion.FIRST_ID));
                            }
                        }
                        case GivenUpAbove each -> {
                            if (each.version().equals(version)
                                    && known.keySet().stream().allMatch(id -> id <= each.highest())) {
                                kept.accept(new GivenUpAbove(each.highest(), JobVersion.FIRST_ID));
                            }
                        }
                        case Registered _ -> kept.accept(fact);
                    }
                })
                .toList();
    }

    /// What one version's codecs ask.
    ///
    /// @param onMiss is called within job code, and must not block
    public SchemaSource sourceOf(String version, Consumer<SchemaWant> onMiss) {
        return new SchemaSource() {
            @Override
            public SchemaText schemaOf(int id) {
                Known found = known.get(id);
                if (found != null && !found.givenUpIn().contains(version)) {
                    return found.schema();
                }
                GivenUpAbove limit = limits.get(version);
                if (found != null || (limit != null && id > limit.highest()) || has(new GivenUp(id, version).name())) {
                    throw SchemaSource.givenUp(id);
                }
                onMiss.accept(new SchemaWant.Id(id, version));
                throw new SchemaAwaited("schema " + id);
            }

            @Override
            public int idOf(SinkSchema schema) {
                Registered found = sinks.get(schema.name());
                if (found == null) {
                    onMiss.accept(new SchemaWant.Sink(schema.name()));
                    throw new SchemaAwaited("the id of subject " + schema.subject());
                }
                return found.id();
            }
        };
    }
}
