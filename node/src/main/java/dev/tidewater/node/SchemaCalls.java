package dev.tidewater.node;

import static dev.tidewater.node.http.Request.get;
import static dev.tidewater.node.http.Request.post;
import static java.util.stream.Collectors.joining;

import dev.tidewater.core.schema.SchemaFact;
import dev.tidewater.core.schema.SchemaWant;
import dev.tidewater.core.schema.SchemasView;
import dev.tidewater.node.http.ApiClient;
import dev.tidewater.node.http.Request;
import dev.tidewater.node.schema.SavedSchemas;
import java.util.List;
import java.util.Optional;

/// The [Operator]'s calls for schemas.
public final class SchemaCalls {
    private final ApiClient client;

    SchemaCalls(ApiClient client) {
        this.client = client;
    }

    public SchemasView view() {
        return client.call(get("/api/schemas"), SchemasView.class);
    }

    /// Returns the ids for which that has counted. With none, it takes those that the registry denies.
    public List<Integer> giveUp(List<Integer> ids) {
        String named = ids.isEmpty() ? null : ids.stream().map(String::valueOf).collect(joining(","));
        return List.of(client.call(post("/api/schemas/give-up").with("ids", named), Integer[].class));
    }

    public SchemasView giveUpAbove(int id) {
        return client.call(post("/api/schemas/give-up-above").with("id", id), SchemasView.class);
    }

    /// A worker's question. It is empty if the leader has no answer yet.
    public Optional<SchemaFact> find(SchemaWant want) {
        Request request = switch (want) {
            case SchemaWant.Id(int id, String version) ->
                post("/api/schemas/find").with("id", id).with("version", version);
            case SchemaWant.Sink(String name) -> post("/api/schemas/find").with("sink", name);
        };
        return client.call(request, SavedSchemas.class).facts().stream().findFirst();
    }
}
