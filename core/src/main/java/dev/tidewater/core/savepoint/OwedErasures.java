package dev.tidewater.core.savepoint;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.KeyDigests;
import dev.tidewater.core.model.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The keys that some consecutive erasures take from one stage. Any thread may ask it.
public record OwedErasures(List<KeyDigests> keys) {
    /// Those after the version with a number, up to and including `newest`. Null if one of them is not at hand.
    public static @Nullable OwedErasures after(
            int version,
            Erasure.Ref newest,
            Layout layout,
            int stage,
            Function<Erasure.Ref, @Nullable Erasure> stored) {
        String name = SavedStage.nameOf(layout, layout.stage(stage));
        int since = layout.graph().wiring().stages().get(stage).since();
        List<KeyDigests> keys = new ArrayList<>();
        for (Erasure.Ref ref = newest; ref != null && ref.version() > version; ) {
            Erasure erasure = stored.apply(ref);
            if (erasure == null) {
                return null;
            }
            if (erasure.wiring() < since) {
                break;
            }
            if (erasure.concerns(name)) {
                keys.add(erasure.keys());
            }
            ref = erasure.previous();
        }
        return new OwedErasures(List.copyOf(keys));
    }

    public boolean contains(Slice key) {
        for (KeyDigests each : keys) {
            if (each.contains(key)) {
                return true;
            }
        }
        return false;
    }

    public IntStream hashes() {
        return keys.stream().flatMapToInt(KeyDigests::hashes);
    }
}
