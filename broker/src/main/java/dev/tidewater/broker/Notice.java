package dev.tidewater.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Tells an operator why a broker waits, in its log and in a file. The short waits of an ordinary start go unsaid.
final class Notice {
    private static final Logger LOG = LoggerFactory.getLogger(Notice.class);
    private static final long QUIET_NS = Duration.ofSeconds(3).toNanos();
    private static final long REPEAT_NS = Duration.ofSeconds(30).toNanos();

    private final Path file;
    private String reason = "";
    private long dueNs;

    Notice(Path file) {
        this.file = file;
    }

    void post(String newReason) throws IOException {
        long nowNs = System.nanoTime();
        if (!newReason.equals(reason)) {
            reason = newReason;
            dueNs = nowNs + QUIET_NS;
        }
        if (nowNs - dueNs >= 0) {
            LOG.warn("Waiting. {}", reason);
            Files.writeString(file, reason + "\n");
            dueNs = nowNs + REPEAT_NS;
        }
    }

    void withdraw() throws IOException {
        reason = "";
        if (Files.deleteIfExists(file)) {
            LOG.warn("No longer waiting.");
        }
    }
}
