package dev.tidewater.broker;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The brokers that an operator has said to go on without. That holds for one wait, so it is kept in memory alone:
/// a file or a setting would still be there at the next failed mount.
public final class Waivers {
    private static final Logger LOG = LoggerFactory.getLogger(Waivers.class);

    private final Set<Integer> brokers = ConcurrentHashMap.newKeySet();

    Waivers() {}

    /// Tells every broker that answers, and returns those.
    ///
    /// @param doors each broker's quorum address
    public static Set<Integer> send(List<InetSocketAddress> doors, Set<Integer> brokers) {
        List<Integer> all = IntStream.range(0, doors.size()).boxed().toList();
        return Poll.each(all, id -> new Peer(doors.get(id)).waive(brokers)).keySet();
    }

    void add(Set<Integer> more) {
        LOG.warn("An operator has said to go on without brokers {}.", more);
        brokers.addAll(more);
    }

    Set<Integer> brokers() {
        return Set.copyOf(brokers);
    }

    void end(Set<Integer> ended) {
        brokers.removeAll(ended);
    }

    /// A broker that is back, and whole, may come to hold the only copy again.
    void endForThoseBack(Map<Integer, Report> reports) {
        reports.forEach((id, report) -> {
            if (report.running() && report.lack() == null) {
                brokers.remove(id);
            }
        });
    }
}
