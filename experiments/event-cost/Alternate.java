import java.lang.management.ManagementFactory;
import java.net.*;
import java.nio.file.*;
import java.util.*;
import java.util.function.LongUnaryOperator;

/// Runs EventCost from several builds in turn on one thread, so that a busy machine slows all of them alike.
/// Arguments: an empty folder, the folder of the release's jars, then a folder of classes for each build.
public final class Alternate {
    public static void main(String[] args) throws Exception {
        List<LongUnaryOperator> builds = new ArrayList<>();
        for (int i = 2; i < args.length; i++) {
            List<URL> path = new ArrayList<>(List.of(Path.of(args[i]).toUri().toURL()));
            for (Path jar : Files.list(Path.of(args[1])).toList()) path.add(jar.toUri().toURL());
            builds.add((LongUnaryOperator) new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())
                    .loadClass("dev.tidewater.core.worker.EventCost")
                    .getMethod("setUp", String[].class)
                    .invoke(null, (Object) new String[] {args[0] + "/" + i, "12", "1260"}));
        }
        var threads = ManagementFactory.getThreadMXBean();
        long[][] ns = new long[builds.size()][60];
        for (int round = -50; round < ns[0].length; round++) {
            for (int i = 0; i < ns.length; i++) {
                long before = threads.getCurrentThreadCpuTime();
                long events = builds.get(i).applyAsLong(50_000);
                if (round >= 0) ns[i][round] = (threads.getCurrentThreadCpuTime() - before) / events;
            }
        }
        for (int i = 0; i < ns.length; i++) {
            Arrays.sort(ns[i]);
            System.out.printf("%s %d ns (least %d); ", Path.of(args[i + 2]).getFileName(), ns[i][30], ns[i][0]);
        }
        System.exit(0);
    }
}
