package dev.tidewater.broker;

import dev.tidewater.broker.KafkaCalls.Quorum;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Notes on the disk that this controller leads, and appends without committing. It does so for one and a half fetch
/// timeouts after it has lost its quorum, and no other disk can be expected to have those records.
final class Stall {
    private static final String FILE = "tidewater-stall";
    private static final Pattern NOTE = Pattern.compile("epoch (\\d{1,9}) committed (\\d{1,18}) end (\\d{1,18})");

    private final Path file;
    private @Nullable Quorum last;

    Stall(Disk disk) {
        file = disk.metadataDir().resolve(FILE);
    }

    /// @param seen empty if this controller does not lead. The note then stays, until a later epoch outdates it
    void observe(Optional<Quorum> seen) throws IOException {
        if (seen.isEmpty()) {
            return;
        }
        Quorum now = seen.get();
        if (last != null && last.epoch() == now.epoch() && last.committed() == now.committed()) {
            Notes.write(file, "epoch %d committed %d end %d".formatted(now.epoch(), now.committed(), now.end()));
        } else {
            Files.deleteIfExists(file);
        }
        last = now;
    }

    /// The offset from which on nothing was committed, or 0 if the note does not reach the log's end.
    static long at(Disk disk, LogEnd metadata) throws IOException {
        Matcher note = NOTE.matcher(Notes.read(disk.metadataDir().resolve(FILE)));
        return note.matches()
                        && Integer.parseInt(note.group(1)) == metadata.batchEpoch()
                        && metadata.offset() - Long.parseLong(note.group(3)) <= Report.LEVEL_RECORDS
                ? Long.parseLong(note.group(2))
                : 0;
    }
}
