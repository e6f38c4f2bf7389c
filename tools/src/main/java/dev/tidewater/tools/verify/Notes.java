package dev.tidewater.tools.verify;

import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.testkit.ExchangeRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// What the check of an input lane leaves in the spool: the reference's exchange records, in a few streams by the
/// lane that they go to, and a stream of the records that must be forwarded. A note is a byte for its kind and
/// version, an int that says whom it is for, and a body. Each stream ends with where the lane's check ended.
final class Notes {
    private static final int MOST_EXCHANGE_STREAMS = 4;
    private static final byte RECORD = 1;
    private static final byte END = 2;
    private static final int BODY = 5;

    /// A record that must be copied to its home.
    ///
    /// @param timeMs its own time, or 0 if it is a bridge's
    /// @param highestMs a bridged partition's highest stamp so far, or 0 if producers stamp it
    record Stray(long offset, long digest, int envelopeHash, long timeMs, long highestMs) {
        Stray(long offset, long digest, int envelopeHash, long timeMs) {
            this(offset, digest, envelopeHash, timeMs, 0);
        }

        Stray(long offset, long digest) {
            this(offset, digest, 0, 0);
        }
    }

    /// How far a lane was checked.
    record End(long offset, long timeMs) {}

    private final Layout layout;
    private final List<LaneId> inputLanes;
    private final boolean chained;
    private final int exchangeStreams;

    Notes(Layout layout) {
        this.layout = layout;
        inputLanes = layout.lanes().stream()
                .filter(lane -> layout.stage(lane.stage()).kind() != Stage.Kind.EXCHANGE)
                .toList();
        chained = layout.stages().stream()
                .anyMatch(stage -> stage.kind() == Stage.Kind.EXCHANGE
                        && stage.channels().stream().anyMatch(Channel.Exchange.class::isInstance));
        exchangeStreams = Math.min(groups(), MOST_EXCHANGE_STREAMS);
    }

    /// The lanes of the sources and bridges.
    List<LaneId> inputLanes() {
        return inputLanes;
    }

    /// Into how many parts the later stages can be cut, each to be run alone: one for each lane number, unless a
    /// later stage feeds another, which mixes the lanes again.
    int groups() {
        return chained ? 1 : layout.spec().exchangeLanes();
    }

    int groupOf(int exchangeLane) {
        return exchangeLane % groups();
    }

    int streams() {
        return inputLanes.size() * (exchangeStreams + 1);
    }

    private int stream(LaneId from, int slot) {
        return inputLanes.indexOf(from) * (exchangeStreams + 1) + slot;
    }

    Out write(Spool spool, LaneId from) {
        return new Out(IntStream.rangeClosed(0, exchangeStreams)
                .mapToObj(slot -> spool.write(stream(from, slot)))
                .toList());
    }

    In<ExchangeRecord> exchanged(Spool spool, LaneId from, int group) {
        return new In<>(
                spool.read(stream(from, group % exchangeStreams)),
                group,
                note -> ExchangeRecord.fromBytes(Arrays.copyOfRange(note, BODY, note.length)));
    }

    In<Stray> strays(Spool spool, LaneId from, int homeLane) {
        return new In<>(spool.read(stream(from, exchangeStreams)), homeLane, note -> {
            ByteBuffer body = ByteBuffer.wrap(note).position(BODY);
            return new Stray(body.getLong(), body.getLong(), body.getInt(), body.getLong());
        });
    }

    private static ByteBuffer note(byte kind, int to, int bodyBytes) {
        return ByteBuffer.allocate(BODY + bodyBytes).put(kind).putInt(to);
    }

    /// One lane's streams.
    final class Out implements AutoCloseable {
        private final List<Spool.Writer> slots;

        private Out(List<Spool.Writer> slots) {
            this.slots = slots;
        }

        void exchange(ExchangeRecord record) {
            int group = groupOf(
                    Homes.lane(record.key(), layout.stage(record.stage()).lanes()));
            byte[] body = record.toBytes();
            slots.get(group % exchangeStreams)
                    .accept(note(RECORD, group, body.length).put(body).array());
        }

        void stray(int homeLane, Stray stray) {
            slots.getLast()
                    .accept(note(RECORD, homeLane, 28)
                            .putLong(stray.offset())
                            .putLong(stray.digest())
                            .putInt(stray.envelopeHash())
                            .putLong(stray.timeMs())
                            .array());
        }

        void end(End end) {
            slots.forEach(slot -> slot.accept(
                    note(END, 0, 16).putLong(end.offset()).putLong(end.timeMs()).array()));
        }

        @Override
        public void close() {
            slots.forEach(Spool.Writer::close);
        }
    }

    /// The notes of one stream that are for one reader.
    static final class In<T> implements AutoCloseable {
        private final Spool.Reader reader;
        private final int to;
        private final Function<byte[], T> decode;
        private @Nullable T head;
        private End end = new End(0, 0);

        private In(Spool.Reader reader, int to, Function<byte[], T> decode) {
            this.reader = reader;
            this.to = to;
            this.decode = decode;
            advance();
        }

        /// Null after the last, and from then on [#end] is known.
        @Nullable
        T peek() {
            return head;
        }

        End end() {
            return end;
        }

        void advance() {
            while (true) {
                ByteBuffer note = ByteBuffer.wrap(reader.next());
                byte kind = note.get();
                int addressee = note.getInt();
                if (kind == END) {
                    head = null;
                    end = new End(note.getLong(), note.getLong());
                    return;
                } else if (kind != RECORD) {
                    throw new IllegalStateException("another shard runs a different version of Tidewater");
                } else if (addressee == to) {
                    head = decode.apply(note.array());
                    return;
                }
            }
        }

        @Override
        public void close() {
            reader.close();
        }
    }
}
