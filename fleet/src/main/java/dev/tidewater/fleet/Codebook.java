package dev.tidewater.fleet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/// What one vehicle's signals usually look like in one cell of the map.
final class Codebook {
    static final int SIGNALS = 8;
    static final int MAX_SIGNAL = 0xfff;
    static final Codec<Codebook> CODEC = new Stored("codebook-1");

    private static final int PROTOTYPES = 64;
    private static final int PAIRS = SIGNALS / 2;
    private static final int BYTES = 2 * Long.BYTES + PAIRS * PROTOTYPES * Integer.BYTES;

    /// Signals `2i` and `2i + 1` of prototype `p` are the low and high half of the int at `i * PROTOTYPES + p`. The
    /// JIT turns the search into vector instructions because neighbouring prototypes are adjacent, and all is ints.
    private final int[] pairs = new int[PAIRS * PROTOTYPES];

    private long hits;
    private long typical;

    /// How far an event was from the nearest prototype, and whether that is unusually far.
    record Match(int score, boolean anomalous) {}

    private Codebook() {}

    static Codebook seeded(String vehicle, long cell) {
        Codebook codebook = new Codebook();
        SplittableRandom random = new SplittableRandom(fnv1a64(vehicle.getBytes(UTF_8)) ^ cell);
        for (int p = 0; p < PROTOTYPES; p++) {
            for (int i = 0; i < PAIRS; i += 2) {
                long draw = random.nextLong() & 0x0fff_0fff_0fff_0fffL;
                codebook.pairs[i * PROTOTYPES + p] = (int) draw;
                codebook.pairs[(i + 1) * PROTOTYPES + p] = (int) (draw >>> 32);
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
        boolean anomalous = hits >= 16 && score > 8 * typical + 10_000;
        for (int i = 0; i < PAIRS; i++) {
            int at = i * PROTOTYPES + winner;
            pairs[at] =
                    halfway(pairs[at] & 0xffff, signals[2 * i]) | (halfway(pairs[at] >>> 16, signals[2 * i + 1]) << 16);
        }
        typical = hits == 0 ? score : typical + ((score - typical) >> 2);
        hits++;
        return new Match(score, anomalous);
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
        int[] distances = new int[PROTOTYPES];
        for (int p = 0; p < PROTOTYPES; p++) {
            distances[p] = distance(pairs[p], s0, s1)
                    + distance(pairs[PROTOTYPES + p], s2, s3)
                    + distance(pairs[2 * PROTOTYPES + p], s4, s5)
                    + distance(pairs[3 * PROTOTYPES + p], s6, s7);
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
            int at = out.reserve(BYTES);
            ByteBuffer.wrap(out.array(), at, BYTES)
                    .order(LITTLE_ENDIAN)
                    .putLong(codebook.hits)
                    .putLong(codebook.typical)
                    .asIntBuffer()
                    .put(codebook.pairs);
        }

        @Override
        public Codebook decode(byte[] bytes, int offset, int length) {
            ByteBuffer in = ByteBuffer.wrap(bytes, offset, length).order(LITTLE_ENDIAN);
            Codebook codebook = new Codebook();
            codebook.hits = in.getLong();
            codebook.typical = in.getLong();
            in.asIntBuffer().get(codebook.pairs);
            return codebook;
        }
    }
}
