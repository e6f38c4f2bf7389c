package dev.tidewater.sim.cluster;

import static dev.tidewater.sim.world.Scheduler.MS;

import dev.tidewater.core.calls.Attempts;
import dev.tidewater.internal.graph.CallMessage.Request;
import dev.tidewater.internal.graph.Callee;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Dice;
import java.util.function.Consumer;

/// Runs the job's client at once, and has its result take some time. A few take longer than the time-out, and ignore
/// their interrupts.
record SimAttempts(Actor actor, Dice dice) implements Attempts {
    @Override
    public Runnable start(Callee callee, Request request, int number, Consumer<Callee.Result> onEnd) {
        long timeoutMs = callee.limits().timeoutMs();
        long delayMs = dice.chance(0.05) ? dice.scale(timeoutMs / 2, 3 * timeoutMs) : dice.scale(1, 50);
        try (Callee.Session session = callee.newSession()) {
            Callee.Result result = session.attempt(request, number);
            actor.postAfter(delayMs * MS, () -> onEnd.accept(result));
        }
        return () -> {};
    }
}
