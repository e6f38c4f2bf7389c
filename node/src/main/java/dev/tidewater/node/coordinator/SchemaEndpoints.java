package dev.tidewater.node.coordinator;

import static dev.tidewater.node.coordinator.Endpoints.get;
import static dev.tidewater.node.coordinator.Endpoints.post;

import dev.tidewater.core.schema.SchemaWant;
import dev.tidewater.node.config.Values;
import dev.tidewater.node.http.Request;
import dev.tidewater.node.http.Route;
import dev.tidewater.node.schema.SavedSchemas;
import dev.tidewater.node.schema.SchemaResolver;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// The [Endpoints] for schemas.
record SchemaEndpoints(Supplier<SchemaResolver> resolver) {
    private static final Function<String, Integer> ID = Values.between(0, Integer.MAX_VALUE);

    Stream<Route> routes() {
        return Stream.of(
                get("/api/schemas", _ -> resolver.get().view()),
                post("/api/schemas/find", this::find, "id", "version", "sink"),
                post("/api/schemas/give-up", this::giveUp, "ids"),
                post("/api/schemas/give-up-above", this::giveUpAbove, "id"));
    }

    private Object find(Request request) {
        SchemaWant want = request.<SchemaWant>find("sink", name -> new SchemaWant.Sink(plain(name)))
                .orElseGet(() ->
                        new SchemaWant.Id(request.need("id", ID), request.need("version", SchemaEndpoints::plain)));
        return new SavedSchemas(resolver.get().find(want).stream().toList());
    }

    private Object giveUp(Request request) {
        return resolver.get()
                .giveUp(Set.copyOf(request.find("ids", Values.listOf(ID)).orElse(List.of())));
    }

    private Object giveUpAbove(Request request) {
        resolver.get().giveUpAbove(request.need("id", ID));
        return resolver.get().view();
    }

    /// It becomes part of a file's name.
    private static String plain(String name) {
        if (!name.matches("[0-9a-f-]{0,64}")) {
            throw new IllegalArgumentException("expected up to 64 hexadecimal digits");
        }
        return name;
    }
}
