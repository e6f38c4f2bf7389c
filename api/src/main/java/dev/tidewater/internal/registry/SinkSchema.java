package dev.tidewater.internal.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;

/// A schema that a sink writes, and the subject under which it is registered.
///
/// @param name is stored with its id, and differs if the subject or any text does
public record SinkSchema(String subject, SchemaText schema, String name) {
    public static SinkSchema of(String subject, SchemaText schema) {
        StringBuilder all = new StringBuilder(subject);
        schema.files().forEach(file -> all.append('\0').append(file.text()));
        return new SinkSchema(
                subject,
                schema,
                UUID.nameUUIDFromBytes(all.toString().getBytes(UTF_8)).toString());
    }
}
