import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedMethod;
import jdk.jfr.consumer.RecordedThread;
import jdk.jfr.consumer.RecordingFile;

/// Reads a worker's recording, and says what its writers did between two epoch seconds. A stall is a run of samples
/// with no gap, in which the writer never waited for input.
class Stalls {
    static final long GAP_US = 3_500;
    static final List<String> DRIVERS = List.of(
            "start$0", "runCycle", "runRounds", "runRound", "runEach", "runSlice", "runNext",
            "doWork", "run", "runWriter", "drive", "advance", "read", "apply", "applyTo", "applyAt", "poll", "accept");
    static long fromUs;

    public static void main(String[] args) throws Exception {
        fromUs = Long.parseLong(args[1]) * 1_000_000;
        long lengthUs = Long.parseLong(args[2]) * 1_000_000 - fromUs;
        Map<String, List<RecordedEvent>> events = RecordingFile.readAllEvents(Path.of(args[0])).stream()
                .filter(event -> isWriters(event) && us(event) >= 0 && us(event) < lengthUs)
                .sorted(Comparator.comparingLong(Stalls::us))
                .collect(Collectors.groupingBy(event -> event.getEventType().getName()));
        List<RecordedEvent> samples = events.getOrDefault("jdk.ExecutionSample", List.of());
        List<RecordedEvent> traps = events.getOrDefault("jdk.Deoptimization", List.of());
        System.out.printf(
                " %d samples, %d interpreted: %s%n",
                samples.size(), samples.stream().filter(Stalls::isInterpreted).count(), top(samples, Stalls::task, 7));
        System.out.printf(
                " %d traps: %s%n",
                traps.size(), top(traps, trap -> name(trap.getValue("method")) + "@" + us(trap) / 1_000_000, 8));
        for (String kind : List.of("jdk.ZAllocationStall", "jdk.JavaMonitorEnter", "jdk.ThreadPark")) {
            if (events.containsKey(kind)) {
                System.out.printf(" %s: %s%n", kind, top(events.get(kind), Stalls::leaf, 3));
            }
        }
        List<List<RecordedEvent>> stalls = new ArrayList<>();
        for (RecordedEvent sample : samples) {
            if (stalls.isEmpty() || us(sample) - us(stalls.getLast().getLast()) > GAP_US) {
                stalls.add(new ArrayList<>());
            }
            stalls.getLast().add(sample);
        }
        stalls.stream()
                .sorted(Comparator.comparingInt(stall -> -stall.size()))
                .limit(Integer.parseInt(System.getenv().getOrDefault("STALLS", "4")))
                .forEach(stall -> System.out.printf(
                        " at %.2f for %d ms (%d, %d int): %s / %s%n",
                        us(stall.getFirst()) / 1e6,
                        (us(stall.getLast()) - us(stall.getFirst())) / 1000,
                        stall.size(),
                        stall.stream().filter(Stalls::isInterpreted).count(),
                        top(stall, Stalls::task, 3),
                        top(stall, Stalls::leaf, 3)));
    }

    static boolean isWriters(RecordedEvent event) {
        RecordedThread thread = event.hasField("sampledThread") ? event.getThread("sampledThread") : event.getThread();
        return thread != null && String.valueOf(thread.getJavaName()).startsWith("writer-");
    }

    static long us(RecordedEvent event) {
        return event.getStartTime().getEpochSecond() * 1_000_000 + event.getStartTime().getNano() / 1000 - fromUs;
    }

    static boolean isInterpreted(RecordedEvent sample) {
        return sample.getStackTrace() != null
                && !sample.getStackTrace().getFrames().isEmpty()
                && sample.getStackTrace().getFrames().getFirst().getType().equals("Interpreted");
    }

    static List<String> ownFrames(RecordedEvent event) {
        return event.getStackTrace() == null
                ? List.of()
                : event.getStackTrace().getFrames().stream()
                        .filter(frame -> frame.getMethod().getType().getName().startsWith("dev.tidewater."))
                        .filter(frame -> !frame.getMethod().isHidden())
                        .map(frame -> name(frame.getMethod()))
                        .toList();
    }

    /// The outermost method that says what the work is.
    static String task(RecordedEvent event) {
        return ownFrames(event).reversed().stream()
                .filter(name -> !DRIVERS.contains(name.substring(name.indexOf('.') + 1)) || name.startsWith("BinRunner"))
                .findFirst()
                .orElse(leaf(event));
    }

    static String leaf(RecordedEvent event) {
        return ownFrames(event).stream().findFirst().orElse("?");
    }

    static String name(RecordedMethod method) {
        return method.getType().getName().replaceAll(".*\\.", "") + "." + method.getName().replace("lambda$", "");
    }

    static String top(List<RecordedEvent> events, Function<RecordedEvent, String> by, int count) {
        return events.stream().collect(Collectors.groupingBy(by, Collectors.counting())).entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(count)
                .map(entry -> entry.getKey() + " " + entry.getValue())
                .collect(Collectors.joining(", "));
    }
}
