package dev.tidewater.internal.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.UUID;

/// What a call's stage writes for its callers, and what they write back. See `docs/internals/formats.md`.
@SuppressWarnings("ArrayRecordComponent") // They carry bytes, and are never compared.
public sealed interface CallMessage {
    Codec<CallMessage> CODEC = new Wire();

    Ticket ticket();

    /// Leads back to an open call.
    ///
    /// @param place among its key's calls
    /// @param issuedMs the logical time of its latest request
    record Ticket(UUID id, byte[] key, long place, long issuedMs) {
        /// The key of a record among the answers, which keeps all that concern one call in order.
        public byte[] recordKey() {
            return ByteBuffer.allocate(Long.BYTES)
                    .putLong(id.getLeastSignificantBits())
                    .array();
        }
    }

    /// Asks for a call.
    record Request(Ticket ticket, byte[] value) implements CallMessage {}

    /// Says that a call is still open.
    ///
    /// @param nextMs the logical time at which that will be said again
    record Probe(Ticket ticket, long nextMs) implements CallMessage {}

    /// Answers a probe: its caller has passed the request, and is not making the call. If an ending had been
    /// logged, it would have come first.
    record Echo(Ticket ticket) implements CallMessage {}

    /// Says how a call has ended.
    ///
    /// @param contents the answer, or a failure's reason in UTF-8
    record Ending(Ticket ticket, Kind kind, int attempts, byte[] contents) implements CallMessage {
        public enum Kind {
            ANSWERED,
            FAILED,
            TIMED_OUT
        }

        public static Ending failed(Ticket ticket, int attempts, String reason) {
            return new Ending(ticket, Kind.FAILED, attempts, reason.getBytes(UTF_8));
        }

        public static Ending timedOut(Ticket ticket, int attempts) {
            return new Ending(ticket, Kind.TIMED_OUT, attempts, new byte[0]);
        }

        public String reason() {
            return kind == Kind.FAILED ? new String(contents, UTF_8) : "";
        }
    }

    /// A byte for the type, the ticket, and the rest.
    final class Wire implements Codec<CallMessage> {
        private static final int REQUEST = 1;
        private static final int PROBE = 2;
        private static final int ECHO = 3;
        private static final int ANSWERED = 4;
        private static final int FAILED = 5;
        private static final int TIMED_OUT = 6;

        private Wire() {}

        @Override
        public String type() {
            return "call-message";
        }

        @Override
        public void encode(CallMessage message, ByteWriter out) {
            switch (message) {
                case Request(Ticket ticket, byte[] value) -> {
                    put(REQUEST, ticket, out);
                    out.putBytes(value);
                }
                case Probe(Ticket ticket, long nextMs) -> {
                    put(PROBE, ticket, out);
                    out.putLong(nextMs);
                }
                case Echo(Ticket ticket) -> put(ECHO, ticket, out);
                case Ending ending -> {
                    put(typeOf(ending.kind()), ending.ticket(), out);
                    out.putInt(ending.attempts());
                    out.putBytes(ending.contents());
                }
            }
        }

        private static int typeOf(Ending.Kind kind) {
            return switch (kind) {
                case ANSWERED -> ANSWERED;
                case FAILED -> FAILED;
                case TIMED_OUT -> TIMED_OUT;
            };
        }

        private static void put(int type, Ticket ticket, ByteWriter out) {
            out.putByte(type);
            out.putLong(ticket.id().getMostSignificantBits());
            out.putLong(ticket.id().getLeastSignificantBits());
            out.putLong(ticket.place());
            out.putLong(ticket.issuedMs());
            out.putInt(ticket.key().length);
            out.putBytes(ticket.key());
        }

        @Override
        public CallMessage decode(byte[] bytes, int offset, int length) {
            try {
                ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
                int type = in.get();
                UUID id = new UUID(in.getLong(), in.getLong());
                long place = in.getLong();
                long issuedMs = in.getLong();
                Ticket ticket = new Ticket(id, take(in, in.getInt()), place, issuedMs);
                return switch (type) {
                    case REQUEST -> new Request(ticket, take(in, in.remaining()));
                    case PROBE -> new Probe(ticket, in.getLong());
                    case ECHO -> new Echo(ticket);
                    case ANSWERED -> ending(ticket, Ending.Kind.ANSWERED, in);
                    case FAILED -> ending(ticket, Ending.Kind.FAILED, in);
                    case TIMED_OUT -> ending(ticket, Ending.Kind.TIMED_OUT, in);
                    default -> throw malformed();
                };
            } catch (BufferUnderflowException | IndexOutOfBoundsException _) {
                throw malformed();
            }
        }

        private static Ending ending(Ticket ticket, Ending.Kind kind, ByteBuffer in) {
            return new Ending(ticket, kind, in.getInt(), take(in, in.remaining()));
        }

        private static byte[] take(ByteBuffer in, int count) {
            if (count < 0 || count > in.remaining()) {
                throw malformed();
            }
            byte[] taken = new byte[count];
            in.get(taken);
            return taken;
        }

        private static IllegalArgumentException malformed() {
            return new IllegalArgumentException(
                    "the record is not about a call: only Tidewater may write to this topic");
        }
    }
}
