package dev.tidewater.api;

import dev.tidewater.internal.registry.SchemaText;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Resolver;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/// Reads a record of any schema as one of the job's, by Avro's rules of resolution. Where Avro's library is more
/// lenient
/// than those, and would give a wrong value, the schema is refused.
record RegistryAvro<T>(Schema wanted) implements RegistryFormat<T> {
    @Override
    public SchemaText schema() {
        return SchemaText.of(type(), wanted.toString());
    }

    @Override
    public String type() {
        return SchemaText.AVRO;
    }

    @Override
    public Reader<T> readerOf(SchemaText text, Codec<T> codec) {
        try {
            Schema written = inOwnNamespace(parse(text));
            Resolver.Action whole = Resolver.resolve(written, wanted);
            checkName(whole.writer);
            check(whole, wanted.getName(), true, Collections.newSetFromMap(new IdentityHashMap<>()));
            return ((AvroCodec<T>) codec).readingFrom(written)::decode;
        } catch (AvroRuntimeException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    /// The registry has accepted its names and defaults, and neither matters to a reader.
    private static Schema parse(SchemaText text) {
        Schema.Parser parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
        text.files().subList(0, text.files().size() - 1).forEach(imported -> parser.parse(imported.text()));
        return parser.parse(text.main().text());
    }

    /// A namespace does not tell records apart, but Avro's library would then miss the aliases of their fields.
    private Schema inOwnNamespace(Schema written) {
        if (written.getType() != Schema.Type.RECORD || !written.getName().equals(wanted.getName())) {
            return written;
        }
        Schema renamed = Schema.createRecord(wanted.getFullName(), null, null, false, List.of());
        renamed.addAlias(written.getName(), Objects.requireNonNullElse(written.getNamespace(), ""));
        return Schema.applyAliases(written, renamed);
    }

    /// Avro's library would read another kind of record as one of defaults.
    private void checkName(Schema written) {
        if (written.getType() == Schema.Type.RECORD
                && wanted.getType() == Schema.Type.RECORD
                && !written.getName().equals(wanted.getName())) {
            throw new IllegalArgumentException(
                    "it is of the record %s. If that means the same, add it to the aliases of the job's schema"
                            .formatted(written.getFullName()));
        }
    }

    /// @param isCertain whether every record has this part. Avro refuses the others when it meets them.
    private static void check(Resolver.Action action, String path, boolean isCertain, Set<Resolver.Action> seen) {
        if (!seen.add(action)) {
            return;
        }
        switch (action) {
            case Resolver.RecordAdjust record -> {
                for (Schema.Field field : record.writer.getFields()) {
                    check(record.fieldActions[field.pos()], path + "." + field.name(), isCertain, seen);
                }
            }
            case Resolver.Container items -> check(items.elementAction, path, false, seen);
            case Resolver.ReaderUnion union -> check(union.actualAction, path, isCertain, seen);
            case Resolver.WriterUnion union -> {
                for (Resolver.Action branch : union.actions) {
                    check(branch, path, false, seen);
                }
            }
            case Resolver.ErrorAction error -> {
                if (isCertain) {
                    throw new IllegalArgumentException("in " + path + ", " + error);
                }
            }
            case Resolver.Skip _ -> {}
            default -> checkUnit(AvroUnits.of(action.writer), AvroUnits.of(action.reader), path);
        }
    }

    private static void checkUnit(@Nullable String given, @Nullable String taken, String path) {
        if (given != null && taken != null && !given.equals(taken)) {
            throw new IllegalArgumentException("in %s, a %s would be taken for a %s".formatted(path, given, taken));
        }
    }
}
