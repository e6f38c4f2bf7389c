package dev.tidewater.broker;

import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.LogSegments;
import org.jspecify.annotations.Nullable;

/// Has Kafka list a compacted log's segments in a file, by which [Segments] tells a loss from compaction. A lone broker
/// lists those of every log, for [LostSegments].
///
/// Kafka drops a segment from its own map before it renames the files, so the list never has one that it has deleted.
public final class SegmentList {
    static final String FILE = "tidewater-segments";
    /// The list counts only beside this file. Every Kafka deletes a file with this suffix when it opens the log, and
    /// only one that keeps the list puts it back.
    static final String KEPT = FILE + ".deleted";

    private static final ClassDesc SELF = ClassDesc.of(SegmentList.class.getName());
    private static final ClassDesc LOG = KafkaPatch.type("LocalLog");
    private static final ClassDesc SEGMENTS = KafkaPatch.type("LogSegments");
    private static final ClassDesc SEGMENT = KafkaPatch.type("LogSegment");

    static final KafkaPatch AT_OPENING = KafkaPatch.atEnd(INIT_NAME, LOG, SELF, "list");
    static final KafkaPatch AT_NEW_SETTINGS = KafkaPatch.atEnd("updateConfig", LOG, SELF, "list");
    static final KafkaPatch AT_ADDING = new KafkaPatch(
            "",
            KafkaPatch.calls(SEGMENTS, "add"),
            3,
            code -> code.invokestatic(SELF, "add", MethodTypeDesc.of(SEGMENT, SEGMENTS, SEGMENT)));
    static final KafkaPatch AT_REMOVING = new KafkaPatch(
            "",
            KafkaPatch.calls(SEGMENTS, "remove"),
            3,
            code -> code.invokestatic(SELF, "remove", MethodTypeDesc.of(CD_void, SEGMENTS, CD_long)));

    private static volatile boolean forEveryLog;

    private SegmentList() {}

    /// It comes before Kafka starts.
    static void keepForEveryLog() {
        forEveryLog = true;
    }

    /// The least size of each segment, by its base. Empty if the log has no list, or was last opened without it.
    static NavigableMap<Long, Long> read(Path dir) throws IOException {
        NavigableMap<Long, Long> sizes = new TreeMap<>();
        if (!Files.exists(dir.resolve(KEPT))) {
            return sizes;
        }
        for (String line : Notes.read(dir.resolve(FILE)).lines().toList()) {
            int space = line.indexOf(' ');
            sizes.put(Long.valueOf(line.substring(0, space)), Long.valueOf(line.substring(space + 1)));
        }
        return sizes;
    }

    /// Kafka calls it once it has recovered a log, and when its settings change.
    public static void list(LocalLog log) throws IOException {
        write(log.dir().toPath(), log.segments(), forEveryLog || log.config().compact);
    }

    /// Kafka calls it in place of [LogSegments#add], under the log's lock.
    public static @Nullable LogSegment add(LogSegments segments, LogSegment segment) throws IOException {
        LogSegment last = segments.lastSegment().orElse(null);
        if (last != null
                && last.baseOffset() < segment.baseOffset()
                && Files.exists(dir(segment).resolve(FILE))) {
            last.log().flush(); // Kafka does so only later, and the list is about to promise these bytes.
        }
        LogSegment replaced = segments.add(segment);
        write(dir(segment), segments, false);
        return replaced;
    }

    /// Kafka calls it in place of [LogSegments#remove], under the log's lock.
    public static void remove(LogSegments segments, long base) throws IOException {
        LogSegment removed = segments.get(base).orElse(null);
        segments.remove(base);
        if (removed != null) {
            write(dir(removed), segments, false);
        }
    }

    private static Path dir(LogSegment segment) {
        return segment.log().file().toPath().resolveSibling("");
    }

    /// The last segment may yet be cut, so its size is given as 0. A log that has a list keeps it.
    private static void write(Path dir, LogSegments segments, boolean begin) throws IOException {
        Path file = dir.resolve(FILE);
        synchronized (segments) { // Settings change without the log's lock.
            if (begin || Files.exists(file)) {
                String text = segments.values().stream()
                        .map(each -> each.baseOffset() + " "
                                + (segments.higherSegment(each.baseOffset()).isPresent() ? each.size() : 0))
                        .collect(joining("\n"));
                if (!text.equals(Notes.read(file))) {
                    Notes.write(file, text);
                }
                if (!Files.exists(dir.resolve(KEPT))) {
                    Notes.write(dir.resolve(KEPT), "");
                }
            }
        }
    }
}
