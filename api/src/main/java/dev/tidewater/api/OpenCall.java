package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.internal.graph.CallMessage.Ending;
import java.nio.ByteBuffer;
import java.util.UUID;

/// What [Calling] keeps about a call besides its value and its answer, until it has given the result.
///
/// @param issuedMs the logical time of its latest request
/// @param reason empty unless it has failed
record OpenCall(UUID id, long askedMs, long issuedMs, Phase phase, int attempts, String reason) {
    enum Phase {
        WAITING('w'),
        ANSWERED('a'),
        FAILED('f'),
        TIMED_OUT('t');

        private final char letter;

        Phase(char letter) {
            this.letter = letter;
        }

        private static Phase of(int letter) {
            for (Phase phase : values()) {
                if (phase.letter == letter) {
                    return phase;
                }
            }
            throw new IllegalArgumentException("a call has no phase " + letter);
        }
    }

    static final Codec<OpenCall> CODEC = new Codec<>() {
        @Override
        public String type() {
            return "open-call";
        }

        @Override
        public void encode(OpenCall call, ByteWriter out) {
            out.putLong(call.id.getMostSignificantBits());
            out.putLong(call.id.getLeastSignificantBits());
            out.putLong(call.askedMs);
            out.putLong(call.issuedMs);
            out.putByte(call.phase.letter);
            out.putInt(call.attempts);
            out.putBytes(call.reason.getBytes(UTF_8));
        }

        @Override
        public OpenCall decode(byte[] bytes, int offset, int length) {
            ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
            return new OpenCall(
                    new UUID(in.getLong(), in.getLong()),
                    in.getLong(),
                    in.getLong(),
                    Phase.of(in.get()),
                    in.getInt(),
                    new String(bytes, in.position(), in.remaining(), UTF_8));
        }
    };

    static OpenCall asked(UUID id, long timeMs) {
        return new OpenCall(id, timeMs, timeMs, Phase.WAITING, 0, "");
    }

    boolean isWaiting() {
        return phase == Phase.WAITING;
    }

    OpenCall issuedAt(long timeMs) {
        return new OpenCall(id, askedMs, timeMs, phase, attempts, reason);
    }

    OpenCall endedBy(Ending ending) {
        Phase last = switch (ending.kind()) {
            case ANSWERED -> Phase.ANSWERED;
            case FAILED -> Phase.FAILED;
            case TIMED_OUT -> Phase.TIMED_OUT;
        };
        return new OpenCall(id, askedMs, issuedMs, last, ending.attempts(), ending.reason());
    }
}
