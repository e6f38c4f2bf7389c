package dev.tidewater.node.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.schema.SchemaFact;
import dev.tidewater.internal.registry.SchemaText;
import java.io.UncheckedIOException;
import java.util.Optional;

/// Compares a job's facts with what its registry says now. A registry that was replaced may use ids again.
final class SchemaAudit {
    private SchemaAudit() {}

    /// What an operator should know of a fact.
    ///
    /// @param newest the id of the job's newest version
    static Optional<String> check(SchemaFact fact, String newest, RegistryClient registry) throws RegistryException {
        return switch (fact) {
            case SchemaFact.Known known ->
                contradicts(registry, known)
                        ? Optional.of(("the registry's schema %d is not the one that the job has stored, so new records"
                                        + " may be misread; see 'Another registry' in docs/schema-registry.md")
                                .formatted(known.id()))
                        : Optional.empty();
            case SchemaFact.GivenUp(int id, String version) ->
                version.equals(newest) && registry.fetch(id).isPresent()
                        ? Optional.of(("the registry now has schema %d, which the job has given up and goes on"
                                        + " rejecting until its next upgrade; one with the same jar will do")
                                .formatted(id))
                        : Optional.empty();
            case SchemaFact.GivenUpAbove _ -> Optional.empty();
            case SchemaFact.Registered(String _, String subject, int id) ->
                registry.fetch(id).isEmpty()
                        ? Optional.of(
                                "the registry has lost schema %d of subject '%s', so consumers cannot read the output"
                                        .formatted(id, subject))
                        : Optional.empty();
        };
    }

    /// Whether the registry has another schema under its id.
    static boolean contradicts(RegistryClient registry, SchemaFact.Known known) throws RegistryException {
        return registry.fetch(known.id())
                .filter(held -> !meaningOf(held).equals(meaningOf(known.schema())))
                .isPresent();
    }

    /// Registries differ in spaces, and in the order of JSON's properties.
    private static Object meaningOf(SchemaText schema) {
        String text = schema.main().text();
        try {
            return Json.read(text.getBytes(UTF_8), JsonNode.class);
        } catch (UncheckedIOException _) {
            return text.replaceAll("\\s", "");
        }
    }
}
