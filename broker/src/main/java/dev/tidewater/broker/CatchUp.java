package dev.tidewater.broker;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Makes this disk's copies of some partitions as long as any other broker's.
///
/// When no replica of a partition is known to be whole, Kafka elects the one that led last, whatever it holds now.
/// That is safe once every broker that starts has done this.
final class CatchUp {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

    private CatchUp() {}

    /// Returns whether anything was copied.
    ///
    /// @param reports of the brokers that answer, this one too
    static boolean run(Members members, Disk disk, List<Partition> partitions, Map<Integer, Report> reports)
            throws NotYet, IOException, InterruptedException {
        if (partitions.isEmpty()) {
            return false;
        }
        Witnesses.demand(partitions.stream().map(Partition::replicas).toList(), reports);
        // Not through the door, which would not say what is wrong with a log.
        List<LogEnd> own = disk.ends(partitions);
        Map<Integer, Report> others = new HashMap<>(reports);
        others.remove(members.self());
        NavigableMap<Integer, List<LogEnd>> ends = ends(members, partitions, others);
        boolean copied = false;
        for (int i = 0; i < partitions.size(); i++) {
            Partition partition = partitions.get(i);
            int source = members.self();
            LogEnd longest = own.get(i);
            for (var each : ends.entrySet()) {
                if (partition.replicas().contains(each.getKey())
                        && each.getValue().get(i).isAheadOf(longest)) {
                    source = each.getKey();
                    longest = each.getValue().get(i);
                }
            }
            if (!longest.holdsTheSameAs(own.get(i)) && LogCopy.run(disk, partition, members.peer(source), longest)) {
                LOG.warn(
                        "{} ended at offset {} here. Copied it up to {} from broker {}.",
                        partition.name(),
                        own.get(i).offset(),
                        longest.offset(),
                        source);
                copied = true;
            }
        }
        return copied;
    }

    /// By broker, in the order of `partitions`.
    static NavigableMap<Integer, List<LogEnd>> ends(
            Members members, List<Partition> partitions, Map<Integer, Report> reports) throws IOException {
        NavigableMap<Integer, List<LogEnd>> ends =
                Poll.each(reports.keySet(), id -> members.peer(id).ends(partitions));
        if (ends.size() < reports.size()) {
            throw new IOException("of brokers %s, only %s said where their logs end. If that lasts, restart the others"
                    .formatted(reports.keySet(), ends.keySet()));
        }
        return ends;
    }
}
