import dev.tidewater.api.*;
import dev.tidewater.internal.graph.*;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.*;

/// The thread's CPU time for adding one value to a window's top list, with its total read and written as a worker does.
/// Run it as `java -cp 'RELEASE/lib/*' TopCost.java`. Each window gets 20,000 values in random order.
public class TopCost {
    public record Speed(String vehicle, long atMs, int kph) {}

    static final class Stored implements FixedWindows.Open<List<Speed>> {
        Codec<List<Speed>> codec;
        byte[] bytes;

        public List<Speed> total(long startMs) { return bytes == null ? null : Codecs.decode(codec, bytes); }
        public void open(long startMs, long closingMs, List<Speed> total) { update(startMs, total); }
        public void update(long startMs, List<Speed> total) { bytes = Codecs.encode(codec, total); }
    }

    @SuppressWarnings("unchecked")
    public static void main(String[] args) {
        Comparator<Speed> faster = Comparator.comparingInt(Speed::kph);
        Codec<Speed> json = Codecs.json(Speed.class);
        for (boolean byId : List.of(false, true)) for (int count : List.of(10, 100, 1_000)) {
            var top = byId ? Aggregate.top(count, faster, Speed::vehicle, json) : Aggregate.top(count, faster, json);
            Graph graph = Flow.graphOf(new Job() {
                public String name() { return "top"; }
                public void define(Flow flow, Params params) {
                    flow.source("in", Codecs.strings(), json).window("top", Windows.tumbling(Duration.ofMinutes(1)), top)
                            .map(Windowed::value).sink("out", Codecs.listOf(json));
                }
            }, Map.of());
            var windows = (FixedWindows<Speed, List<Speed>>) graph.nodes().stream()
                    .filter(Node.Keyed.class::isInstance).map(node -> (Object) ((Node.Keyed) node).function()).findFirst().orElseThrow();
            System.out.printf("top %d%s:", count, byId ? " by id" : "");
            for (int round = 0; round < 4; round++) {
                Random random = new Random(round);
                Stored open = new Stored();
                open.codec = windows.totalCodec();
                long fromNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                for (int i = 0; i < 20_000; i++) windows.add(new Speed("v" + random.nextInt(5_000), i, random.nextInt(1 << 20)), 0, open);
                long ns = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - fromNs;
                if (round > 0) System.out.printf(" %.1f us (%08x)", ns / 20_000e3, Arrays.hashCode(open.bytes));
            }
            System.out.println();
        }
    }
}
