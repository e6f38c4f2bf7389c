package dev.tidewater.internal.sharing;

import java.lang.invoke.MethodHandle;
import java.util.List;

/// How the objects of a class can change. [Natures] judges each class once.
sealed interface Nature {
    enum Plain implements Nature {
        /// Neither they nor anything that they lead to can change.
        IMMUTABLE,
        /// They may change, and there is no way to tell.
        OPAQUE
    }

    /// They can be looked into.
    sealed interface Open extends Nature {
        Anatomy anatomy();
    }

    /// All of their fields are final.
    ///
    /// @param leads each takes one of them, and gives null or an object that it leads to and that may change
    record Frozen(Anatomy anatomy, List<MethodHandle> leads) implements Open {}

    record Mutable(Anatomy anatomy) implements Open {}
}
