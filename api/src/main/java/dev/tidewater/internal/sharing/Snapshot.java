package dev.tidewater.internal.sharing;

import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Notes the mutable objects of a small value, going only where their classes' [Nature] says that there can be any.
/// It is all that an event pays for as long as no reader changes the value.
final class Snapshot {
    /// It does not remember where it has been, so this is also what ends a circle.
    private static final int DEEPEST = 16;

    private final List<Noted> noted = new ArrayList<>(2);
    private long partsLeft = Survey.MANY_PARTS;

    private Snapshot() {}

    /// Null if the value needs a [Survey], because it is large, deep or in part opaque.
    static @Nullable List<Noted> of(@Nullable Object value) {
        Nature nature = Natures.of(value);
        if (nature == Nature.Plain.IMMUTABLE) {
            return List.of();
        }
        Snapshot snapshot = new Snapshot();
        try {
            return snapshot.take(value, nature, 0) ? snapshot.noted : null;
        } catch (RuntimeException _) {
            return null; // Such as a view of a list that has been added to, which a survey leaves out.
        }
    }

    private boolean take(@Nullable Object object, int depth) {
        return take(object, Natures.of(object), depth);
    }

    private boolean take(@Nullable Object object, Nature nature, int depth) {
        if (object == null || nature == Nature.Plain.IMMUTABLE) {
            return true;
        }
        if (nature instanceof Nature.Frozen frozen && hasRoom(frozen.leads().size(), depth)) {
            return takeLeads(object, frozen, depth);
        }
        if (nature instanceof Nature.Mutable(Anatomy anatomy) && hasRoom(anatomy.sizeOf(object), depth)) {
            return takeParts(new Noted(object, anatomy), depth);
        }
        return Constants.include(object);
    }

    private boolean hasRoom(long parts, int depth) {
        boolean hasRoom = parts <= partsLeft && depth < DEEPEST;
        partsLeft -= hasRoom ? parts : 0;
        return hasRoom;
    }

    private boolean takeLeads(Object object, Nature.Frozen frozen, int depth) {
        for (int i = 0; i < frozen.leads().size(); i++) {
            if (!take(follow(frozen.leads().get(i), object), depth + 1)) {
                return false;
            }
        }
        return true;
    }

    private static @Nullable Object follow(MethodHandle lead, Object from) {
        try {
            return (Object) lead.invokeExact(from);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new AssertionError("reading a field throws nothing checked", e);
        }
    }

    private boolean takeParts(Noted mutable, int depth) {
        noted.add(mutable);
        if (mutable.anatomy instanceof Whole) {
            return true;
        }
        for (Object part : mutable.parts) {
            if (!take(part, depth + 1)) {
                return false;
            }
        }
        return true;
    }
}
