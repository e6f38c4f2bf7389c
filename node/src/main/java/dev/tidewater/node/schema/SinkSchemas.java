package dev.tidewater.node.schema;

import dev.tidewater.core.schema.SchemaCatalog;
import dev.tidewater.core.schema.SchemaFact;
import dev.tidewater.core.schema.SchemaWant;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.registry.SchemaText;
import dev.tidewater.internal.registry.SinkSchema;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.JobRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/// Gives a version's sinks their ids before it exists, so that a schema which the registry refuses never runs, and no
/// output waits for a registry.
public final class SinkSchemas {
    private SinkSchemas() {}

    /// Registers the schemas that a catalog lacks, and returns the facts to settle. Those include what each id stands
    /// for,
    /// since the stage of a sink's keys reads them again.
    private static List<SchemaFact> register(Config config, Graph version, SchemaCatalog catalog) {
        List<SinkSchema> fresh = version.schemas().written().stream()
                .filter(sink ->
                        catalog.answerTo(new SchemaWant.Sink(sink.name())).isEmpty())
                .toList();
        List<SchemaFact> facts = new ArrayList<>();
        if (!fresh.isEmpty()) {
            try (RegistryClient registry = new RegistryClient(config)) {
                fresh.forEach(sink -> facts.addAll(factsOf(sink, registry)));
            }
        }
        return facts;
    }

    private static List<SchemaFact> factsOf(SinkSchema sink, RegistryClient registry) {
        try {
            int id = registry.register(sink);
            // A registry spells a schema in its own way, and its followers may not have this one yet.
            SchemaText held = registry.fetch(id)
                    .orElseThrow(() -> new RegistryException("the registry does not show its id yet; try again", true));
            return List.of(new SchemaFact.Known(id, held), new SchemaFact.Registered(sink.name(), sink.subject(), id));
        } catch (RegistryException e) {
            throw new UserError(
                    "The schema of subject '%s' cannot be registered: %s.".formatted(sink.subject(), e.phrase()), e);
        }
    }

    /// All facts with which a job begins. It is refused if it could never fetch a schema.
    ///
    /// @param inherited from its savepoint, if it has one
    public static List<SchemaFact> ofNewJob(Config config, Graph first, List<SchemaFact> inherited) {
        if (first.schemas().isUsed()) {
            var _ = config.get(Setting.REGISTRY);
        }
        return Stream.concat(inherited.stream(), register(config, first, new SchemaCatalog(inherited)).stream())
                .toList();
    }

    /// Settles the facts with which a job begins. Call it before the job's record is written.
    public static void begin(Topics topics, JobRecord job, String store, List<SchemaFact> facts) {
        if (facts.isEmpty()) {
            return;
        }
        try (SchemaLog log = new SchemaLog(topics, job, store)) {
            log.settle(facts);
        } catch (IOException e) {
            throw unstored(e);
        }
    }

    /// Registers and settles what a later version of a job needs.
    public static void ensure(Config config, Topics topics, JobRecord job, Graph version) {
        if (!version.schemas().isUsed()) {
            return;
        }
        try (SchemaLog log = new SchemaLog(topics, job, job.store(config))) {
            log.settle(register(config, version, log.read()));
        } catch (IOException e) {
            throw unstored(e);
        }
    }

    private static UserError unstored(IOException cause) {
        return new UserError("Cannot keep the job's schemas in its store: " + cause, cause);
    }
}
