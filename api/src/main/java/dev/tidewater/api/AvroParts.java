package dev.tidewater.api;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/// Lists a schema with the schemas inside it.
final class AvroParts {
    private AvroParts() {}

    static Stream<Schema> of(Schema schema) {
        Set<String> seen = new HashSet<>();
        return within(schema, record -> seen.add(record.getFullName()));
    }

    /// Leaves out the fields of records.
    static Stream<Schema> downToRecords(Schema schema) {
        return within(schema, _ -> false);
    }

    private static Stream<Schema> within(Schema schema, Predicate<Schema> enters) {
        Stream<Schema> parts = switch (schema.getType()) {
            case RECORD -> enters.test(schema) ? schema.getFields().stream().map(Schema.Field::schema) : Stream.empty();
            case ARRAY -> Stream.of(schema.getElementType());
            case MAP -> Stream.of(schema.getValueType());
            case UNION -> schema.getTypes().stream();
            default -> Stream.empty();
        };
        return Stream.concat(Stream.of(schema), parts.flatMap(part -> within(part, enters)));
    }
}
