package dev.tidewater.internal.graph;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;

/// The codec of the keys that a bridge gives the records of a topic without keys: their partitions' numbers.
public enum PartitionKeys implements Codec<Object> {
    CODEC;

    /// Whether a version of a job bridges a topic in this way.
    public static boolean areGiven(Graph graph, String topic) {
        for (Node node : graph.nodes()) {
            if (node instanceof Node.Source source && topic.equals(source.bridgedTopic())) {
                return source.keyCodec() instanceof PartitionKeys;
            }
        }
        return false;
    }

    @Override
    public String type() {
        return "partition";
    }

    @Override
    public void encode(Object partition, ByteWriter out) {
        Codecs.ints().encode((Integer) partition, out);
    }

    @Override
    public Object decode(byte[] bytes, int offset, int length) {
        return Codecs.ints().decode(bytes, offset, length);
    }
}
