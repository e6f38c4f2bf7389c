import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.net.*;
import java.nio.file.*;
import java.util.*;
import java.util.function.LongUnaryOperator;

/// Runs EventCost from several builds in turn on one thread, so that a busy machine slows all of them alike.
/// Arguments: a folder in which N/classes holds the harness for the Nth build, and then each build's release folder.
public final class Alternate {
    private static final int ROUNDS = Integer.getInteger("rounds", 81);

    public static void main(String[] args) throws Exception {
        List<LongUnaryOperator> builds = new ArrayList<>();
        for (int i = 1; i < args.length; i++) {
            Path work = Path.of(args[0], Integer.toString(i));
            List<URL> path = new ArrayList<>(List.of(work.resolve("classes").toUri().toURL()));
            for (Path jar : Files.list(Path.of(args[i], "lib")).sorted().toList()) path.add(jar.toUri().toURL());
            builds.add((LongUnaryOperator) new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())
                    .loadClass("dev.tidewater.core.worker.EventCost")
                    .getMethod("setUp", String[].class)
                    .invoke(null, (Object) new String[] {work.toString(), System.getProperty("cells", "12"), System.getProperty("stateMiB", "1260")}));
        }
        long[] digests = builds.stream().mapToLong(build -> build.applyAsLong(-Integer.getInteger("digested", 1_600_000))).toArray();
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long[][] ns = new long[builds.size()][ROUNDS], bytes = new long[builds.size()][ROUNDS];
        for (int round = -60; round < ROUNDS; round++) {
            for (int i = 0; i < ns.length; i++) {
                long beforeNs = threads.getCurrentThreadCpuTime(), beforeBytes = threads.getCurrentThreadAllocatedBytes();
                long events = builds.get(i).applyAsLong(Integer.getInteger("round", 50_000));
                if (round >= 0) {
                    ns[i][round] = (threads.getCurrentThreadCpuTime() - beforeNs) / events;
                    bytes[i][round] = (threads.getCurrentThreadAllocatedBytes() - beforeBytes) / events;
                }
            }
        }
        for (int i = 0; i < ns.length; i++) {
            Arrays.sort(ns[i]);
            Arrays.sort(bytes[i]);
            System.out.printf("%5d ns an event (least %d, mean %.0f), %4d bytes allocated, digest %016x: %s%n", ns[i][ROUNDS / 2], ns[i][0], Arrays.stream(ns[i]).average().orElseThrow(), bytes[i][ROUNDS / 2], digests[i], args[i + 1]);
        }
        System.exit(0);
    }
}
