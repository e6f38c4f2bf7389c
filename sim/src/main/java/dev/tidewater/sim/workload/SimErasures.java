package dev.tidewater.sim.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.KeyDigests;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.savepoint.SavedStage;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Erasures that need no store. An id lists them all, the newest first, each with its version, time, stages and keys.
public final class SimErasures {
    private SimErasures() {}

    /// For the version that follows `newest`.
    public static Erasure.Ref after(JobVersion newest, long timeMs, List<String> stages, List<String> keys) {
        int version = newest.number() + 1;
        String own = "%d;%d;%s;%s".formatted(version, timeMs, String.join(",", stages), String.join(",", keys));
        Erasure.Ref previous = newest.erasure();
        return new Erasure.Ref(version, previous == null ? own : own + " after " + previous.id());
    }

    public static Erasure of(Erasure.Ref ref) {
        String[] parts = ref.id().split(" after ", 2);
        String[] fields = parts[0].split(";", -1);
        return new Erasure(
                Long.parseLong(fields[1]),
                fields[2].isEmpty() ? List.of() : List.of(fields[2].split(",", -1)),
                KeyDigests.of(Stream.of(fields[3].split(",", -1))
                        .map(key -> key.getBytes(UTF_8))
                        .toList()),
                Integer.MAX_VALUE,
                parts.length == 1 ? null : new Erasure.Ref(Integer.parseInt(parts[1].split(";", 2)[0]), parts[1]));
    }

    /// The keys that a version itself takes from a stage, or null.
    public static @Nullable Predicate<byte[]> keysOf(JobVersion version, Layout layout, int stage) {
        return version.ownErasure()
                .map(SimErasures::of)
                .filter(erasure -> erasure.concerns(SavedStage.nameOf(layout, layout.stage(stage))))
                .<Predicate<byte[]>>map(erasure -> key -> erasure.keys().contains(Slice.of(key)))
                .orElse(null);
    }
}
