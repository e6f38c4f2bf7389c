import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/// Reads a worker's recording, and says what it compiled between two epoch seconds, with the traps that made it do so.
class Recompiles {
    public static void main(String[] args) throws Exception {
        List<RecordedEvent> events = RecordingFile.readAllEvents(Path.of(args[0]));
        Map<Integer, String> roots = new HashMap<>();
        events.stream()
                .filter(event -> is(event, "jdk.Compilation"))
                .forEach(event -> roots.put(event.getInt("compileId"), Stalls.name(event.getValue("method"))));
        Map<String, Set<String>> traps = new HashMap<>();
        Map<String, Long> compiledMs = new HashMap<>();
        for (RecordedEvent event : events) {
            long second = event.getStartTime().getEpochSecond();
            if (second < Long.parseLong(args[1]) || second >= Long.parseLong(args[2])) {
                continue;
            }
            if (is(event, "jdk.Compilation")) {
                compiledMs.merge(roots.get(event.getInt("compileId")), event.getDuration().toMillis(), Long::sum);
            } else if (is(event, "jdk.Deoptimization")) {
                traps.computeIfAbsent(roots.getOrDefault(event.getInt("compileId"), "?"), _ -> new TreeSet<>())
                        .add(Stalls.name(event.getValue("method")) + ":" + event.getInt("lineNumber"));
            }
        }
        System.out.printf(
                " compiled for %d ms, of which %d for the %d methods that met traps%n",
                compiledMs.values().stream().mapToLong(ms -> ms).sum(),
                traps.keySet().stream().mapToLong(root -> compiledMs.getOrDefault(root, 0L)).sum(),
                traps.size());
        compiledMs.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(Integer.parseInt(System.getenv().getOrDefault("COMPILES", "4")))
                .forEach(each -> System.out.printf(
                        " %s %d %s%n", each.getKey(), each.getValue(), traps.getOrDefault(each.getKey(), Set.of())));
    }

    static boolean is(RecordedEvent event, String kind) {
        return event.getEventType().getName().equals(kind);
    }
}
