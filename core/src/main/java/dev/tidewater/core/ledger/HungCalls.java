package dev.tidewater.core.ledger;

import dev.tidewater.api.guard.Failure;
import dev.tidewater.api.guard.Hang;
import dev.tidewater.api.guard.InputId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// The latest calls of a lane that have hung, and which of their inputs are to blame.
public final class HungCalls {
    /// Hangs in one method count as one fault if they are so near in time.
    public static final long RELATED_MS = 300_000;

    private static final int KEPT = 32;
    private static final int WITNESSES_TO_BLAME = 2;
    /// A bin comes back to one worker only if there is no other. After so many hangs that only another worker could
    /// decide, its other bins go on.
    private static final int PROCESSES_TO_SET_ASIDE = 3;

    private final List<HungCall> calls = new ArrayList<>();

    void add(HungCall call) {
        if (calls.stream().noneMatch(known -> known.writer().equals(call.writer()))) {
            calls.add(call);
        }
        if (calls.size() > KEPT) {
            calls.removeFirst();
        }
    }

    /// Oldest first.
    public List<HungCall> all() {
        return List.copyOf(calls);
    }

    /// Those in the same method at about the same time, or on the same input. It is one of them.
    private List<HungCall> relatedTo(HungCall call) {
        return calls.stream()
                .filter(other -> other.hang().method().equals(call.hang().method()))
                .filter(other -> Math.abs(other.atMs() - call.atMs()) <= RELATED_MS
                        || (call.input() != null && call.input().equals(other.input())))
                .toList();
    }

    /// Whether its input is at fault, which only a call that ran alone can show. Any number of waits on one worker may
    /// be its machine's doing, and a wait on another input proves nothing against this one. A busy pool is only its
    /// process's, so there any second process will do.
    public boolean isProven(HungCall call) {
        Hang hang = call.hang();
        long witnesses = calls.stream()
                .filter(other -> call.input() != null && call.input().equals(other.input()))
                .filter(other -> hang.isInPool() || !other.hang().isCrowded())
                .map(other -> hang.isInPool() && other.hang().isInPool()
                        ? other.writer().toString()
                        : other.writer().worker())
                .distinct()
                .count();
        return !hang.isCrowded() && (hang.isOwnDoing() || witnesses >= WITNESSES_TO_BLAME);
    }

    /// Whose fault a worker takes the call for without running its input, or null if it has to run that. If another
    /// input of its key has been rejected since, it would now meet other state.
    public Failure.@Nullable Blame blame(HungCall call, String worker, Rejections rejections) {
        if (!Objects.equals(call.lastOfKey(), lastOfKey(call.keyId(), rejections))) {
            return null;
        }
        if (isProven(call)) {
            return Failure.Blame.LIKELY;
        }
        long tries = relatedTo(call).stream()
                .filter(other -> other.writer().worker().equals(worker))
                .filter(other -> !other.hang().isCrowded() && !other.hang().isInPool())
                .count();
        boolean hasTriedEnough = call.writer().worker().equals(worker) && tries >= PROCESSES_TO_SET_ASIDE;
        return hasTriedEnough ? Failure.Blame.MACHINE : null;
    }

    public static @Nullable InputId lastOfKey(long keyId, Rejections rejections) {
        Rejection last = rejections.lastOfKey(keyId);
        return last == null ? null : last.input();
    }

    /// Null if there are none.
    @Nullable
    List<HungCall> store() {
        return calls.isEmpty() ? null : all();
    }

    void load(@Nullable List<HungCall> stored) {
        calls.clear();
        calls.addAll(Objects.requireNonNullElse(stored, List.of()));
    }
}
