package dev.tidewater.sim.invariant;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.ExchangeValue;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.workload.Counting;
import dev.tidewater.sim.workload.Counting.Input;
import dev.tidewater.sim.world.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// After an operator has kept the state, every stage of [Counting] has had each surviving input once, and each lost
/// one at most once. Only a record that the operator has given up may be missing or count twice. The stages
/// are asked for their state, so none of the engine's rules is used.
///
/// The sinks have to agree with that state. An input's last answer is the one that state gives, and a record that is
/// still in a sink is either such an answer or listed as abandoned. The consumers' rule must pick just those.
public final class KeptStateCounts implements Invariant {
    private record Written(Input input, SimPartition sink, Stored record) {}

    private static final List<String> SINKS = List.of("counted", "bridged", "regrouped");
    private static final String LATER_SINK = SINKS.getLast();

    private final Counting workload;
    private final World world;
    /// In order, with what the sinks have lost since.
    private final List<Written> written = new ArrayList<>();

    private final Set<Input> givenUp = new HashSet<>();
    /// These must count even if they are lost, or else no state would have been kept.
    private final Set<Input> checkpointed = new HashSet<>();

    /// An accident has come before these reached their home lanes.
    private final Set<Input> underWay = new HashSet<>();

    /// Their originals had been trimmed, so a loss has taken their only records.
    private final Set<Input> lostAsCopies = new HashSet<>();

    private boolean hasAsked;

    /// Watches the sinks from now on.
    public KeptStateCounts(Counting workload, World world) {
        this.workload = workload;
        this.world = world;
        world.layout().lanes().stream()
                .flatMap(lane -> world.layout().stage(lane.stage()).sinks(lane.index()).stream())
                .filter(sink -> SINKS.contains(sink.topic()))
                .distinct()
                .map(world.brokers()::partition)
                .forEach(sink -> sink.observe(record -> {
                    if (!hasAsked) {
                        written.add(new Written(workload.inputOf(record.payload()), sink, record));
                    }
                }));
    }

    /// The operator has given up an exchange's partition, which had these records from around the loss.
    public void giveUp(List<Stored> records) {
        records.stream()
                .map(Stored::payload)
                .filter(payload -> payload.key() != null)
                .map(payload -> new ExchangeValue()
                        .read(Slice.of(requireNonNull(payload.value())))
                        .content
                        .toArray())
                .map(content -> workload.inputOf(new Stored.Payload(null, content, Map.of())))
                .forEach(givenUp::add);
    }

    /// The operator is going to keep what the sources' checkpoints hold now.
    ///
    /// @param doomed the partitions that are about to go back
    /// @param storedToMs the store knows what the ledgers had until then
    public void noteCheckpoints(List<SimPartition> doomed, long storedToMs) {
        Set<Input> stragglers = stragglers();
        Set<Input> arrived = new HashSet<>();
        for (LaneId lane : world.layout().lanes()) {
            Stage stage = world.layout().stage(lane.stage());
            if (stage.kind() != Stage.Kind.SOURCE) {
                continue;
            }
            LaneLedger ledger = new LaneLedger(world.layout(), lane);
            SimPartition log = world.brokers().partition(world.layout().ledger(lane));
            for (Stored record : log.records()) {
                if (!doomed.contains(log) || record.timestampMs() <= storedToMs) {
                    var _ = ledger.apply(Ledgers.decode(record));
                }
            }
            for (Stored record : world.input(lane).records()) {
                byte[] key = record.payload().key();
                if (key != null) {
                    int hash = KeyHash.of(key, 0, key.length);
                    Checkpoint newest = ledger.status(stage.binOf(hash)).current();
                    if (stage.laneOf(hash) == lane.index()) {
                        Input input = workload.inputOf(record.payload());
                        arrived.add(input);
                        if (record.offset() < newest.offset() && !stragglers.contains(input)) {
                            checkpointed.add(input);
                        }
                    }
                }
            }
        }
        workload.inputs().stream().filter(input -> !arrived.contains(input)).forEach(underWay::add);
    }

