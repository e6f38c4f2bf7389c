package dev.tidewater.broker;

import static java.util.stream.Collectors.joining;

import dev.tidewater.broker.KafkaCalls.Quorum;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/// Remembers how far each broker's copy of the metadata reached, which Kafka forgets at every election.
///
/// It is written to the disk once a broker is seen to stand still, so a sound cluster writes nothing.
final class LastSeen {
    static final String FILE = "tidewater-last-seen";

    private static final Pattern LINE = Pattern.compile("^(\\d{1,9}) (\\d{1,18})$", Pattern.MULTILINE);

    private final Path file;
    private Reached stored;
    private volatile Reached seen;

    LastSeen(Disk disk) throws IOException {
        file = disk.metadataDir().resolve(FILE);
        Map<Integer, Long> offsets = new TreeMap<>();
        LINE.matcher(Notes.read(file))
                .results()
                .forEach(line -> offsets.put(Integer.valueOf(line.group(1)), Long.valueOf(line.group(2))));
        stored = new Reached(offsets);
        seen = stored;
    }

    /// Any thread may ask.
    Reached reached() {
        return seen;
    }

    /// Only what is committed counts, since a sound broker may yet cut off the rest.
    ///
    /// @param others the synced ends of the brokers that are no controllers, or -1
    void observe(Quorum quorum, Map<Integer, Long> others) throws IOException {
        Reached before = seen;
        Map<Integer, Long> now = new TreeMap<>(before.offsets());
        Map<Integer, Long> ends = new TreeMap<>(others);
        ends.putAll(quorum.ends());
        ends.forEach((id, end) -> {
            long held = Math.min(end, quorum.committed()) - 1;
            if (held >= 0) {
                now.put(id, held);
            }
        });
        seen = new Reached(now);
        if (now.entrySet().stream()
                .anyMatch(each -> before.offsets().entrySet().contains(each)
                        && !stored.offsets().entrySet().contains(each))) {
            Notes.write(
                    file,
                    now.entrySet().stream()
                            .map(each -> each.getKey() + " " + each.getValue())
                            .collect(joining("\n")));
            stored = seen;
        }
    }
}
