package dev.tidewater.core.bin;

/// What is known of a timer before its turn. Output is in the form of [Output#writeContent].
sealed interface Outcome {
    /// For a timer that has run, and whose output has been produced.
    Ran DONE = new Ran(new byte[0]);

    /// It has run and changed its cells, because an event of its key passed it. Its output waits for its turn.
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Ran(byte[] output) implements Outcome {}

    /// It has been tried before its time, to no effect. Unless its key changes meanwhile, this is its output.
    final class Forecast implements Outcome {
        final byte[] output;
        private final Program program;
        boolean isVoid;

        Forecast(Program program, byte[] output) {
            this.program = program;
            this.output = output;
        }

        /// Whether it still stands. An upgrade may have put another program in charge of its time.
        boolean holdsFor(Program current) {
            return !isVoid && program.equals(current);
        }
    }
}
