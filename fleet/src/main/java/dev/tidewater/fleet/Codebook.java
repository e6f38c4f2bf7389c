package dev.tidewater.fleet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.SplittableRandom;

/// What one vehicle's signals usually look like in one cell of the map. It works on its stored form, in place.
final class Codebook {
    static final int SIGNALS = 8;
    static final int MAX_SIGNAL = 0xfff;
    static final Codec<Codebook> CODEC = new Stored("codebook-1");

    private static final int PROTOTYPES = 64;
    private static final int PAIRS = SIGNALS / 2;
    private static final int HITS_AT = 0;
    private static final int TYPICAL_AT = Long.BYTES;
    private static final int PAIRS_AT = 2 * Long.BYTES;
    private static final int BYTES = PAIRS_AT + PAIRS * PROTOTYPES * Integer.BYTES;
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
    private static final ThreadLocal<int[]> DISTANCES = ThreadLocal.withInitial(() -> new int[PROTOTYPES]);

    private final byte[] bytes;
    private final int start;

    /// How far an event was from the nearest prototype, and whether that is unusually far.
    record Match(int score, boolean anomalous) {}

    private Codebook(byte[] bytes, int start) {
        this.bytes = bytes;
        this.start = start;
    }

    static Codebook seeded(String vehicle, long cell) {
        Codebook codebook = new Codebook(new byte[BYTES], 0);
        SplittableRandom random = new SplittableRandom(fnv1a64(vehicle.getBytes(UTF_8)) ^ cell);
        for (int p = 0; p < PROTOTYPES; p++) {
            for (int i = 0; i < PAIRS; i += 2) {
                long draw = random.nextLong() & 0x0fff_0fff_0fff_0fffL;
                codebook.setPair(i, p, (int) draw);
                codebook.setPair(i + 1, p, (int) (draw >>> 32));
            }
        }
        return codebook;
    }

    private static long fnv1a64(byte[] bytes) {
        long hash = 0xcbf29ce484222325L;
        for (byte b : bytes) {
            hash = (hash ^ Byte.toUnsignedInt(b)) * 0x100000001b3L;
        }
        return hash;
    }

    /// Scores the signals, and moves the nearest prototype halfway towards them.
    Match learn(int[] signals) {
        int[] distances = distancesTo(signals);
        int score = Integer.MAX_VALUE;
        for (int distance : distances) {
            score = Math.min(score, distance);
        }
        int winner = 0;
        while (distances[winner] != score) {
            winner++;
        }
        for (int i = 0; i < PAIRS; i++) {
            int pair = pair(i, winner);
            setPair(
                    i,
                    winner,
                    halfway(pair & 0xffff, signals[2 * i]) | (halfway(pair >>> 16, signals[2 * i + 1]) << 16));
        }
        long hits = (long) LONG.get(bytes, start + HITS_AT);
        long typical = (long) LONG.get(bytes, start + TYPICAL_AT);
        LONG.set(bytes, start + HITS_AT, hits + 1);
        LONG.set(bytes, start + TYPICAL_AT, hits == 0 ? score : typical + ((score - typical) >> 2));
        return new Match(score, hits >= 16 && score > 8 * typical + 10_000);
    }

    /// A prototype's signals `2i` and `2i + 1`, as the low and high half of an int. The JIT turns the search into
    /// vector instructions because neighbouring prototypes are adjacent, and all is ints.
    private int pair(int i, int prototype) {
        return (int) INT.get(bytes, start + PAIRS_AT + (i * PROTOTYPES + prototype) * Integer.BYTES);
    }

    private void setPair(int i, int prototype, int pair) {
        INT.set(bytes, start + PAIRS_AT + (i * PROTOTYPES + prototype) * Integer.BYTES, pair);
    }

    /// Copies the signals to locals first, so that the loop reads only the prototypes.
    private int[] distancesTo(int[] signals) {
        int s0 = signals[0];
        int s1 = signals[1];
        int s2 = signals[2];
        int s3 = signals[3];
        int s4 = signals[4];
        int s5 = signals[5];
        int s6 = signals[6];
        int s7 = signals[7];
        int[] distances = DISTANCES.get();
        for (int p = 0; p < PROTOTYPES; p++) {
            distances[p] = distance(pair(0, p), s0, s1)
                    + distance(pair(1, p), s2, s3)
                    + distance(pair(2, p), s4, s5)
                    + distance(pair(3, p), s6, s7);
        }
        return distances;
    }

    private static int distance(int pair, int lowSignal, int highSignal) {
        int low = (pair & 0xffff) - lowSignal;
        int high = (pair >>> 16) - highSignal;
        return low * low + high * high;
    }

    private static int halfway(int value, int signal) {
        return value + ((signal - value) >> 1);
    }

    private record Stored(String type) implements Codec<Codebook> {
        @Override
        public void encode(Codebook codebook, ByteWriter out) {
            out.putBytes(codebook.bytes, codebook.start, BYTES);
        }

        @Override
        public Codebook decode(byte[] bytes, int offset, int length) {
            return borrow(Arrays.copyOfRange(bytes, offset, offset + length), 0, length);
        }

        @Override
        public Codebook borrow(byte[] bytes, int offset, int length) {
            if (length != BYTES) {
                throw new IllegalArgumentException("a codebook has " + BYTES + " bytes, not " + length);
            }
            return new Codebook(bytes, offset);
        }
    }
}
