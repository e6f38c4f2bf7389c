import java.util.SplittableRandom;

/// Times rival searches for the nearest of 64 prototypes. Each call first copies its codebook, as decoding does.
/// A search returns the least distance, shifted left by 6 bits, and the first prototype at that distance.
///
/// Run: `java experiments/codebook-search/CodebookSearch.java VARIANT`. Every search prints the same checksum.
public class CodebookSearch {
    /// The plain loop, over one prototype after another.
    static long rows(short[] v, int[] x) {
        int best = Integer.MAX_VALUE, winner = 0;
        for (int p = 0; p < 64; p++) {
            int sum = 0;
            for (int i = 0; i < 8; i++) sum += square(x[i] - v[p * 8 + i]);
            if (sum < best) {
                best = sum;
                winner = p;
            }
        }
        return (long) best << 6 | winner;
    }

    /// Signal by signal, with one loop for each.
    static long columns(short[] v, int[] x) {
        int[] d = new int[64];
        for (int i = 0; i < 8; i++) {
            int signal = x[i];
            for (int p = 0; p < 64; p++) d[p] += square(signal - v[i * 64 + p]);
        }
        return first(d);
    }

    /// Signal by signal, with all eight in one loop.
    static long fused(short[] v, int[] x) {
        int a = x[0], b = x[1], c = x[2], e = x[3], f = x[4], g = x[5], h = x[6], k = x[7];
        int[] d = new int[64];
        for (int p = 0; p < 64; p++) {
            d[p] = square(a - v[p]) + square(b - v[64 + p]) + square(c - v[128 + p]) + square(e - v[192 + p])
                    + square(f - v[256 + p]) + square(g - v[320 + p]) + square(h - v[384 + p]) + square(k - v[448 + p]);
        }
        return first(d);
    }

    /// Two signals to an int, so that the loop has one element size.
    static long pairs(int[] v, int[] x) {
        int a = x[0], b = x[1], c = x[2], e = x[3], f = x[4], g = x[5], h = x[6], k = x[7];
        int[] d = new int[64];
        for (int p = 0; p < 64; p++) {
            d[p] = pair(v[p], a, b) + pair(v[64 + p], c, e) + pair(v[128 + p], f, g) + pair(v[192 + p], h, k);
        }
        return first(d);
    }

    /// As `pairs`, in two loops with smaller bodies.
    static long halves(int[] v, int[] x) {
        int a = x[0], b = x[1], c = x[2], e = x[3], f = x[4], g = x[5], h = x[6], k = x[7];
        int[] d = new int[64];
        for (int p = 0; p < 64; p++) d[p] = pair(v[p], a, b) + pair(v[64 + p], c, e);
        for (int p = 0; p < 64; p++) d[p] += pair(v[128 + p], f, g) + pair(v[192 + p], h, k);
        return first(d);
    }

    /// As `pairs`, in four loops.
    static long quarters(int[] v, int[] x) {
        int[] d = new int[64];
        for (int i = 0; i < 4; i++) {
            int a = x[2 * i], b = x[2 * i + 1];
            for (int p = 0; p < 64; p++) d[p] += pair(v[i * 64 + p], a, b);
        }
        return first(d);
    }

    static int pair(int packed, int low, int high) {
        return square((packed & 0xffff) - low) + square((packed >>> 16) - high);
    }

    static int square(int n) {
        return n * n;
    }

    static long first(int[] d) {
        int best = Integer.MAX_VALUE;
        for (int p = 0; p < 64; p++) best = Math.min(best, d[p]);
        int winner = 0;
        while (d[winner] != best) winner++;
        return (long) best << 6 | winner;
    }

    public static void main(String[] args) {
        String variant = args[0];
        SplittableRandom random = new SplittableRandom(1);
        short[][] shorts = new short[256][512];
        int[][] ints = new int[256][256];
        for (int book = 0; book < 256; book++) {
            for (int p = 0; p < 64; p++) {
                for (int i = 0; i < 8; i++) {
                    int value = random.nextInt(4096);
                    shorts[book][variant.equals("rows") ? p * 8 + i : i * 64 + p] = (short) value;
                    ints[book][i / 2 * 64 + p] |= value << 16 * (i % 2);
                }
            }
        }
        int[][] events = new int[65_537][];
        for (int n = 0; n < events.length; n++) events[n] = random.ints(8, 0, 4096).toArray();
        java.util.function.IntToLongFunction search = switch (variant) {
            case "copy" -> n -> shorts[n & 255].clone()[n & 511];
            case "rows" -> n -> rows(shorts[n & 255].clone(), events[n % events.length]);
            case "columns" -> n -> columns(shorts[n & 255].clone(), events[n % events.length]);
            case "fused" -> n -> fused(shorts[n & 255].clone(), events[n % events.length]);
            case "pairs" -> n -> pairs(ints[n & 255].clone(), events[n % events.length]);
            case "halves" -> n -> halves(ints[n & 255].clone(), events[n % events.length]);
            case "quarters" -> n -> quarters(ints[n & 255].clone(), events[n % events.length]);
            default -> throw new IllegalArgumentException(variant);
        };
        var cpu = java.lang.management.ManagementFactory.getThreadMXBean();
        long[] ns = new long[9];
        long checksum = 0;
        for (int round = -3; round < ns.length; round++) {
            long start = cpu.getCurrentThreadCpuTime();
            for (int n = 0; n < 500_000; n++) checksum += search.applyAsLong(n);
            if (round >= 0) ns[round] = (cpu.getCurrentThreadCpuTime() - start) / 500_000;
        }
        java.util.Arrays.sort(ns);
        System.out.printf("%s: median %d ns (%d to %d), checksum %d%n", variant, ns[4], ns[0], ns[8], checksum);
    }
}