    /// The inputs that an earlier accident took while their copies were under way, and that no bin has answered. Such
    /// a copy may lie before a checkpoint that has passed over it.
    private Set<Input> stragglers() {
        Set<Input> stragglers = new HashSet<>(underWay);
        stragglers.removeAll(workload.survivors(world.brokers()));
        written.forEach(each -> stragglers.remove(each.input()));
        return stragglers;
    }

    /// A source's partition has lost these records, and the job has just noticed.
    public void noteLoss(List<Stored> doomed) {
        Set<Input> trimmed = new HashSet<>();
        for (SimPartition partition :
                world.brokers().partitions(world.layout().stage(0).topic())) {
            partition.records().stream()
                    .filter(record -> record.offset() < partition.start()
                            && record.payload().headers().isEmpty())
                    .forEach(record -> trimmed.add(workload.inputOf(record.payload())));
        }
        doomed.stream()
                .map(Stored::payload)
                .filter(payload -> payload.key() != null)
                .map(workload::inputOf)
                .filter(trimmed::contains)
                .forEach(lostAsCopies::add);
    }

    /// It adds records to the sources and sinks, so it is the last check of a run.
    public void demand(List<Outcome> outcomes, Standing standing) {
        List<Outcome.Sent> abandoned =
                outcomes.stream().flatMap(each -> each.abandoned().stream()).toList();
        List<Outcome.Sent> repeated =
                outcomes.stream().flatMap(each -> each.repeated().stream()).toList();
        List<Partition> gaps =
                outcomes.stream().flatMap(each -> each.gaps().stream()).toList();
        List<Partition> expired =
                outcomes.stream().flatMap(each -> each.expired().stream()).toList();
        Set<Input> survivors = new HashSet<>(workload.survivors(world.brokers()));
        survivors.removeAll(lostAsCopies);
        hasAsked = true;
        workload.askForState(world);
        world.scheduler().runFor(15 * Scheduler.SECOND);
        SINKS.forEach(sink -> demandAll(sink, survivors, "have survived"));
        SINKS.forEach(sink -> demandAll(sink, checkpointed, "checkpoints had"));
        demandThatStagesAgree();
        SINKS.forEach(sink -> demandAnswers(sink, abandoned, repeated, expired));
        SINKS.forEach(sink -> demandStanding(sink, Outcome.unvouched(outcomes), gaps, standing));
    }

    private void demandThatStagesAgree() {
        Set<Input> first = placesInState(SINKS.getFirst()).keySet();
        demandAll(LATER_SINK, first, "the first stage has");
        Set<Input> later = placesInState(LATER_SINK).keySet();
        for (Input input : workload.inputs()) {
            if (later.contains(input) && !first.contains(input) && !givenUp.contains(input)) {
                throw broken("only the later stage has " + input);
            }
        }
    }

    /// A sink with a gap may lack an answer, also one that had replaced another.
    private void demandStanding(String sink, List<Outcome.Sent> unvouched, List<Partition> gaps, Standing standing) {
        Map<Input, Integer> due = placesInState(sink.equals(LATER_SINK) ? SINKS.getFirst() : sink);
        Set<Stored> held = heldIn(sink);
        Set<Input> excused = new HashSet<>();
        for (Written each : writtenTo(sink)) {
            Answer answer = Answer.of(each.sink(), each.record());
            boolean hasGap = gaps.contains(answer.sink());
            if (!held.contains(each.record())) {
                if (hasGap) {
                    excused.add(each.input());
                }
            } else if (!isGivenUp(sink, each.input())) {
                Standing.Verdict verdict = standing.of(answer.sink(), answer.offset());
                boolean isRight = verdict == Standing.Verdict.ABANDONED
                        || (verdict == Standing.Verdict.STANDS && due.remove(each.input(), (int) answer.count()));
                if (!isRight && !answer.isAmong(unvouched)) {
                    throw broken("consumers of %s misjudge a record: %s to %s is %s"
                            .formatted(sink, answer, each.input(), verdict));
                }
            }
        }
        for (Input input : workload.inputs()) {
            if (due.containsKey(input) && !excused.contains(input) && !isGivenUp(sink, input)) {
                throw broken("consumers of %s find no standing answer to %s, and gaps are in %s"
                        .formatted(sink, input, gaps));
            }
        }
    }

