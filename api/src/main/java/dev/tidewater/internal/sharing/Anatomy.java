package dev.tidewater.internal.sharing;

import org.jspecify.annotations.Nullable;

/// How the objects of one class are taken apart, and put together again.
interface Anatomy {
    /// What it holds now, in a new array.
    @Nullable
    Object[] partsOf(Object object);

    /// About how many parts it has, found without going through them.
    default long sizeOf(Object object) {
        return 2;
    }

    /// An empty one like it, to which its parts can refer, or null if one can only be made from its parts.
    default @Nullable Object shellFor(Object original) throws ReflectiveOperationException {
        return null;
    }

    /// Fills a shell and returns it. If there is none, it is given the original, and returns a new object.
    Object finish(Object shell, @Nullable Object[] parts) throws ReflectiveOperationException;

    /// Objects are compared by identity, since each has its own parts. A primitive is boxed anew each time.
    @SuppressWarnings("ReferenceEquality")
    default boolean hasChanged(Object object, @Nullable Object[] before) {
        @Nullable Object[] now = partsOf(object);
        boolean areSame = before.length == now.length;
        for (int i = 0; areSame && i < before.length; i++) {
            Object part = before[i];
            areSame = part == now[i]
                    || ((part instanceof Number || part instanceof Character || part instanceof Boolean)
                            && Anatomies.isOfJdk(part.getClass())
                            && part.equals(now[i]));
        }
        return !areSame;
    }
}
