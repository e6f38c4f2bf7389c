package dev.tidewater.core.bin;

import dev.tidewater.api.Partitioning;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.internal.graph.Graph;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One lane's program in each version of the job. A version has the same time on every replay of the lane, so cursors
/// at different places can share these, as long as each adds the versions that it knows before it reaches their times.
final class Programs {
    /// @param loaded only keeps what a [dev.tidewater.core.model.VersionLoader] gave from being freed
    private record Timed(
            int number,
            long fromMs,
            Program program,
            @Nullable Partitioning partitioning,
            Graph loaded) {}

    final Frame frame = new Frame();
    final Suspects suspects;
    private final int stage;
    private final boolean[] timedChannels;
    private boolean isSealing = true;
    private boolean areWindowsApart = true;
    /// Newest first.
    private Timed[] versions = {};

    Programs(Layout first, Stage stage, int lane) {
        this.suspects = new Suspects(stage, lane, frame);
        this.stage = stage.index();
        this.timedChannels = new boolean[stage.channels().size()];
        add(JobVersion.FIRST, Long.MIN_VALUE, first, first.graph());
    }

    Program at(long timeMs) {
        int index = 0;
        while (timeMs < versions[index].fromMs()) {
            index++;
        }
        return versions[index].program();
    }

    int rulesAt(long timeMs) {
        return at(timeMs).layout.graph().rules();
    }

    /// Whether a version with this partitioning is in force at some time in a span, which includes its ends.
    boolean hasWithin(Partitioning partitioning, long fromMs, long toMs) {
        long lastMs = toMs;
        for (Timed version : versions) {
            if (version.fromMs() <= lastMs) {
                boolean hasIt = partitioning == version.partitioning();
                if (hasIt || version.fromMs() <= fromMs) {
                    return hasIt;
                }
                lastMs = version.fromMs() - 1;
            }
        }
        return false;
    }

    boolean has(int number) {
        return Arrays.stream(versions).anyMatch(version -> version.number() == number);
    }

    void add(int number, long fromMs, Layout layout, Graph loaded) {
        Program program = new Program(number, layout, layout.stage(stage), frame, suspects);
        versions = Stream.concat(
                        Arrays.stream(versions),
                        Stream.of(
                                new Timed(number, fromMs, program, layout.partitioningOf(layout.stage(stage)), loaded)))
                .sorted(Comparator.comparingInt(Timed::number).reversed())
                .toArray(Timed[]::new);
        isSealing &= program.isSealing();
        areWindowsApart &= program.areWindowsApart();
        for (int channel = 0; channel < timedChannels.length; channel++) {
            timedChannels[channel] |= program.isTimed(channel);
        }
    }

    /// Lets go of the versions between the first and this one. Returns whether there were any.
    boolean dropBefore(int number) {
        boolean hasAny = versions.length > 1 && versions[versions.length - 2].number() < number;
        if (hasAny) {
            versions = Arrays.stream(versions)
                    .filter(version -> version.number() >= number || version.number() == JobVersion.FIRST)
                    .toArray(Timed[]::new);
        }
        return hasAny;
    }

    /// Whether timers can produce for a channel in any version: those that an event would pass may be another's.
    boolean isTimed(int channel) {
        return timedChannels[channel];
    }

    /// The same for the timers from a time on, so that an upgrade can take a channel out of their reach.
    boolean isTimedFrom(int channel, long timeMs) {
        for (Timed version : versions) {
            if (version.program().isTimed(channel) || version.fromMs() <= timeMs) {
                return version.program().isTimed(channel);
            }
        }
        return false;
    }

    /// Whether the state of a bin's keyed functions may depend on rows that close by a time. That takes an
    /// upgrade which has put a function behind windows that were open.
    boolean awaitRows(Bin bin, long throughMs) {
        return !areWindowsApart && bin.windows.nextMs() <= throughMs;
    }

    /// See [Program#isSealing]. It holds only if it does in every version.
    boolean isSealing() {
        return isSealing;
    }
}
