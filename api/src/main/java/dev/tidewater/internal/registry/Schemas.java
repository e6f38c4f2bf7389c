package dev.tidewater.internal.registry;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// What one version of a job needs of a registry. Its codecs find it while the job is defined, however they are
/// wrapped, and whoever runs the version then gives it a [SchemaSource]. Until that, they wait.
public final class Schemas implements SchemaSource {
    private static final ScopedValue<Schemas> DEFINING = ScopedValue.newInstance();
    private static final ScopedValue<String> SUBJECT = ScopedValue.newInstance();
    private static final ScopedValue<String> STAGE = ScopedValue.newInstance();

    private final Set<SinkSchema> written = new LinkedHashSet<>();
    private final Set<String> plainKeyed = new LinkedHashSet<>();
    private boolean isUsed;
    private volatile @Nullable SchemaSource source;

    /// Where a job's facts about schemas are put in order.
    public static String topicOf(String job) {
        return job + ".schemas";
    }

    /// Runs code that gives codecs their uses in this version.
    public <T> T during(Supplier<T> definition) {
        return ScopedValue.where(DEFINING, this).call(definition::get);
    }

    /// Runs code that gives a codec its use for a sink's keys or values, whose schema has this subject by default.
    public static <T> T underSubject(String subject, Supplier<T> definition) {
        return ScopedValue.where(SUBJECT, subject).call(definition::get);
    }

    /// Runs code that gives a codec its use for the keys of a stage.
    public static <T> T inStage(String name, Supplier<T> definition) {
        return ScopedValue.where(STAGE, name).call(definition::get);
    }

    /// For a codec. Null unless a version is being defined.
    public static @Nullable Schemas defining() {
        return DEFINING.isBound() ? DEFINING.get() : null;
    }

    /// For a codec. See [#underSubject].
    public static @Nullable String subject() {
        return SUBJECT.isBound() ? SUBJECT.get() : null;
    }

    /// For a codec that reads a topic.
    public void noteReader() {
        isUsed = true;
    }

    /// For a codec that writes one.
    public void noteWriter(SinkSchema schema) {
        isUsed = true;
        written.add(schema);
    }

    /// For a codec that is used for keys of the job's own, which have no id.
    public void notePlainKeys() {
        if (STAGE.isBound()) {
            plainKeyed.add(STAGE.get());
        }
    }

    public boolean isUsed() {
        return isUsed;
    }

    public List<SinkSchema> written() {
        return List.copyOf(written);
    }

    /// Whether a stage was given a registry's codec for its keys, and keeps them without an id.
    public boolean hasPlainKeys(String stage) {
        return plainKeyed.contains(stage);
    }

    public void readFrom(SchemaSource given) {
        source = given;
    }

    @Override
    public SchemaText schemaOf(int id) {
        return source().schemaOf(id);
    }

    @Override
    public int idOf(SinkSchema schema) {
        return source().idOf(schema);
    }

    private SchemaSource source() {
        SchemaSource known = source;
        if (known == null) {
            throw new SchemaAwaited("the source of the job's schemas");
        }
        return known;
    }
}
