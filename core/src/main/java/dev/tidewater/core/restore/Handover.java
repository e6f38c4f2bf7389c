package dev.tidewater.core.restore;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Partitioning;
import dev.tidewater.core.bridge.TableStamps;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.AdoptedSink;
import dev.tidewater.core.model.Annex;
import dev.tidewater.core.model.Beginning;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.SavepointSchedule;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.internal.graph.Adoption;
import dev.tidewater.internal.graph.Bridging;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.PartitionKeys;
import dev.tidewater.internal.graph.TableJoin;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntBinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Decides what a restored job may take over in Kafka, and refuses whatever could lose or repeat a record.
///
/// @param former the layout of the savepoint's job, or null if no job wrote it
/// @param landmarks the savepoint's
public record Handover(
        TopicFacts kafka,
        Succession succession,
        @Nullable Layout former,
        List<Sighting> landmarks,
        Allowances allowed) {
    /// A keyed table that is loaded begins so much earlier, which puts its rows a millisecond before the first events.
    private static final long TABLE_LEAD_MS = 2;

    /// What a restore learns of the former job's topics from its code. Other code can stand in for that in a
    /// savepoint only if it has the same terms.
    public static Set<List<?>> termsOf(Graph graph) {
        Stream<List<?>> ofNodes = graph.nodes().stream().flatMap(node -> switch (node) {
            case Node.Source source
            when source.bridgedTopic() != null ->
                Stream.of(List.of(
                        source.bridgedTopic(),
                        PartitionKeys.areGiven(graph, source.bridgedTopic()),
                        source.bridging().time().getClass(),
                        source.bridging().delayMs()));
            case Node.Sink sink ->
                Stream.of(List.of(sink.topic(), graph.wiring().compacts(sink.topic())));
            default -> Stream.empty();
        });
        Stream<List<?>> ofTables = Stream.concat(
                graph.tableTopics().stream().map(List::of),
                TableJoin.in(graph).stream().map(join -> List.of(join.topic(), join.name())));
        return Stream.concat(ofNodes, ofTables).collect(toSet());
    }

    private SavedJob saved() {
        return succession.saved();
    }

    /// See [JobSpec#startOffsets].
    ///
    /// @param declared where a new job would start, which holds only for a topic that is new to the job
    public Map<String, List<Long>> bridgeStarts(Map<String, List<Long>> declared, List<String> reloaded) {
        Map<String, List<Long>> starts = new TreeMap<>(declared);
        for (SavedStage input : saved().stages()) {
            if (wasRead(input) && !reloaded.contains(input.name())) {
                starts.computeIfPresent(
                        input.name(),
                        (topic, own) ->
                                succession.startIn(topic, own.size()).orElseGet(() -> kafka.startOffsets(topic)));
            }
        }
        return starts;
    }

    /// The topics that the savepoint's job has read, under these names.
    public Set<String> topicsRead() {
        return saved().stages().stream()
                .filter(Handover::wasRead)
                .map(SavedStage::name)
                .collect(toSet());
    }

    private static boolean wasRead(SavedStage stage) {
        return stage.kind() == Stage.Kind.SOURCE && !stage.lanes().isEmpty();
    }

    /// The layout of the restored job, which still lacks its state and its offsets.
    public Layout layoutOf(Graph graph, JobSpec sized, Restoration start) {
        for (String topic : allowed.earlyInput().keySet()) {
            if (!hasOwnTimes(graph, topic)) {
                throw new RestoreRefusedException(
                        "--early-input is for topics that the job bridges with own timestamps, and %s is none."
                                .formatted(topic));
            }
        }
        Layout plain = new Layout(graph, sized.restoredBy(start));
        Restoration.Inheritance shape =
                Restoration.Inheritance.NONE.with(firstSizesFor(plain), null).withAnnexes(annexesFor(plain));
        return new Layout(
                graph, sized.restoredBy(start.with(start.state(), shape).with(beginningOf(plain))));
    }

    /// Whether none of the topics that bear a layout's number has been used. A restore that was cut short leaves them
    /// empty but for the table log, and they serve again if their sizes are right.
    public boolean hasFreeNumber(Layout layout) {
        return layout.topics().stream()
                .filter(topic ->
                        topic.use() != Topic.Use.SINK && topic.use() != Topic.Use.TABLES && kafka.exists(topic.name()))
                .filter(topic -> inputsOf(layout).stream()
                        .noneMatch(input -> SavedStage.nameOf(layout, input).equals(topic.name())))
                .allMatch(topic -> kafka.endOffsets(topic.name()).equals(Collections.nCopies(topic.partitions(), 0L)));
    }

    /// The start of a job with that layout, once its state has been divided and its topics have been made.
    public Restoration completed(Layout layout, Restoration.FirstState state, @Nullable SavepointSchedule schedule) {
        return requireNonNull(layout.spec().restoration())
                .with(state, succession.inheritanceOf(layout, kafka::endOffsets))
                .with(beginningOf(layout).with(schedule));
    }

    /// A sink's keys keep their partitions if the lanes are a multiple of those.
    private @Nullable Sizes firstSizesFor(Layout layout) {
        if (former == null || takenBy(layout).stream().noneMatch(topic -> keepsPlaces(layout, topic))) {
            return null;
        }
        Sizes first = former.spec().firstSizes();
        Sizes own = Sizes.of(layout.spec());
        IntBinaryOperator kept = (before, lanes) -> lanes % before == 0 ? before : lanes;
        Sizes sizes = new Sizes(
                kept.applyAsInt(first.lanes(), own.lanes()),
                own.bins(),
                kept.applyAsInt(first.exchangeLanes(), own.exchangeLanes()),
                own.exchangeBins());
        return sizes.equals(own) ? null : sizes;
    }

    private boolean keepsPlaces(Layout layout, Topic topic) {
        return topic.isCompactedSink()
                || (topic.use() == Topic.Use.SINK
                        && !layout.isOwnSink(topic.name())
                        && !topic.name().equals(layout.graph().rejectsTopic())
                        && !allowed.movesKeys());
    }

    /// A source that the job takes over keeps the partitions that it has.
    private Map<String, Annex> annexesFor(Layout layout) {
        return layout.annexesFor(
                layout.spec().incarnation(),
                layout.spec().lanes(),
                source -> succession.readerOf(source.topic()).isPresent()
                        ? kafka.endOffsets(source.topic()).size()
                        : source.lanes());
    }

    private Beginning beginningOf(Layout layout) {
        Map<String, List<Long>> timesMs = new TreeMap<>();
        Map<String, List<Long>> earlyBefore = new TreeMap<>();
        for (Stage stage : inputsOf(layout)) {
            String topic = SavedStage.nameOf(layout, stage);
            boolean goesOn = saved().stageFor(layout, stage).isPresent()
                    && succession.shared().contains(topic);
            boolean loadsRows = !goesOn
                    && layout.hasSourceTime(stage)
                    && Bridging.of(layout.graph(), topic).isTable();
            if (loadsRows) {
                timesMs.put(topic, List.of(Math.max(saved().timeMs() - TABLE_LEAD_MS, SourceOrder.FIRST_MS)));
            } else {
                saved().stageFor(layout, stage)
                        .map(input ->
                                input.lanes().stream().map(LanePlace::timeMs).toList())
                        .filter(own -> own.stream().anyMatch(timeMs -> timeMs > saved().timeMs()))
                        .ifPresent(own -> timesMs.put(topic, own));
            }
            if (loadsRows || allowed.earlyInput().get(topic) == Allowances.Early.COUNT) {
                earlyBefore.put(topic, kafka.endOffsets(topic));
            }
        }
        List<MovedInput> moved = movedInputs(layout);
        return new Beginning(
                timesMs,
                earlyBefore,
                moved.stream().map(MovedInput::topic).toList(),
                moved.stream()
                        .filter(MovedInput::isDividedByTime)
                        .map(MovedInput::topic)
                        .toList(),
                layout.graph().tableTopics().stream()
                        .filter(this::isMovedTable)
                        .sorted()
                        .toList(),
                List.of(),
                null,
                List.of());
    }

    /// A job has moved only if this Kafka has none of its topics.
    private boolean isMovedTable(String topic) {
        return former != null
                && saved().stages().stream().anyMatch(Handover::wasRead)
                && former.graph().tableTopics().contains(topic)
                && (succession.shared().isEmpty()
                        || former.spec().beginning().movedTables().contains(topic));
    }

    private static List<Stage> inputsOf(Layout layout) {
        return layout.stages().stream()
                .filter(stage -> stage.kind() == Stage.Kind.SOURCE)
                .toList();
    }

    /// The inputs that the savepoint's job had read, and whose state the layout takes over.
    public List<SavedStage> continuedBy(Layout layout) {
        return inputsOf(layout).stream()
                .flatMap(stage -> saved().stageFor(layout, stage).stream())
                .filter(Handover::wasRead)
                .toList();
    }

    private List<MovedInput> movedInputs(Layout layout) {
        return continuedBy(layout).stream()
                .filter(input -> !succession.shared().contains(input.name()))
                .map(input -> new MovedInput(
                        succession,
                        input,
                        bridgingOf(input),
                        former != null && former.spec().format() >= Formats.SIXTH))
                .toList();
    }

    private @Nullable Bridging bridgingOf(SavedStage input) {
        return former == null || input.bridgedFrom() == null ? null : Bridging.of(former.graph(), input.name());
    }

    /// Tells an operator what the job lacks of each input that it reads from another topic. Nobody has to send it
    /// the answers that it lacks, since open calls are made again.
    public List<String> whatIsLeft(Layout layout) {
        return movedInputs(layout).stream()
                .filter(input -> !layout.hasAnswers(input.topic()))
                .map(MovedInput::rest)
                .toList();
    }

    /// The new job's own topics that it has from the former one.
    public List<Topic> takenBy(Layout layout) {
        return layout.topics().stream()
                .filter(topic -> topic.use() == Topic.Use.SINK
                        ? wasSink(topic.name())
                        : succession.readerOf(topic.name()).isPresent())
                .toList();
    }

    private boolean wasSink(String topic) {
        return former != null
                && succession.shared().contains(topic)
                && former.topics().stream()
                        .anyMatch(
                                old -> old.use() == Topic.Use.SINK && old.name().equals(topic));
    }

    /// See [JobSpec#othersTopics].
    public Stream<String> othersTopics(Layout layout) {
        return layout.spec().startOffsets().keySet().stream()
                .filter(topic -> former != null
                        && succession
                                .readerOf(topic)
                                .filter(reader -> reader.bridgedFrom() == null
                                        || former.spec().othersTopics().contains(topic))
                                .isPresent());
    }

    /// It changes nothing.
    ///
    /// @param replaces whether the savepoint's job has stopped for good on this Kafka, and has the new one's name
    /// @throws RestoreRefusedException if the job must not start
    public void check(Layout layout, boolean replaces) {
        if (!replaces) {
            layout.adoptedSinks().forEach(this::demandUnwritten);
        }
        for (Topic topic : takenBy(layout)) {
            if (topic.use() != Topic.Use.SINK) {
                checkSource(layout, topic);
            } else if (replaces) {
                checkSink(layout, requireNonNull(former), topic);
            } else {
                throw outputTwiceIn(topic.name());
            }
        }
        for (SavedStage input : continuedBy(layout)) {
            demandSameKeys(layout, input.name());
            if (succession.shared().contains(input.name())) {
                checkSameInput(input.name());
            } else {
                checkNewInput(layout, input.name());
            }
        }
        if (succession.shared().isEmpty()) {
            layout.graph().tableTopics().stream()
                    .filter(topic ->
                            isMovedTable(topic) && !allowed.wholeTables().contains(topic))
                    .forEach(topic -> checkNewInput(layout, topic));
        }
    }

    private void demandUnwritten(AdoptedSink sink) {
        if (wasSink(sink.topic()) || wasSink(Adoption.stagedTopic(saved().name(), sink.topic()))) {
            throw outputTwiceIn(sink.topic());
        }
    }

    private RestoreRefusedException outputTwiceIn(String sink) {
        return new RestoreRefusedException(
                ("The sink %s has output of the job '%s', which could then come twice. Name a new sink. To go on in that one,"
                                + " restore a final savepoint under the same name, while that job's topics are still there.")
                        .formatted(sink, saved().name()));
    }

    private void checkSink(Layout layout, Layout old, Topic sink) {
        String name = sink.name();
        if (sink.isCompactedSink() && !old.topics().contains(sink)) {
            throw new RestoreRefusedException(
                    ("The compacted sink %s was not compacted before, or its stage's lanes are no multiple of its partitions. A key could then keep an old value"
                                    + " in another partition for good. Name a new sink, or keep the lanes.")
                            .formatted(name));
        }
        Set<Integer> before = partitionCounts(old, name);
        if (keepsPlaces(layout, sink) && !before.containsAll(partitionCounts(layout, name)) && !kafka.isEmpty(name)) {
            throw new RestoreRefusedException(
                    ("The keys of the sink %1$s would move to other partitions, so a consumer could get a key's output out of order. Give its stage a"
                                    + " multiple of %2$d lanes, or name a new sink. Or let the consumers finish its output, and add --move-keys.")
                            .formatted(name, Collections.max(before)));
        }
        lossIn(name).filter(_ -> !allowed.lostOutput().contains(name)).ifPresent(partition -> {
            throw new RestoreRefusedException(
                    ("%s has lost output that the savepoint's job had sent, and a restored job cannot send that again. Put the records back,"
                                    + " or add --lost-output %s to go on without them.")
                            .formatted(partition, name));
        });
    }

    /// Among how many partitions each of the stages that write to a sink divides its keys.
    private static Set<Integer> partitionCounts(Layout layout, String sink) {
        return layout.stages().stream()
                .filter(stage -> stage.channels().contains(new Channel.Sink(sink)))
                .map(Stage::sinkPartitions)
                .collect(toSet());
    }

    private Optional<Partition> lossIn(String topic) {
        return landmarks.stream()
                .filter(seen -> seen.partition().topic().equals(topic) && kafka.isLost(seen))
                .map(Sighting::partition)
                .findFirst();
    }

    /// The savepoint tells by their keys which records it covers.
    private void demandSameKeys(Layout layout, String topic) {
        if (former != null
                && PartitionKeys.areGiven(former.graph(), topic) != PartitionKeys.areGiven(layout.graph(), topic)) {
            throw new RestoreRefusedException(
                    "Only one of this job and the savepoint's reads %s with flow.keylessBridge. Read it as that job did."
                            .formatted(topic));
        }
    }

    private void checkSource(Layout layout, Topic topic) {
        String name = topic.name();
        SavedStage reader = succession.readerOf(name).orElseThrow();
        if (reader.bridgedFrom() != null) {
            throw new RestoreRefusedException(
                    "The savepoint's job read %s by a bridge, and only a bridge can go on from there. Use flow.bridge."
                            .formatted(name));
        }
        int partitions = kafka.endOffsets(name).size();
        if (topic.partitions() < partitions) {
            throw new RestoreRefusedException(
                    "The source %s has %d partitions, and Kafka cannot take any away. Give it that many lanes or more, or read it with flow.bridge."
                            .formatted(name, partitions));
        }
        if (partitions != reader.partitions()
                && layout.stages().stream()
                        .anyMatch(stage -> stage.topic().equals(name)
                                && stage.annex() == null
                                && layout.partitioningOf(stage) == Partitioning.JAVA)) {
            throw new RestoreRefusedException(
                    ("Producers have placed the records of %s by %d partitions, so with %d lanes Java's partitioner would reject them."
                                    + " Restore with Partitioning.ANY, and upgrade back once all producers use the new partitions.")
                            .formatted(name, reader.partitions(), topic.partitions()));
        }
    }

    /// A partition that has gone back gives the savepoint's offsets to other records, which would be passed over.
    private void checkSameInput(String topic) {
        List<Long> earliest = kafka.startOffsets(topic);
        List<Long> ends = kafka.endOffsets(topic);
        List<Long> from = succession.startIn(topic, earliest.size()).orElseThrow();
        for (int index = 0; index < from.size(); index++) {
            if (from.get(index) < earliest.get(index) || from.get(index) > ends.get(index)) {
                throw new RestoreRefusedException(
                        ("The input goes on at offset %d of %s, which now holds only %d to %d. Use a newer savepoint. To do without the input"
                                        + " in between, restore on a Kafka that lacks this topic.")
                                .formatted(
                                        from.get(index),
                                        new Partition(topic, index),
                                        earliest.get(index),
                                        ends.get(index)));
            }
        }
        lossIn(topic).ifPresent(partition -> {
            throw new RestoreRefusedException(
                    ("%s has lost records since the savepoint was taken, so its offsets no longer say where the input goes on."
                                    + " Use a savepoint from after the loss was accepted, or restore on a Kafka that lacks this topic.")
                            .formatted(partition));
        });
    }

    private void checkNewInput(Layout layout, String topic) {
        if (kafka.isEmpty(topic)) {
            return;
        }
        if (!allowed.newInput().contains(topic)) {
            throw new RestoreRefusedException(
                    ("%1$s is not the topic that the savepoint's job read, and it has records. If they are copies, as a mirror makes, some would"
                                    + " count twice: start with an empty topic. If the savepoint covers none of them, add --new-input %1$s.")
                            .formatted(topic));
        }
        long firstMs = TableStamps.firstMs(layout.spec(), topic);
        if (hasOwnTimes(layout.graph(), topic)
                && !allowed.earlyInput().containsKey(topic)
                && kafka.hasRecordBefore(topic, firstMs)) {
            throw new RestoreRefusedException(
                    ("%1$s has records with timestamps before %2$s, and the savepoint's job has passed that time. To count them at that time,"
                                    + " add --early-input %1$s=count. To treat them as the job treats late records, add --early-input %1$s=late.")
                            .formatted(topic, Instant.ofEpochMilli(firstMs)));
        }
    }

    /// Whether a topic is bridged, as a stream, by the timestamps that its producers give.
    private static boolean hasOwnTimes(Graph graph, String topic) {
        return graph.nodes().stream()
                .anyMatch(node -> node instanceof Node.Source source
                        && topic.equals(source.bridgedTopic())
                        && !source.bridging().isTable()
                        && source.bridging().declaredTime() instanceof BridgeTime.OwnTimestamps);
    }

    /// What the restored job's first state rests on.
    ///
    /// @param rows see [Logbook.Restored#rows]
    public Logbook.Restored startOf(Layout layout, List<Integer> rows) {
        Set<String> taken = Stream.concat(layout.topics().stream().map(Topic::name), layout.existingTopics().stream())
                .filter(succession.shared()::contains)
                .collect(toSet());
        return new Logbook.Restored(
                landmarks.stream()
                        .filter(seen -> taken.contains(seen.partition().topic()))
                        .map(this::withoutOutdatedHoles)
                        .toList(),
                rows);
    }

    /// A sink that may have lost output since the savepoint may have further holes.
    private Sighting withoutOutdatedHoles(Sighting seen) {
        return allowed.lostOutput().contains(seen.partition().topic())
                ? new Sighting(seen.partition(), seen.landmark())
                : seen;
    }
}
