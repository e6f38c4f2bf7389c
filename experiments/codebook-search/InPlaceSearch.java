import java.lang.invoke.*;
import java.nio.ByteOrder;
import java.util.*;
import jdk.incubator.vector.*;

/// Times ways to search a codebook in its stored bytes. Run with `java --add-modules jdk.incubator.vector`.
public class InPlaceSearch {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    static final int SPAN = Integer.MAX_VALUE / 64;
    static final ThreadLocal<int[]> REUSED = ThreadLocal.withInitial(() -> new int[64]);

    interface Search { int run(byte[] book, int start, int[] signals); }

    static int distance(byte[] book, int start, int i, int p, int a, int b) {
        int pair = (int) INT.get(book, start + 16 + (i * 64 + p) * 4);
        int low = (pair & 0xffff) - a, high = (pair >>> 16) - b;
        return low * low + high * high;
    }

    static int withArray(byte[] b, int at, int[] s, int[] all) {
        int s0 = s[0], s1 = s[1], s2 = s[2], s3 = s[3], s4 = s[4], s5 = s[5], s6 = s[6], s7 = s[7];
        for (int p = 0; p < 64; p++)
            all[p] = distance(b, at, 0, p, s0, s1) + distance(b, at, 1, p, s2, s3) + distance(b, at, 2, p, s4, s5) + distance(b, at, 3, p, s6, s7);
        int least = Integer.MAX_VALUE, winner = 0;
        for (int p = 0; p < 64; p++) least = Math.min(least, all[p]);
        while (all[winner] != least) winner++;
        return least + winner;
    }

    static int onePass(byte[] b, int at, int[] s) {
        int s0 = s[0], s1 = s[1], s2 = s[2], s3 = s[3], s4 = s[4], s5 = s[5], s6 = s[6], s7 = s[7];
        int least = Integer.MAX_VALUE;
        for (int p = 0; p < 64; p++) {
            int sum = distance(b, at, 0, p, s0, s1) + distance(b, at, 1, p, s2, s3) + distance(b, at, 2, p, s4, s5) + distance(b, at, 3, p, s6, s7);
            least = Math.min(least, Math.min(sum, SPAN) * 64 + p);
        }
        return least;
    }

    static IntVector distances(byte[] book, int at, int a, int b) {
        IntVector pairs = ByteVector.fromArray(ByteVector.SPECIES_PREFERRED, book, at).reinterpretAsInts();
        IntVector low = pairs.and(0xffff).sub(a), high = pairs.lanewise(VectorOperators.LSHR, 16).sub(b);
        return low.mul(low).add(high.mul(high));
    }

    static int vectors(byte[] b, int start, int[] s) {
        IntVector least = IntVector.broadcast(IntVector.SPECIES_PREFERRED, Integer.MAX_VALUE);
        IntVector lanes = IntVector.zero(IntVector.SPECIES_PREFERRED).addIndex(1);
        for (int p = 0; p < 64; p += IntVector.SPECIES_PREFERRED.length()) {
            int at = start + 16 + p * 4;
            IntVector sum = distances(b, at, s[0], s[1]).add(distances(b, at + 256, s[2], s[3]))
                    .add(distances(b, at + 512, s[4], s[5])).add(distances(b, at + 768, s[6], s[7]));
            least = least.min(sum.min(SPAN).lanewise(VectorOperators.LSHL, 6).add(lanes).add(p));
        }
        return least.reduceLanes(VectorOperators.MIN);
    }

    public static void main(String[] args) {
        Map<String, Search> ways = new LinkedHashMap<>();
        ways.put("new array", (b, at, s) -> withArray(b, at, s, new int[64]));
        ways.put("reused array", (b, at, s) -> withArray(b, at, s, REUSED.get()));
        ways.put("one pass", InPlaceSearch::onePass);
        ways.put("Vector API", InPlaceSearch::vectors);
        Random random = new Random(1);
        byte[] book = new byte[1040];
        for (int i = 0; i < book.length; i++) book[i] = (byte) random.nextInt(i % 2 == 1 ? 16 : 256);
        int[][] signals = new int[1024][];
        Arrays.setAll(signals, _ -> random.ints(8, 0, 4096).toArray());
        var threads = java.lang.management.ManagementFactory.getThreadMXBean();
        Map<String, List<Long>> ns = new LinkedHashMap<>();
        int sum = 0;
        for (int round = -30; round < 41; round++) {
            for (var way : ways.entrySet()) {
                long before = threads.getCurrentThreadCpuTime();
                for (int i = 0; i < 50_000; i++) sum += way.getValue().run(book, args.length, signals[i & 1023]);
                if (round >= 0) ns.computeIfAbsent(way.getKey(), _ -> new ArrayList<>()).add((threads.getCurrentThreadCpuTime() - before) / 50_000);
            }
        }
        ns.forEach((name, all) -> System.out.println(name + ": " + all.stream().sorted().toList().get(20) + " ns"));
        System.err.println(sum);
    }
}
