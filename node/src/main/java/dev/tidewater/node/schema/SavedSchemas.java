package dev.tidewater.node.schema;

import dev.tidewater.core.model.Json;
import dev.tidewater.core.schema.SchemaCatalog;
import dev.tidewater.core.schema.SchemaFact;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.state.format.Checksums;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.savepoint.SavepointManifest;
import dev.tidewater.state.savepoint.SavepointWriter;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/// A savepoint's file with all of its job's facts about schemas.
public record SavedSchemas(List<SchemaFact> facts) {
    public static SavedSchemas in(Savepoint savepoint) throws IOException {
        String name = savepoint.manifest().schemas();
        return name == null ? new SavedSchemas(List.of()) : Json.read(savepoint.code(name), SavedSchemas.class);
    }

    /// Writes no file for a job without facts.
    public SavepointManifest addTo(SavepointWriter writer, SavepointManifest manifest) throws IOException {
        if (facts.isEmpty()) {
            return manifest;
        }
        byte[] content = Json.write(this);
        String name = Checksums.sha256(content);
        writer.putCode(name, content);
        return manifest.withSchemas(name);
    }

    /// Gives each version, by its id, these schemas and no others.
    public BiConsumer<Graph, String> server() {
        SchemaCatalog catalog = new SchemaCatalog(facts);
        return (version, id) -> version.schemas().readFrom(catalog.sourceOf(id, _ -> {}));
    }

    /// Refuses to leave the schemas behind for a job whose state lies under keys that name them.
    public static void demandNoIdInKeys(Graph graph) {
        for (Node node : graph.declaredNodes()) {
            if (node instanceof Node.Source source
                    && !source.bridging().isTable()
                    && source.keyCodec().type().contains("registry<")) {
                throw new UserError(
                        "The keys of %s hold the former registry's ids, so their state cannot go to a new one. Import the schemas with their ids."
                                .formatted(source.topic()));
            }
        }
    }

    /// Refuses a registry in which their ids mean something else. One that does not answer is no obstacle.
    public void compareWith(Config config, Consumer<String> progress) {
        if (facts.isEmpty() || config.find(Setting.REGISTRY).isEmpty()) {
            return;
        }
        try (RegistryClient registry = new RegistryClient(config)) {
            for (SchemaFact fact : facts) {
                if (fact instanceof SchemaFact.Known known && SchemaAudit.contradicts(registry, known)) {
                    throw new UserError(
                            ("The registry's schema %d is not the one in the savepoint. Name the job's own registry, or add"
                                            + " --new-registry if all input from now on has the ids of this one.")
                                    .formatted(known.id()));
                }
            }
        } catch (RegistryException e) {
            progress.accept("The savepoint's schemas are taken unchecked, since " + e.phrase());
        }
    }
}
