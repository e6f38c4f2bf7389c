package dev.tidewater.broker;

import dev.tidewater.broker.Question.Kind;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;

/// Another broker's disk, as its [Door] shows it.
record Peer(InetSocketAddress door) {
    /// For an answer that takes reading the unsynced part of some logs.
    private static final Duration READING = Duration.ofMinutes(2);
    /// That part may be a whole segment of each, on a cold disk.
    private static final int LOGS_AT_ONCE = 20;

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

    /// Adds to its [Waivers].
    Report waive(Set<Integer> brokers) throws IOException {
        return ask(new Question(Kind.WAIVE, List.of(), 0, brokers), Wire.PROMPTLY, Report.class);
    }

    /// Every partition that its metadata names.
    List<Partition> partitions() throws IOException {
        return List.of(ask(new Question(Kind.PARTITIONS, List.of(), 0), READING, Partition[].class));
    }

    Reached reached() throws IOException {
        return askReached(Kind.REACHED);
    }

    Reached lastSeen() throws IOException {
        return askReached(Kind.LAST_SEEN);
    }

    /// Has it sync its copy of the metadata, and returns where that ends. It is -1 until the broker has been admitted.
    long syncedEnd() throws IOException {
        return ask(new Question(Kind.SYNCED, List.of(), 0), Wire.PROMPTLY, Long.class);
    }

    private Reached askReached(Kind kind) throws IOException {
        try {
            return ask(new Question(kind, List.of(), 0), READING, Reached.class);
        } catch (EOFException earlierRelease) {
            return new Reached(Map.of());
        }
    }

    List<LogEnd> ends(List<Partition> partitions) throws IOException {
        List<LogEnd> ends = new ArrayList<>();
        for (List<Partition> some :
                partitions.stream().gather(Gatherers.windowFixed(LOGS_AT_ONCE)).toList()) {
            ends.addAll(List.of(ask(new Question(Kind.ENDS, some, 0), READING, LogEnd[].class)));
        }
        return ends;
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
