package dev.tidewater.core.plan;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/// Keeps count of the room on each worker's disk as bins move.
final class Disks {
    /// The share of a disk that state may take. Merges, and files that are partly dead, need the rest.
    static final double FILL = 0.7;

    private final List<Host> hosts;
    private final int[] workerOf;
    private final int[] threads;
    private final long[] roomBytes;
    private final long totalBytes;

    Disks(List<Host> hosts, List<BinLoad> bins) {
        this.hosts = hosts;
        workerOf = new int[hosts.size()];
        threads = new int[hosts.size()];
        roomBytes = new long[hosts.size()];
        Map<String, Integer> firstHosts = new HashMap<>();
        for (int host = 0; host < hosts.size(); host++) {
            int worker = firstHosts.merge(hosts.get(host).slot().worker(), host, Math::min);
            workerOf[host] = worker;
            threads[worker]++;
            roomBytes[worker] = limitBytes(worker);
        }
        bins.forEach(bin -> roomBytes[workerOf[bin.host()]] -= bin.bytes());
        totalBytes = bins.stream().mapToLong(BinLoad::bytes).sum();
    }

    private long limitBytes(int worker) {
        return (long) (hosts.get(worker).diskBytes() * FILL);
    }

    /// Each host's part in the balance. It is its speed, unless its disk could not hold that much of the state.
    double[] sizes() {
        double[] sizes = hosts.stream().mapToDouble(Host::speed).toArray();
        int[] tightestFirst = IntStream.range(0, sizes.length)
                .filter(host -> hosts.get(host).accepts())
                .boxed()
                .sorted(Comparator.comparingDouble(host -> shareBytes(host) / sizes[host]))
                .mapToInt(Integer::intValue)
                .toArray();
        double bytes = totalBytes;
        double speed =
                Arrays.stream(tightestFirst).mapToDouble(host -> sizes[host]).sum();
        double bytesPerSpeed = 0;
        for (int host : tightestFirst) {
            bytesPerSpeed = bytes / speed;
            if (shareBytes(host) >= bytesPerSpeed * sizes[host]) {
                break;
            }
            bytes -= shareBytes(host);
            speed -= sizes[host];
        }
        for (int host : tightestFirst) {
            sizes[host] = Math.min(sizes[host], shareBytes(host) / bytesPerSpeed);
        }
        return sizes;
    }

    /// The most that a host's fair share may be, so that it is still within its disk at the edge of the tolerance.
    private double shareBytes(int host) {
        return Math.max(1, limitBytes(workerOf[host]) / (1 + Planner.TOLERANCE) / threads[workerOf[host]]);
    }

    boolean fits(long bytes, int from, int to) {
        return workerOf[from] == workerOf[to] || bytes <= roomBytes[workerOf[to]];
    }

    /// Whether a move would take bytes off a disk that has too many.
    boolean relieves(long bytes, int from, int to) {
        return bytes > 0 && workerOf[from] != workerOf[to] && roomBytes[workerOf[from]] < 0;
    }

    void move(long bytes, int from, int to) {
        roomBytes[workerOf[from]] += bytes;
        roomBytes[workerOf[to]] -= bytes;
    }
}
