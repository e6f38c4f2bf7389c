package dev.tidewater.core.coordinator.load;

import dev.tidewater.core.control.Vitals;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.message.WorkerMessage;
import java.util.List;
import java.util.Optional;

/// Says in words why a writer's output has been late for a while. One that only waits for others is not named.
public final class LateOutput {
    private static final long LASTING_MS = 10_000;

    private final Loads loads;
    private final Delays delays;

    public LateOutput(Loads loads, Delays delays) {
        this.loads = loads;
        this.delays = delays;
    }

    public Optional<String> problem(Member member) {
        List<Vitals> reports = delays.last(member, Delays.KEPT_REPORTS);
        String why = reports.isEmpty() ? "" : ": " + Vitals.bottleneck(reports).text();
        return loads.fresh(member)
                .flatMap(meter -> lag(meter, reports).map(text -> text + why).or(() -> slowLog(meter)))
                .or(() -> latency(reports).map(text -> text + why))
                .map(text -> member.slot() + " " + text);
    }

    private static Optional<String> lag(WriterMeter meter, List<Vitals> reports) {
        return meter.laggedForMs() < LASTING_MS
                ? Optional.empty()
                : Optional.of("is %s, and %d s behind"
                        .formatted(
                                meter.isCatchingUp() ? "catching up" : isFull(reports) ? "overloaded" : "losing ground",
                                Math.ceilDiv(meter.last().lagMs(), 1000)));
    }

    /// Whether its own work fills its thread. One that waits for Kafka, its disk or a core needs no more workers.
    private static boolean isFull(List<Vitals> reports) {
        return 2 * reports.stream().filter(Vitals::isFull).count() > reports.size();
    }

    private static Optional<String> slowLog(WriterMeter meter) {
        return Optional.ofNullable(meter.last().account())
                .filter(_ -> meter.unacknowledgedForMs() >= LASTING_MS)
                .map(account -> "has high latency: Kafka takes up to %d ms to acknowledge its output"
                        .formatted(account.sendP99Us() / 1000));
    }

    private static Optional<String> latency(List<Vitals> reports) {
        return reports.stream()
                .map(Vitals::ownedMs)
                .sorted()
                .skip(reports.size() / 2)
                .findFirst()
                .filter(medianMs -> medianMs > WorkerMessage.Load.LAGGING_MS / 2)
                .map("has high latency, and is usually %d ms behind its lanes' other readers"::formatted);
    }
}
