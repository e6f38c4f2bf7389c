import java.io.IOException;
import java.nio.file.*;
import java.util.*;
import java.util.regex.Pattern;

/** The CPU time of some processes' threads, by their names. Threads that have ended do not count. */
public class ThreadCpu {
    /** One sum for each pattern, which has to match the start of a thread's name. */
    static long[] ns(List<String> pids, String... patterns) throws IOException {
        long[] sums = new long[patterns.length];
        for (String pid : pids) {
            try (var tasks = Files.newDirectoryStream(Path.of("/proc", pid, "task"))) {
                for (Path task : tasks) {
                    try {
                        String stat = Files.readString(task.resolve("stat"));
                        String name = stat.substring(stat.indexOf('(') + 1);
                        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
                        long ns = (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) * 10_000_000;
                        for (int i = 0; i < sums.length; i++) {
                            sums[i] += Pattern.compile(patterns[i]).matcher(name).lookingAt() ? ns : 0;
                        }
                    } catch (IOException ended) {
                        // It was listed a moment ago.
                    }
                }
            }
        }
        return sums;
    }
}