    private List<Written> writtenTo(String sink) {
        return written.stream()
                .filter(each -> each.sink().name().topic().equals(sink))
                .toList();
    }

    private Set<Stored> heldIn(String sink) {
        Set<Stored> held = new HashSet<>();
        world.brokers().partitions(sink).forEach(partition -> held.addAll(partition.records()));
        return held;
    }

    private void demandAll(String sink, Set<Input> needed, String why) {
        Map<Input, Integer> places = placesInState(sink);
        List<Input> missing = workload.inputs().stream()
                .filter(input -> input.sinks().contains(sink) && needed.contains(input))
                .filter(input -> !places.containsKey(input))
                .filter(input -> !isGivenUp(sink, input))
                .toList();
        if (!missing.isEmpty()) {
            throw broken("the state behind %s lacks %d inputs that %s, from %s to %s"
                    .formatted(sink, missing.size(), why, missing.getFirst(), missing.getLast()));
        }
    }

    boolean isGivenUp(Partition sink, Stored answer) {
        return isGivenUp(sink.topic(), workload.inputOf(answer.payload()));
    }

    private boolean isGivenUp(String sink, Input input) {
        return sink.equals(LATER_SINK) && givenUp.contains(input);
    }

    /// Each input's place among those of its key, from 1.
    private Map<Input, Integer> placesInState(String sink) {
        Map<Input, Integer> places = new HashMap<>();
        workload.stateIn(world.brokers().partitions(sink)).forEach((key, inputs) -> {
            for (int i = 0; i < inputs.size(); i++) {
                if (places.put(inputs.get(i), i + 1) != null && !isGivenUp(sink, inputs.get(i))) {
                    throw broken("the state behind %s counts twice, last under key %s, %s"
                            .formatted(sink, key, inputs.get(i)));
                }
            }
        });
        return places;
    }

    /// A trimmed record need not be listed if the acceptance has said that its sink's output had expired.
    private void demandAnswers(
            String sink, List<Outcome.Sent> abandoned, List<Outcome.Sent> repeated, List<Partition> expired) {
        Map<Input, Integer> unanswered = placesInState(sink);
        Set<Input> counted = Set.copyOf(unanswered.keySet());
        Set<Stored> held = heldIn(sink);
        Map<Input, Long> lastCounts = new HashMap<>();
        for (Written each : writtenTo(sink).reversed()) {
            Answer answer = Answer.of(each.sink(), each.record());
            boolean isListedRepeat =
                    Long.valueOf(answer.count()).equals(lastCounts.putIfAbsent(each.input(), answer.count()))
                            && counted.contains(each.input())
                            && answer.isAmong(repeated);
            Integer place = unanswered.remove(each.input());
            boolean mayCountTwice = isGivenUp(sink, each.input()) && counted.contains(each.input());
            boolean hasExpired = expired.contains(answer.sink())
                    && answer.offset() < each.sink().start();
            if (place == null
                    && held.contains(each.record())
                    && !hasExpired
                    && !mayCountTwice
                    && !isListedRepeat
                    && !answer.isAmong(abandoned)) {
                throw broken("an answer in %s does not stand and is not listed: %s to %s, among %s"
                        .formatted(sink, answer, each.input(), abandoned));
            }
            if (place != null && !sink.equals(LATER_SINK) && place != answer.count()) {
                throw broken("the last answer in %s is not that of state: %s to %s, which is number %d of its key"
                        .formatted(sink, answer, each.input(), place));
            }
        }
        workload.inputs().stream().filter(unanswered::containsKey).findFirst().ifPresent(input -> {
            throw broken("%s never had an answer to %s, which counts".formatted(sink, input));
        });
    }
}
