package dev.tidewater.core.coordinator.membership;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.runtime.Outbox;
import dev.tidewater.core.message.CoordinatorMessage.Directions;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/// Tells each writer which ledgers to read and how fast to copy: at once when its lanes change, and otherwise in
/// answer to a heartbeat.
public final class DirectionSender {
    private static final long REPEAT_MS = 1_000;

    private record Sent(Directions directions, long timeMs) {}

    private final Outbox outbox;
    private final Clock clock;
    private final Map<Long, Sent> sent = new HashMap<>();
    private final SortedMap<Long, Member> due = new TreeMap<>();

    public DirectionSender(Outbox outbox, Clock clock) {
        this.outbox = outbox;
        this.clock = clock;
    }

    public void review(Member member) {
        due.put(member.id(), member);
    }

    /// Returns whether it sent anything.
    public boolean flush(Function<Member, Directions> directionsOf) {
        boolean worked = false;
        long nowMs = clock.nowMs();
        for (Member member : due.values()) {
            Directions directions = directionsOf.apply(member);
            Sent last = sent.get(member.id());
            if (last == null || !last.directions().equals(directions) || nowMs - last.timeMs() >= REPEAT_MS) {
                outbox.send(member.id(), directions);
                sent.put(member.id(), new Sent(directions, nowMs));
                worked = true;
            }
        }
        due.clear();
        return worked;
    }

    public void forgetOld() {
        long beforeMs = clock.nowMs() - REPEAT_MS;
        sent.values().removeIf(last -> last.timeMs() < beforeMs);
    }
}
