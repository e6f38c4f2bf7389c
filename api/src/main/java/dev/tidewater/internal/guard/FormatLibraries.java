package dev.tidewater.internal.guard;

import java.util.List;

/// The libraries whose types the API's codecs take and give. A job's loader may have copies of them.
public final class FormatLibraries {
    private static final List<String> PACKAGES =
            List.of("com.google.protobuf.", "com.fasterxml.jackson.", "org.apache.avro.");

    private FormatLibraries() {}

    public static boolean have(String className) {
        return PACKAGES.stream().anyMatch(className::startsWith);
    }
}
