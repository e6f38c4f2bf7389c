package dev.tidewater.internal.registry;

import java.util.List;

/// A schema as a registry holds it.
///
/// @param type such as [#AVRO]
/// @param files its own comes last, and each comes after those that it imports
public record SchemaText(String type, List<File> files) {
    public static final String AVRO = "AVRO";
    public static final String PROTOBUF = "PROTOBUF";

    /// Its name is what other files import it by.
    public record File(String name, String text, List<String> imports) {}

    /// A schema that imports nothing.
    public static SchemaText of(String type, String text) {
        return new SchemaText(type, List.of(new File("", text, List.of())));
    }

    public File main() {
        return files.getLast();
    }
}
