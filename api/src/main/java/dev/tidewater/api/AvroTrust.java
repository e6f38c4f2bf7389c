package dev.tidewater.api;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.avro.Schema;
import org.apache.avro.specific.SpecificData;
import org.apache.avro.util.ClassSecurityValidator;

/// Avro makes instances only of classes that the program says it trusts. These are the types that the job's own
/// compiled schema names; no input can add to them.
final class AvroTrust {
    private static final Set<String> GENERATED = new HashSet<>();
    private static final ScopedValue<Set<String>> FOR_THIS_READ = ScopedValue.newInstance();

    private AvroTrust() {}

    static synchronized void addGeneratedClassesOf(Schema schema) {
        Set<String> names = AvroParts.of(schema)
                .filter(part -> Set.of(Schema.Type.RECORD, Schema.Type.ENUM, Schema.Type.FIXED)
                        .contains(part.getType()))
                .map(SpecificData::getClassName)
                .collect(Collectors.toSet());
        if (GENERATED.addAll(names)) {
            ClassSecurityValidator.setGlobal(ClassSecurityValidator.composite(
                    ClassSecurityValidator.getGlobal(),
                    candidate -> names.contains(candidate.getName())
                            || FOR_THIS_READ.orElse(Set.of()).contains(candidate.getName())));
        }
    }

    /// The classes that a schema has its texts and its maps' keys read as, such as `java.net.URI`.
    static Set<String> textClassesOf(Schema schema) {
        return AvroParts.of(schema)
                .map(part -> switch (part.getType()) {
                    case STRING -> part.getProp(SpecificData.CLASS_PROP);
                    case MAP -> part.getProp(SpecificData.KEY_CLASS_PROP);
                    default -> null;
                })
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    /// Trusts classes for one read alone, so that a version with earlier rules goes on rejecting what it did.
    static <T> T with(Set<String> classes, Supplier<T> read) {
        return classes.isEmpty()
                ? read.get()
                : ScopedValue.where(FOR_THIS_READ, classes).call(read::get);
    }
}
