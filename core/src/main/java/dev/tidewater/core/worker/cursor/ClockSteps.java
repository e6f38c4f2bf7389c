package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.message.CoordinatorMessage.MendedClock;
import dev.tidewater.core.wire.Control;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Finds the stretches of a backlog that were stamped by a clock which has been set right since. Like [Backlog], it
/// only decides what a writer appends.
///
/// A step back among the stamps is one end of such a stretch. The other is a step forward, which looks like a silence
/// unless it has the same size.
final class ClockSteps {
    /// The stamp at an offset is `toMs`, which is `byMs` later than the one before it.
    private record Step(long offset, long toMs, long byMs) {}

    /// Those after the record in doubt.
    private final Deque<Step> later = new ArrayDeque<>();

    /// From the lane's largest stamp to that record's, however small.
    private Step first = new Step(Long.MIN_VALUE, 0, 0);

    private long lastOffset = Long.MIN_VALUE;
    private long lastMs;

    /// Forgets what lies before a record.
    void beginAt(LogRecord record, long largestMs) {
        while (!later.isEmpty() && later.getFirst().offset() <= record.offset()) {
            later.removeFirst();
        }
        long stampMs = record.isStampedByBroker() ? record.timestampMs() : largestMs;
        first = new Step(record.offset(), stampMs, stampMs - Math.max(0, largestMs));
        if (lastOffset <= record.offset()) {
            lastOffset = record.offset();
            lastMs = stampMs;
        }
    }

    void add(LogRecord record) {
        if (!record.isStampedByBroker() || record.offset() <= lastOffset) {
            return;
        }
        if (!AgreedClock.agree(record.timestampMs(), lastMs)) {
            later.add(new Step(record.offset(), record.timestampMs(), record.timestampMs() - lastMs));
        }
        lastOffset = record.offset();
        lastMs = record.timestampMs();
    }

    /// The last stamp that it has seen.
    long lastMs() {
        return lastMs;
    }

    boolean hasStepBack() {
        return isBack(first) || later.stream().anyMatch(ClockSteps::isBack);
    }

    /// Whether its last stamp may be in a wrong stretch, whose end only a fresh one would show.
    boolean mayEndWrong(long presentMs, @Nullable MendedClock mended) {
        return !AgreedClock.agree(lastMs, presentMs)
                && ((lastMs < presentMs && hasStepBack())
                        || (mended != null && AgreedClock.agree(lastMs, mended.atMs() + mended.aheadMs())));
    }

    private static boolean isBack(Step step) {
        return step.byMs() < -AgreedClock.TOLERANCE_MS;
    }

    /// In their order, for a backlog whose last stamp is right.
    ///
    /// @param mended what the leader has seen of a clock, which spares a stretch the need for two steps of one size
    List<Control.Correction> corrections(@Nullable MendedClock mended) {
        List<Step> steps = new ArrayList<>(later);
        steps.addFirst(first);
        List<Control.Correction> found = new ArrayList<>();
        int unused = 0;
        for (int index = 0; index < steps.size(); index = Math.max(index + 1, unused)) {
            Step step = steps.get(index);
            List<Step> before = steps.subList(unused, index).reversed();
            Step start = mended != null
                            && AgreedClock.agree(step.byMs(), -mended.aheadMs())
                            && AgreedClock.agree(step.toMs(), mended.atMs())
                    ? startOf(before, mended.aheadMs())
                    : null;
            if (mended != null && start != null) {
                found.add(between(start, step, mended.aheadMs()));
                unused = index + 1;
            } else if (isBack(step)) {
                Step wentAhead = matchOf(step, before);
                Step cameRight = matchOf(step, steps.subList(index + 1, steps.size()));
                if (wentAhead != null && cameRight == null) {
                    found.add(between(wentAhead, step, -step.byMs()));
                    unused = index + 1;
                } else if (wentAhead == null && cameRight != null) {
                    found.add(between(step, cameRight, step.byMs()));
                    unused = steps.indexOf(cameRight) + 1;
                }
            }
        }
        return found;
    }

    private static Control.Correction between(Step start, Step end, long aheadMs) {
        return new Control.Correction(end.toMs(), start.offset(), end.offset(), aheadMs);
    }

    /// The nearest step that can hide the start of such an error. A clock may fall behind in any silence.
    private static @Nullable Step startOf(List<Step> nearestFirst, long aheadMs) {
        return nearestFirst.stream()
                .filter(step -> step.byMs() + Log.SKEW_MS >= aheadMs)
                .findFirst()
                .orElse(null);
    }

    /// The nearest step that can undo a step back, if it has just that size.
    private static @Nullable Step matchOf(Step back, List<Step> nearestFirst) {
        return nearestFirst.stream()
                .takeWhile(step -> !isBack(step))
                .filter(step -> step.byMs() + Log.SKEW_MS >= -back.byMs())
                .findFirst()
                .filter(step -> AgreedClock.agree(step.byMs(), -back.byMs()))
                .orElse(null);
    }
}
