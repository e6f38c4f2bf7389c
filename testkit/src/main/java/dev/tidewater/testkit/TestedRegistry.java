package dev.tidewater.testkit;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Use;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.registry.SchemaAwaited;
import dev.tidewater.internal.registry.SchemaSource;
import dev.tidewater.internal.registry.SchemaText;
import dev.tidewater.internal.registry.Schemas;
import dev.tidewater.internal.registry.SinkSchema;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/// The schema registry of a [JobTester]. It numbers schemas from 1, as they are first written.
final class TestedRegistry implements SchemaSource {
    private final List<SchemaText> all = new ArrayList<>();
    private final IdentityHashMap<Codec<?>, Codec<?>> clients = new IdentityHashMap<>();

    Graph serve(Graph version) {
        version.schemas().readFrom(this);
        return version;
    }

    /// The codec as a producer or consumer with this registry has it. One that needs no registry stays as it is.
    @SuppressWarnings("unchecked")
    <T> Codec<T> clientOf(Codec<T> codec) {
        return (Codec<T>) clients.computeIfAbsent(codec, _ -> {
            Schemas schemas = new Schemas();
            schemas.readFrom(this);
            Codec<T> client = schemas.during(() -> Schemas.underSubject("test", () -> codec.forUse(Use.SINK)));
            return schemas.isUsed() ? client : codec;
        });
    }

    @Override
    public SchemaText schemaOf(int id) {
        if (id < 1 || id > all.size()) {
            throw new SchemaAwaited("schema " + id);
        }
        return all.get(id - 1);
    }

    @Override
    public int idOf(SinkSchema written) {
        if (!all.contains(written.schema())) {
            all.add(written.schema());
        }
        return all.indexOf(written.schema()) + 1;
    }
}
