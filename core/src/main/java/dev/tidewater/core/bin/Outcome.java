package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.ByteReader;
import java.util.List;

/// What is known of a timer before its turn.
sealed interface Outcome {
    /// It has run and changed its cells, because an event of its key passed it. Its output waits for its turn.
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Postponed(byte[] output) implements Outcome {}

    /// It has run to no effect before its time. Unless its key changes meanwhile, these are the effects that it has.
    final class Forecast implements Outcome {
        private static final int OVERHEAD_BYTES = 64;

        private final Program program;
        private final byte[] pairs;
        private final List<Effects.Timer> timers;
        private boolean isVoid;

        Forecast(Program program, Effects effects, ByteWriter scratch) {
            this.program = program;
            this.timers = effects.timers.isEmpty() ? List.of() : List.copyOf(effects.timers);
            scratch.truncate(0);
            write(effects.cells, scratch);
            write(effects.outputs, scratch);
            this.pairs = scratch.toArray();
        }

        private static void write(Effects.Pairs from, ByteWriter out) {
            Slice part = new Slice();
            out.putVarint(from.size());
            for (int i = 0; i < from.size(); i++) {
                out.putVarint(from.number(i));
                ByteReader.putSized(out, from.key(i, part));
                ByteReader.putSized(out, from.value(i, part));
            }
        }

        int bytes() {
            return pairs.length + (1 + timers.size()) * OVERHEAD_BYTES;
        }

        void makeVoid() {
            isVoid = true;
        }

        /// Whether it still stands. An upgrade may have put another program in charge of its time.
        boolean holdsFor(Program current) {
            return !isVoid && program.equals(current);
        }

        /// Fills effects that are empty.
        void copyTo(Effects effects) {
            ByteReader in = new ByteReader().reset(pairs, 0, pairs.length);
            read(in, effects.cells, effects.bytes);
            read(in, effects.outputs, effects.bytes);
            for (int i = 0; i < timers.size(); i++) {
                effects.timers.add(timers.get(i));
            }
        }

        private static void read(ByteReader in, Effects.Pairs into, ByteWriter bytes) {
            Slice part = new Slice();
            for (long left = in.getVarint(); left > 0; left--) {
                int number = (int) in.getVarint();
                int keyAt = bytes.length();
                in.getSized(part).copyTo(bytes);
                int valueAt = bytes.length();
                in.getSized(part).copyTo(bytes);
                into.add(number, keyAt, valueAt);
            }
        }
    }
}
