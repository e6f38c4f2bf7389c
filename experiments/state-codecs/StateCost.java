import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Use;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;

/// Prints the thread's CPU time for one get and one put of a large value, by the codec that the manual advises.
public class StateCost {
    public record Floats(float[] values) {}

    public record Doubles(double[] values) {}

    public record Longs(long[] values) {}

    public record Sample(long atMs, float speed, float heading, int rpm) {}

    public record Recent(ArrayDeque<Sample> samples) {}

    public record Segments(Map<Long, Sample> byId) {}

    public static void main(String[] args) {
        Random random = new Random(1);
        for (int count : new int[] {600, 6000}) {
            float[] floats = new float[count];
            Recent recent = new Recent(new ArrayDeque<>());
            Segments segments = new Segments(new HashMap<>());
            for (int i = 0; i < count; i++) {
                floats[i] = random.nextFloat();
                Sample sample = new Sample((1L << 40) + i, floats[i], floats[i], i);
                recent.samples().add(sample);
                segments.byId().put(i * 7919L, sample);
            }
            time("float[" + count + "]", Floats.class, new Floats(floats));
            time("double[" + count + "]", Doubles.class, new Doubles(random.doubles(count).toArray()));
            time("long[" + count + "]", Longs.class, new Longs(random.longs(count, 0, 1L << 40).toArray()));
            time("deque of " + count, Recent.class, recent);
            time("map of " + count, Segments.class, segments);
        }
    }

    private static <T> void time(String name, Class<T> type, T value) {
        Codec<T> codec = Codecs.json(type).forUse(Use.STORED);
        byte[] bytes = Codecs.encode(codec, value);
        var clock = ManagementFactory.getThreadMXBean();
        int turns = 10_000_000 / bytes.length;
        double leastUs = Double.MAX_VALUE;
        for (int round = 0; round < 8; round++) {
            long startNs = clock.getCurrentThreadCpuTime();
            for (int i = 0; i < turns; i++) {
                bytes = Codecs.encode(codec, Codecs.decode(codec, bytes));
            }
            leastUs = Math.min(leastUs, (clock.getCurrentThreadCpuTime() - startNs) / 1000.0 / turns);
        }
        System.out.printf("%s: %d bytes, %.1f us%n", name, bytes.length, leastUs);
    }
}
