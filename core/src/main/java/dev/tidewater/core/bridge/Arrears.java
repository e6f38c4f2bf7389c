package dev.tidewater.core.bridge;

import static dev.tidewater.core.bridge.Ferry.RETRY_MS;
import static dev.tidewater.core.wire.SourceTime.SKEW_MS;

import dev.tidewater.core.progress.Progress;
import java.util.ArrayDeque;
import java.util.Deque;

/// Keeps time from leaping to the present while a topic that was left behind the clock stays there, as a mirror does,
/// and its job has not declared how far. It only holds time back, which can make no record late.
///
/// It ends with the first record that comes promptly, or once the topic has had none for [Ferry#RETRY_MS].
final class Arrears {
    private record Seen(long stampMs, long readMs) {}

    /// The least timestamp that has been read since each moment. Both ascend, and it is empty once it has ended.
    private final Deque<Seen> recent = new ArrayDeque<>();

    private long heardMs;

    /// Begins only if the ferry before this one was behind.
    void begin(Progress start, long presentMs) {
        if (start.timeMs() > 0 && start.heardMs() - start.timeMs() > SKEW_MS) {
            recent.add(new Seen(start.timeMs(), presentMs));
            heardMs = presentMs;
        }
    }

    void end() {
        recent.clear();
    }

    boolean holdsTime() {
        return !recent.isEmpty();
    }

    /// Takes in the timestamp of a record that is read for the first time.
    void onStamp(long stampMs, long passedMs, long presentMs) {
        if (!holdsTime() || stampMs < passedMs || stampMs > presentMs + SKEW_MS) {
            return;
        }
        heardMs = presentMs;
        if (stampMs >= presentMs - SKEW_MS) {
            end();
        } else if (stampMs > passedMs) {
            while (!recent.isEmpty() && recent.getLast().stampMs() >= stampMs) {
                recent.removeLast();
            }
            if (recent.size() < 2 || recent.getLast().readMs() < presentMs) {
                recent.add(new Seen(stampMs, presentMs));
            }
        }
    }

    /// Hears that all has been read which the topic held at this time.
    void onWatched(long watchedMs) {
        if (watchedMs - heardMs >= RETRY_MS) {
            end();
        }
        while (recent.size() > 1 && watchedMs - recent.getFirst().readMs() >= RETRY_MS) {
            recent.removeFirst();
        }
    }

    /// Time must stay below this.
    long boundMs() {
        return holdsTime() ? recent.getFirst().stampMs() + 1 : Long.MAX_VALUE;
    }
}
