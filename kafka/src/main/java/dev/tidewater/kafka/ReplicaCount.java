package dev.tidewater.kafka;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Collection;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.NotEnoughReplicasException;

/// When a topic may have fewer replicas than were asked for.
final class ReplicaCount {
    static final int USUAL = 3;

    private ReplicaCount() {}

    /// A broker that has never been up is known to nobody, so no client can tell a small cluster from part of a larger
    /// one. Only brokers that no other machine can reach are taken for what they seem.
    static void demandLoopback(Collection<Node> brokers, int wanted) {
        if (!brokers.stream().map(Node::host).allMatch(ReplicaCount::isLoopback)) {
            throw new NotEnoughReplicasException(
                    ("the cluster cannot place %d replicas, and topics would have too few for good. Start the other"
                                    + " brokers, or set 'kafka.%s = %d' if there are none, and try again")
                            .formatted(wanted, KafkaConfig.REPLICAS, Math.min(brokers.size(), wanted - 1)));
        }
    }

    private static boolean isLoopback(String host) {
        try {
            return InetAddress.getByName(host).isLoopbackAddress();
        } catch (UnknownHostException _) {
            return false;
        }
    }
}
