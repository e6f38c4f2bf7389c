package dev.tidewater.node;

import dev.tidewater.broker.Waivers;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;

/// What an operator can tell Tidewater's own brokers, whether or not Kafka runs in them.
public record OwnBrokers(Config config) {
    /// Ends their wait for the disks of some brokers, and returns those that were told.
    public Set<Integer> goOnWithout(Set<Integer> brokers) {
        List<InetSocketAddress> doors = config.get(Setting.BROKER_QUORUM);
        if (brokers.stream().anyMatch(id -> id < 0 || id >= doors.size())) {
            throw new UserError("The brokers' ids go from 0 to %d.".formatted(doors.size() - 1));
        }
        Set<Integer> told = Waivers.send(doors, brokers);
        if (told.isEmpty()) {
            throw new UserError("No broker answers at %s. Start those that are to go on, and try again."
                    .formatted(config.text(Setting.BROKER_QUORUM)));
        }
        return told;
    }
}
