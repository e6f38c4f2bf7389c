package dev.tidewater.kafka;

import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Landmarks;
import dev.tidewater.core.log.Sighting;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/// Sees that what has been acknowledged stays in the log. At each new [Contact] it looks for the last batch that was
/// acknowledged before. Appends do not wait for that.
///
/// Sequence numbers cannot replace it. They show nothing to an idle appender, or to one of which the broker has lost
/// every batch, and a broker that has merely forgotten a producer may refuse them too.
final class SentWatch {
    private static final long LOOK_NS = 100 * LoopTime.MS;

    private record Sent(Landmark landmark, Contact contact) {}

    private record Check(Sighting sighting, CompletableFuture<Boolean> isLost) {}

    private final Landmarks landmarks;
    private final Consumer<Sighting> onLoss;
    private final LoopTime time;
    private final Map<Route, Sent> latest = new HashMap<>();
    private final List<Check> checks = new ArrayList<>();
    private long lookedNs;

    SentWatch(Landmarks landmarks, Consumer<Sighting> onLoss, LoopTime time) {
        this.landmarks = landmarks;
        this.onLoss = onLoss;
        this.time = time;
    }

    /// @param stampMs the latest in the batch as the log has it, or -1 if that is not known
    void onAcknowledged(Route route, long lastOffset, long stampMs) {
        Landmark landmark = stampMs < 0
                ? Landmark.reached(lastOffset)
                : new Landmark(lastOffset, Landmark.UNKNOWN, stampMs, Landmark.UNKNOWN, true);
        Sent sent = new Sent(landmark, Contact.ofAppends(route));
        Sent before = latest.put(route, sent);
        if (before != null && !before.contact().equals(sent.contact())) {
            check(route, before.landmark());
            check(route, landmark); // The contact may have changed while its answer was on the way.
        }
    }

    Optional<Landmark> last(Route route) {
        return Optional.ofNullable(latest.get(route)).map(Sent::landmark);
    }

    void step() {
        if (time.nowNs() - lookedNs >= LOOK_NS) {
            look();
        }
        if (!checks.isEmpty()) {
            checks.removeIf(this::isOver);
        }
    }

    /// Whether all that was acknowledged is known either to be in the log or to be lost.
    boolean isSure() {
        look();
        return checks.isEmpty();
    }

    private void look() {
        lookedNs = time.nowNs();
        latest.replaceAll((route, sent) -> {
            Contact contact = Contact.ofAppends(route);
            // A check that is under way follows the leader by itself, and the next starts when it is over.
            if (contact.equals(sent.contact()) || isChecking(route)) {
                return sent;
            }
            check(route, sent.landmark());
            return new Sent(sent.landmark(), contact);
        });
    }

    private boolean isChecking(Route route) {
        return checks.stream().anyMatch(check -> check.sighting().partition().equals(route.partition));
    }

    private void check(Route route, Landmark landmark) {
        Sighting sighting = new Sighting(route.partition, landmark);
        checks.add(new Check(sighting, landmarks.isLost(sighting)));
    }

    private boolean isOver(Check check) {
        CompletableFuture<Boolean> isLost = check.isLost();
        if (isLost.state() == Future.State.SUCCESS && isLost.resultNow()) {
            onLoss.accept(check.sighting());
        }
        return isLost.isDone();
    }
}
