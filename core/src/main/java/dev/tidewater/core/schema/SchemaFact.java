package dev.tidewater.core.schema;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidewater.internal.registry.SchemaText;
import java.util.List;

/// Something about a schema that holds for the life of a job. Versions are named by their
/// [dev.tidewater.core.model.JobVersion#id].
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "fact")
public sealed interface SchemaFact {
    /// Of two facts with one name, the first counts.
    String name();

    /// What an id stands for.
    ///
    /// @param givenUpIn the versions that had given it up by then, and for which that stays so
    record Known(int id, SchemaText schema, List<String> givenUpIn) implements SchemaFact {
        public Known(int id, SchemaText schema) {
            this(id, schema, List.of());
        }

        static String nameOf(int id) {
            return "id-" + id;
        }

        @Override
        public String name() {
            return nameOf(id);
        }
    }

    /// One version rejects the records with an id. It counts only if the id is not [Known] yet.
    record GivenUp(int id, String version) implements SchemaFact {
        @Override
        public String name() {
            return "given-up-" + id + "-" + version;
        }
    }

    /// The same for all ids above one, which ends a flood of garbage. It counts only if none of those is [Known] yet,
    /// and
    /// only once in a version.
    record GivenUpAbove(int highest, String version) implements SchemaFact {
        static String nameOf(String version) {
            return "given-up-above-" + version;
        }

        @Override
        public String name() {
            return nameOf(version);
        }
    }

    /// The id that a sink writes.
    ///
    /// @param sink see [dev.tidewater.internal.registry.SinkSchema#name]
    record Registered(String sink, String subject, int id) implements SchemaFact {
        static String nameOf(String sink) {
            return "sink-" + sink;
        }

        @Override
        public String name() {
            return nameOf(sink);
        }
    }
}
