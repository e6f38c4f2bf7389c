package dev.tidewater.internal.graph;

import dev.tidewater.api.Codec;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Partitioning;
import dev.tidewater.api.Use;
import dev.tidewater.internal.registry.Schemas;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// One operator. Its id is its index in [Graph#nodes], and its inputs have lower ids.
///
/// A value goes depth first to the nodes that read it, in order of their ids.
public sealed interface Node {
    int id();

    /// Starts a stage, keyed by the key of each record in `topic`. If `bridgedTopic` is set, its records are
    /// copied to `topic`.
    ///
    /// @param tombstone gives the value that a key's null value stands for; without it, such a record is rejected
    record Source(
            int id,
            String topic,
            @Nullable String bridgedTopic,
            Codec<Object> keyCodec,
            Codec<Object> valueCodec,
            @Nullable Function<Object, Object> tombstone,
            Bridging bridging,
            Partitioning partitioning)
            implements Node {
        public Source {
            keyCodec = TopicCodecs.ofInput(keyCodec);
            valueCodec = TopicCodecs.ofInput(valueCodec);
        }

        public Source with(Bridging other) {
            return new Source(id, topic, bridgedTopic, keyCodec, valueCodec, tombstone, other, partitioning);
        }

        /// The topic to which a job copies a bridged one.
        public static String copiesOf(String job, String bridgedTopic) {
            return job + ".bridge." + bridgedTopic;
        }

        public Source(
                int id, String topic, @Nullable String bridgedTopic, Codec<Object> keyCodec, Codec<Object> valueCodec) {
            this(id, topic, bridgedTopic, keyCodec, valueCodec, null, Bridging.UNDECLARED, Partitioning.ANY);
        }
    }

    /// Maps a key and value to a new value, or to null to drop it.
    record Transform(int id, int input, BiFunction<Object, Object, @Nullable Object> function) implements Node {}

    /// Applies a keyed function.
    record Keyed(int id, int input, String name, KeyedFunction<Object, Object, Object> function) implements Node {}

    /// Starts a stage that merges its feeds under new keys.
    record Exchange(int id, List<Feed> feeds, String name, Codec<Object> keyCodec, Codec<Object> valueCodec)
            implements Node {
        public Exchange {
            keyCodec = keyCodec.forUse(Use.KEY);
            valueCodec = valueCodec.forUse(Use.STORED);
        }
    }

    /// Writes to a topic that no other node writes to.
    ///
    /// @param adopted null unless the topic stages the records for this one; see [Adoption]
    record Sink(
            int id,
            int input,
            String topic,
            Codec<Object> codec,
            Kind kind,
            @Nullable String adopted) implements Node {
        /// What its codec writes.
        public enum Kind {
            VALUES,
            /// Whole records, as [Outgoing] does.
            RECORDS,
            /// The same, for a topic that Kafka compacts.
            COMPACTED
        }

        public Sink {
            Codec<Object> declared = codec;
            codec = Schemas.underSubject(topic + "-value", () -> TopicCodecs.ofOutput(declared));
        }

        public Sink(int id, int input, String topic, Codec<Object> codec, Kind kind) {
            this(id, input, topic, codec, kind, null);
        }

        public Sink(int id, int input, String topic, Codec<Object> codec) {
            this(id, input, topic, codec, Kind.VALUES);
        }

        /// The topic that the job's code has named.
        public String namedTopic() {
            return adopted == null ? topic : adopted;
        }
    }

    /// One input of an exchange, with the function that gives each value its new key.
    record Feed(int input, Function<Object, Object> key) {}
}
