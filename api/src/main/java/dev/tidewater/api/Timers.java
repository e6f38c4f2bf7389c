package dev.tidewater.api;

/// Lets timers be deleted. See [Context#deleteTimer].
///
/// A deleted timer stays where it is, beside a note that keeps it from calling the function. Both go at its time.
public final class Timers {
    private static final MapState<StateWriter.Timer, byte[]> DELETED = new MapState<>(
            "tidewater.deleted-timers",
            Codecs.mapped(
                    Stamped.codec(Codecs.longs()),
                    stored -> new StateWriter.Timer(stored.stamp(), stored.value()),
                    timer -> new Stamped<>(timer.timeMs(), timer.tag())),
            Codecs.bytes());

    private static final byte[] NOTE = {1};

    /// A function that deletes timers lists this among its [KeyedFunction#states]. Its keys are the deleted timers.
    public static final MapState<StateWriter.Timer, ?> DELETABLE = DELETED;

    private Timers() {}

    /// It sets the timer too, since nothing else would remove the note for one that never was.
    static void delete(Context<?, ?> context, long timeMs, long tag) {
        if (timeMs > context.timeMs()) {
            context.setTimer(timeMs, tag);
            context.put(DELETED, new StateWriter.Timer(timeMs, tag), NOTE);
        }
    }

    /// Removes any note, and returns whether there was one.
    static boolean takeNote(Context<?, ?> context, long timeMs, long tag) {
        StateWriter.Timer timer = new StateWriter.Timer(timeMs, tag);
        boolean isDeleted = context.get(DELETED, timer) != null;
        if (isDeleted) {
            context.remove(DELETED, timer);
        }
        return isDeleted;
    }

    static IllegalArgumentException undeclared() {
        return new IllegalArgumentException(
                "a function that deletes timers must list Timers.DELETABLE in its states()");
    }
}
