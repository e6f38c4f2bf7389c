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
    private static final int BYTES = 2 * Long.BYTES + SIGNALS * PROTOTYPES * Short.BYTES;

    /// Signal `i` of prototype `p` is at `i * PROTOTYPES + p`, so that vector instructions can take several
    /// prototypes at once.
    private final short[] values = new short[SIGNALS * PROTOTYPES];

    private long hits;
    private long typical;

    /// How far an event was from the nearest prototype, and whether that is unusually far.
    record Match(int score, boolean anomalous) {}

    private Codebook() {}

    static Codebook seeded(String vehicle, long cell) {
        Codebook codebook = new Codebook();
        SplittableRandom random = new SplittableRandom(fnv1a64(vehicle.getBytes(UTF_8)) ^ cell);
        for (int p = 0; p < PROTOTYPES; p++) {
            long draw = 0;
            for (int i = 0; i < SIGNALS; i++) {
                draw = i % 4 == 0 ? random.nextLong() : draw >>> 16;
                codebook.values[i * PROTOTYPES + p] = (short) (draw & MAX_SIGNAL);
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
        int winner = 0;
        int score = Integer.MAX_VALUE;
        for (int p = 0; p < PROTOTYPES; p++) {
            int distance = 0;
            for (int i = 0; i < SIGNALS; i++) {
                int difference = signals[i] - values[i * PROTOTYPES + p];
                distance += difference * difference;
            }
            if (distance < score) {
                score = distance;
                winner = p;
            }
        }
        boolean anomalous = hits >= 16 && score > 8 * typical + 10_000;
        for (int i = 0; i < SIGNALS; i++) {
            int at = i * PROTOTYPES + winner;
            values[at] = (short) (values[at] + ((signals[i] - values[at]) >> 1));
        }
        typical = hits == 0 ? score : typical + ((score - typical) >> 2);
        hits++;
        return new Match(score, anomalous);
    }

    private record Stored(String type) implements Codec<Codebook> {
        @Override
        public void encode(Codebook codebook, ByteWriter out) {
            int at = out.reserve(BYTES);
            ByteBuffer.wrap(out.array(), at, BYTES)
                    .order(LITTLE_ENDIAN)
                    .putLong(codebook.hits)
                    .putLong(codebook.typical)
                    .asShortBuffer()
                    .put(codebook.values);
        }

        @Override
        public Codebook decode(byte[] bytes, int offset, int length) {
            ByteBuffer in = ByteBuffer.wrap(bytes, offset, length).order(LITTLE_ENDIAN);
            Codebook codebook = new Codebook();
            codebook.hits = in.getLong();
            codebook.typical = in.getLong();
            in.asShortBuffer().get(codebook.values);
            return codebook;
        }
    }
}
