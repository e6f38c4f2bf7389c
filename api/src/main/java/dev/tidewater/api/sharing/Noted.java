package dev.tidewater.api.sharing;

import org.jspecify.annotations.Nullable;

/// An object, and what it held at first.
final class Noted {
    final Object object;
    final Anatomy anatomy;
    final @Nullable Object[] parts;

    Noted(Object object, Anatomy anatomy) {
        this.object = object;
        this.anatomy = anatomy;
        this.parts = anatomy.partsOf(object);
    }

    boolean hasChanged() {
        try {
            return anatomy.hasChanged(object, parts);
        } catch (RuntimeException _) {
            return true; // Such as a view of a list that has been added to.
        }
    }
}
