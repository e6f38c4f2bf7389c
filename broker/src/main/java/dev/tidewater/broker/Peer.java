package dev.tidewater.broker;

import dev.tidewater.broker.Question.Kind;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;

/// Another broker's disk, as its [Door] shows it.
record Peer(InetSocketAddress door) {
    /// For an answer that takes reading the unsynced part of every log.
    private static final Duration READING = Duration.ofMinutes(2);

    /// @param start the first offset that the peer's copy holds
    record Tail(long start, Batches batches) implements AutoCloseable {
        @Override
        public void close() throws IOException {
            batches.close();
        }
    }

    Report report() throws IOException {
        return ask(new Question(Kind.REPORT, List.of(), 0), Wire.PROMPTLY, Report.class);
    }

    /// Every partition that its metadata names.
    List<Partition> partitions() throws IOException {
        return List.of(ask(new Question(Kind.PARTITIONS, List.of(), 0), READING, Partition[].class));
    }

    List<LogEnd> ends(List<Partition> partitions) throws IOException {
        return List.of(ask(new Question(Kind.ENDS, partitions, 0), READING, LogEnd[].class));
    }

    /// The batches of its copy, from the one that holds `offset`.
    Tail tail(Partition partition, long offset) throws IOException {
        Wire wire = Wire.to(door, READING);
        try {
            long start = ask(wire, new Question(Kind.BATCHES, List.of(partition), offset), Long.class);
            return new Tail(start, new Batches(wire.socket().getInputStream()));
        } catch (IOException e) {
            wire.close();
            throw e;
        }
    }

    private <T> T ask(Question question, Duration patience, Class<T> answer) throws IOException {
        try (Wire wire = Wire.to(door, patience)) {
            return ask(wire, question, answer);
        }
    }

    private static <T> T ask(Wire wire, Question question, Class<T> answer) throws IOException {
        wire.sendInt(Question.GREETING);
        wire.sendJson(question);
        return wire.receiveJson(answer);
    }
}
