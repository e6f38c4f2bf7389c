package dev.tidewater.internal.sharing;

import dev.tidewater.internal.guard.Guard;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/// Knows some objects that have outlived a call. Only the job's fields can have kept them, and a job may not change
/// those, so no reader needs to be guarded from them.
///
/// It is a cache: to forget one costs time. It has no lock, since a call can be stopped anywhere.
final class Constants {
    private record Sighting(WeakReference<Object> object, long thread, long call) {}

    private static final @Nullable Sighting[] BY_HASH = new Sighting[1 << 16];

    private Constants() {}

    /// Says that the present call has met an object.
    static void sight(Object object) {
        BY_HASH[placeOf(object)] = new Sighting(
                new WeakReference<>(object),
                Thread.currentThread().threadId(),
                Guard.ofThisThread().call());
    }

    /// Whether another call is known to have met it.
    static boolean include(Object object) {
        Sighting seen = BY_HASH[placeOf(object)];
        return seen != null
                && seen.object.refersTo(object)
                && (seen.thread != Thread.currentThread().threadId()
                        || seen.call != Guard.ofThisThread().call());
    }

    private static int placeOf(Object object) {
        return System.identityHashCode(object) & (BY_HASH.length - 1);
    }
}
