package dev.tidewater.testkit;

import dev.tidewater.api.Codec;
import dev.tidewater.testkit.Store.Cell;
import dev.tidewater.testkit.ValueParts.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Finds job code whose results depend on the fact that an object which a value holds twice comes back from state as
/// two. That is so once it changes one of the two in place. It does nothing until it is turned on.
final class SharedParts {
    /// A part of a value that has been read, which was the same object as another part when it was put.
    private record Copy(Cell cell, Path path, Path other, Object part, List<@Nullable Object> contents) {}

    /// One call's view of them, which counts only if the call does.
    final class InCall {
        private final Map<Cell, List<List<Path>>> written = new HashMap<>();
        private final List<Copy> copies = new ArrayList<>();

        /// Copies of one object still count as that when they are put again.
        private final IdentityHashMap<Object, Object> originals = new IdentityHashMap<>();

        void onPut(Cell cell, Codec<?> codec, Object value) {
            if (isOn && codec.storedForm().kind().equals("fields")) {
                written.put(cell, ValueParts.heldTwiceBy(value, part -> originals.getOrDefault(part, part)));
            }
        }

        void onRead(Cell cell, Object value) {
            if (isOn) {
                written.getOrDefault(cell, stored.getOrDefault(cell, List.of()))
                        .forEach(places -> watch(cell, value, places));
            }
        }

        private void watch(Cell cell, Object value, List<Path> places) {
            for (Path path : places) {
                Path other = places.get(path.equals(places.getFirst()) ? 1 : 0);
                path.findIn(value).ifPresent(part -> {
                    originals.put(part, places);
                    copies.add(new Copy(cell, path, other, part, ValueParts.contentsOf(part)));
                });
            }
        }

        void commit() {
            stored.putAll(written);
            copies.stream()
                    .filter(copy -> !copy.contents.equals(ValueParts.contentsOf(copy.part)))
                    .findFirst()
                    .ifPresent(copy -> changed = copy);
        }
    }

    private final Map<Cell, List<List<Path>>> stored = new HashMap<>();
    private boolean isOn;
    private @Nullable Copy changed;

    void turnOn() {
        isOn = true;
    }

    InCall beginCall() {
        return new InCall();
    }

    /// Fails if job code has ever changed such a part.
    void checkNoneChanged() {
        if (changed != null) {
            throw new AssertionError(
                    ("In the state '%s', %s and %s were one object. They came back as two, and the job has"
                                    + " changed the first in place. Keep that object in one place, or give each place a copy"
                                    + " of its own before the put.")
                            .formatted(changed.cell.state(), changed.path, changed.other));
        }
    }
}
