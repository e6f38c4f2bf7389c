package dev.tidewater.state.format;

import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// A file of runs or of extras in a lane's folder of the store, named after the checkpoint that wrote it.
public record StoreFile(CheckpointId writtenFor, int number, int length) {
    private static final String LANE = "lane-";
    /// Also matches what an interrupted write leaves behind.
    private static final Pattern NAME =
            Pattern.compile("w(-?\\d{1,18})-s(-?\\d{1,18})(?:-\\d+\\.pack|\\.manifest)(?:\\..+\\.tmp)?");

    public static String folder(LaneId lane) {
        return LANE + lane.stage() + "-" + lane.index();
    }

    public static boolean isFolderOfLane(String folder) {
        return folder.startsWith(LANE);
    }

    public static String manifestName(CheckpointId id) {
        return prefix(id) + ".manifest";
    }

    /// The checkpoint that a file was written for, or null if the file is not one of Tidewater's.
    public static @Nullable CheckpointId checkpointOf(String name) {
        Matcher match = NAME.matcher(name);
        return match.matches()
                ? new CheckpointId(Long.parseLong(match.group(1)), Long.parseLong(match.group(2)))
                : null;
    }

    public String name() {
        return prefix(writtenFor) + "-" + number + ".pack";
    }

    private static String prefix(CheckpointId id) {
        return "w" + id.writer() + "-s" + id.sequence();
    }
}
