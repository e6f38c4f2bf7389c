package dev.tidewater.core.table;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.model.SetBack;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// All that passes between a coordinator and its [Sequencer], which may run on different threads.
public final class TableBoard {
    /// Writers repeat their flaws every second.
    private static final long FLAW_LIFE_MS = 3_000;

    private static final int MOST_FLAWS = 4;

    /// What a sequencer goes by while its coordinator leads.
    ///
    /// @param leaders the coordinator's own monotonic clock, since no two need start alike
    /// @param startMs the earliest time that may be the present, less that clock's
    /// @param spreadMs by how much the present may be later
    /// @param setBacks see [TableFold#TableFold]
    record Mandate(Clock leaders, long startMs, long spreadMs, List<SetBack> setBacks, FirstLoads firstLoads) {
        long presentMs() {
            return startMs + leaders.nowMs();
        }
    }

    volatile @Nullable Mandate mandate;
    volatile List<String> sequencersProblems = List.of();

    /// By topic, what each table lacks that waits for the operator.
    volatile Map<String, String> lacks = Map.of();

    /// Those of them that the operator has accepted. One that is lost with its leader is simply asked for again.
    final Map<String, String> consents = new ConcurrentHashMap<>();

    /// With when they were last heard of. Only the coordinator uses it.
    private final Map<String, Long> flaws = new TreeMap<>();

    public void lead(AgreedClock clock, List<SetBack> setBacks, FirstLoads firstLoads) {
        LongSummaryStatistics spanMs = clock.spanMs();
        mandate = new Mandate(
                clock, spanMs.getMin() - clock.nowMs(), spanMs.getMax() - spanMs.getMin(), setBacks, firstLoads);
    }

    /// What a table lacks, if it waits for the operator.
    public Optional<String> lackOf(String topic) {
        return Optional.ofNullable(lacks.get(topic));
    }

    /// Has such a table loaded anew.
    public void accept(String topic, String lack) {
        consents.put(topic, lack);
    }

    public void standBy() {
        mandate = null;
    }

    /// Takes in what a writer's [TableCache#takeFlaws] gave.
    public void onFlaws(List<String> texts, long nowMs) {
        forgetOld(nowMs);
        texts.forEach(text -> flaws.put(text, nowMs));
    }

    private void forgetOld(long nowMs) {
        flaws.values().removeIf(heardMs -> nowMs - heardMs > FLAW_LIFE_MS);
    }

    public Stream<String> problems(long nowMs) {
        forgetOld(nowMs);
        return Stream.concat(
                sequencersProblems.stream(), flaws.keySet().stream().limit(MOST_FLAWS));
    }
}
