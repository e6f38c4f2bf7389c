package dev.tidewater.broker;

import dev.tidewater.broker.Flaws.Flaw;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Reads the topics' logs over and over beside Kafka, which serves batches unchecked, and ends the process at one that
/// has gone bad. The other brokers then lead, and the next start deals with the log as with any damaged one.
final class Patrol {
    private static final Logger LOG = LoggerFactory.getLogger(Patrol.class);
    private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(30);
    /// With a rest after each stretch, it reads at most 4 MiB a second.
    private static final int STRETCH_BYTES = 256 << 10;

    private static final long REST_NS = Duration.ofSeconds(1).toNanos() / 16;

    private final Members members;
    private final Disk disk;
    private long unrestedBytes;

    Patrol(Members members, Disk disk) {
        this.members = members;
        this.disk = disk;
    }

    void start() {
        Routine.start(
                "tidewater-patrol",
                BETWEEN_ROUNDS,
                () -> round().ifPresent(damage -> {
                    LOG.error("{}. This broker stops, so as not to serve it. Start it again.", damage);
                    Runtime.getRuntime().halt(1);
                }));
    }

    /// Describes the first damage, if there is any.
    Optional<String> round() throws IOException {
        for (LogFiles log : disk.topics().stream().filter(LogFiles::isInUse).toList()) {
            try {
                Optional<String> damage = check(log);
                if (damage.isPresent()) {
                    return Optional.of(log.dir() + " " + damage.get());
                }
            } catch (NoSuchFileException _) {
                // Kafka has trimmed, compacted or deleted it meanwhile.
            } catch (IOException | RuntimeException e) {
                LOG.warn("Cannot check {}", log.dir(), e);
            }
        }
        return Optional.empty();
    }

    private Optional<String> check(LogFiles log) throws IOException {
        Flaws.Reading reading = Flaws.read(log, this::pace);
        Gap gap = reading.lastGap();
        if (reading.flaws().isEmpty() && gap != null && isLoss(log, gap)) {
            String damage =
                    "lacks offsets %d to %d, which the other brokers have".formatted(gap.first(), gap.next() - 1);
            Notes.write(log.dir().resolve(Triage.CONDEMNED), damage);
            return Optional.of(damage);
        }
        return lastingFlaw(log, reading.flaws())
                .map(flaw -> "is damaged at offset %d: %s".formatted(flaw.offset(), flaw.reason()));
    }

    /// Only a log that has been compacted here, or a lone broker's, has a [SegmentList].
    private boolean isLoss(LogFiles log, Gap gap) throws IOException {
        return !Files.exists(log.dir().resolve(SegmentList.FILE))
                && disk.metadata().partitions().stream()
                        .filter(partition -> disk.folder(partition).equals(log.dir()) && disk.holds(partition))
                        .anyMatch(partition -> gap.isOnlyHere(members, partition))
                && gap.equals(Flaws.read(log, _ -> {}).lastGap());
    }

    /// Kafka may be appending or cutting. So a flaw counts only if it is still there after its place was committed.
    private static Optional<Flaw> lastingFlaw(LogFiles log, List<Flaw> seen) throws IOException {
        long committed = seen.isEmpty() ? 0 : log.highWatermark();
        List<Flaw> suspects =
                seen.stream().filter(flaw -> flaw.offset() < committed).toList();
        return suspects.isEmpty()
                ? Optional.empty()
                : Flaws.read(log, _ -> {}).flaws().stream()
                        .filter(suspects::contains)
                        .findFirst();
    }

    private void pace(MemoryRecords one) {
        for (unrestedBytes += one.sizeInBytes(); unrestedBytes >= STRETCH_BYTES; unrestedBytes -= STRETCH_BYTES) {
            LockSupport.parkNanos(REST_NS);
        }
    }
}
