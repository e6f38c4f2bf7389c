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
    static final int PAIRS = SIGNALS / 2;
    static final int PROTOTYPES = 64;
    static final int MAX_SIGNAL = 0xfff;
    static final Codec<Codebook> CODEC = new Stored("codebook-1");

    private static final int HITS_AT = 0;
    private static final int TYPICAL_AT = Long.BYTES;
    private static final int PAIRS_AT = 2 * Long.BYTES;
    private static final int BYTES = PAIRS_AT + PAIRS * PROTOTYPES * Integer.BYTES;
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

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
        int winner = Search.FASTEST.nearest(bytes, start + PAIRS_AT, signals);
        int score = 0;
        for (int i = 0; i < PAIRS; i++) {
            int pair = pair(bytes, start + PAIRS_AT, i, winner);
            score += distance(pair, signals[2 * i], signals[2 * i + 1]);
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

    /// A prototype's signals `2i` and `2i + 1`, as the low and high half of an int.
    static int pair(byte[] bytes, int pairsAt, int i, int prototype) {
        return (int) INT.get(bytes, pairAt(pairsAt, i, prototype));
    }

    /// Neighbouring prototypes are adjacent, so that one vector holds the same pair of many.
    static int pairAt(int pairsAt, int i, int prototype) {
        return pairsAt + (i * PROTOTYPES + prototype) * Integer.BYTES;
    }

    private void setPair(int i, int prototype, int pair) {
        INT.set(bytes, pairAt(start + PAIRS_AT, i, prototype), pair);
    }

    static int distance(int pair, int lowSignal, int highSignal) {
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
