package dev.tidewater.core.schema;

import java.util.List;

/// What an input waits for.
public sealed interface SchemaWant {
    /// The names of the facts that may end the wait.
    List<String> answers();

    /// A record's schema, in one version of the job.
    record Id(int id, String version) implements SchemaWant {
        @Override
        public List<String> answers() {
            return List.of(
                    SchemaFact.Known.nameOf(id),
                    new SchemaFact.GivenUp(id, version).name(),
                    SchemaFact.GivenUpAbove.nameOf(version));
        }
    }

    /// A sink's id. See [SchemaFact.Registered].
    record Sink(String name) implements SchemaWant {
        @Override
        public List<String> answers() {
            return List.of(SchemaFact.Registered.nameOf(name));
        }
    }
}
