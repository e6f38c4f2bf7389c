package dev.tidewater.broker;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/// The brokers of a cluster, as one of them sees it. A broker's id is its place in the lists.
///
/// @param voters how many of the first brokers are also controllers
/// @param doors where each one's [Door] is
record Members(int self, int voters, List<InetSocketAddress> brokers, List<InetSocketAddress> doors) {
    static Members of(Properties settings) {
        return new Members(
                Integer.parseInt(settings.getProperty("node.id")),
                settings.getProperty("controller.quorum.voters").split(",", -1).length,
                addresses(settings.getProperty(LocalBroker.BROKERS)),
                addresses(settings.getProperty(LocalBroker.DOORS)));
    }

    private static List<InetSocketAddress> addresses(String list) {
        return Stream.of(list.split(",")).map(Members::address).toList();
    }

    /// The name is looked up at each use, since a machine that has been replaced may have another address.
    private static InetSocketAddress address(String hostAndPort) {
        return InetSocketAddress.createUnresolved(Utils.getHost(hostAndPort), Utils.getPort(hostAndPort));
    }

    List<Integer> ids() {
        return IntStream.range(0, brokers.size()).boxed().toList();
    }

    List<Integer> voterIds() {
        return ids().subList(0, voters);
    }

    /// The brokers that are no controllers.
    List<Integer> otherIds() {
        return ids().subList(voters, brokers.size());
    }

    Peer peer(int id) {
        return new Peer(doors.get(id));
    }
}
