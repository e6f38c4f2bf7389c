package dev.tidewater.core.model;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Partitioning;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.internal.graph.Adoption;
import dev.tidewater.internal.graph.CallNames;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.graph.Wiring;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A job's stages and topics. They are those of its [Wiring], whichever of them one version uses.
public final class Layout {
    private final Graph graph;
    private final JobSpec spec;
    private final int revision;

    private final List<Stage> stages = new ArrayList<>();

    /// That of the job's first version.
    public Layout(Graph graph, JobSpec spec) {
        this(graph, spec, spec.format());
    }

    /// That of a version with these [Rules].
    public Layout(Graph graph, JobSpec spec, int rules) {
        this.graph = graph.under(rules);
        this.spec = spec;
        this.revision = graph.wiring().revision();
        for (Wiring.Stage wired : graph.wiring().stages()) {
            stages.add(stageFor(wired, stages.size()));
        }
    }

    private Stage stageFor(Wiring.Stage wired, int index) {
        Node root = graph.rootOfStage(index);
        String topic = switch (wired.kind()) {
            case SOURCE -> ((Node.Source) root).bridgedTopic() == null ? wired.name() : spec.keptTopic(wired.name());
            case EXCHANGE -> spec.ownTopic(graph.name() + ".exchange." + wired.name());
            case BRIDGE -> wired.name();
        };
        int lanes = switch (wired.kind()) {
            case SOURCE -> spec.lanes();
            case EXCHANGE -> spec.exchangeLanes();
            case BRIDGE ->
                BridgeShare.lanes(
                        spec,
                        requireNonNull(spec.startOffsets().get(topic), topic).size());
        };
        int sinkPartitions = switch (wired.kind()) {
            case SOURCE -> spec.firstSizes().lanes();
            case EXCHANGE -> spec.firstSizes().exchangeLanes();
            case BRIDGE -> lanes;
        };
        int bins = switch (wired.kind()) {
            case SOURCE -> spec.bins();
            case EXCHANGE -> spec.exchangeBins();
            case BRIDGE -> lanes;
        };
        List<List<Channel>> channels = IntStream.rangeClosed(wired.since(), revision)
                .mapToObj(each -> channelsOf(index, each))
                .distinct()
                .toList();
        Resizing resizing = spec.resizing();
        return new Stage(
                index,
                Stage.Kind.valueOf(wired.kind().name()),
                topic,
                root.id(),
                lanes,
                Math.ceilDiv(bins, lanes),
                sinkPartitions,
                channels.getLast(),
                channels.subList(0, channels.size() - 1),
                wired.since() > 0 && (resizing == null || !resizing.places().containsKey(index)),
                spec.inheritance().annexes().get(topic),
                wired.kind() == Wiring.Kind.SOURCE ? spec.strandsPerBin() : 1);
    }

    /// A stage's channels as of a revision. New sinks follow the old ones, and new exchanges follow all else.
    private List<Channel> channelsOf(int index, int asOf) {
        List<Wiring.Stage> all = graph.wiring().stages();
        Wiring.Stage wired = all.get(index);
        List<Channel> channels = new ArrayList<>(List.of(new Channel.Sink(graph.rejectsTopic())));
        wired.sinks().stream()
                .filter(sink -> sink.since() <= asOf)
                .forEach(sink -> channels.add(new Channel.Sink(sink.topic())));
        for (int since = wired.since(); since <= asOf; since++) {
            for (int to = 0; to < all.size(); to++) {
                if (all.get(to).since() == since && all.get(to).feeders().contains(index)) {
                    channels.add(new Channel.Exchange(to));
                }
            }
            if (since == wired.since() && wired.kind() != Wiring.Kind.EXCHANGE) {
                channels.add(
                        new Channel.Forward(stageOf(graph.rootOfStage(index).id())));
            }
        }
        return List.copyOf(channels);
    }

    /// That of a later version, whose stages and sinks this one has.
    public Layout of(JobVersion version, Graph operators) {
        return new Layout(operators.within(graph.wiring()), spec, version.rulesIn(spec));
    }

    /// That of its [Wiring].
    public int revision() {
        return revision;
    }

    public Graph graph() {
        return graph;
    }

    public JobSpec spec() {
        return spec;
    }

    public List<Stage> stages() {
        return Collections.unmodifiableList(stages);
    }

    public Stage stage(int index) {
        return stages.get(index);
    }

    /// Null unless a stage has been through a resize. One that an upgrade has added since has no former lanes.
    public @Nullable Resizing resizingOf(Stage stage) {
        return stage.isAdded() ? null : spec.resizing();
    }

    /// Whether a stage's lanes take their time from a bridge. Ticks then do not move it.
    public boolean hasSourceTime(Stage stage) {
        return stage.kind() == Stage.Kind.SOURCE
                && graph.nodes().get(stage.root()) instanceof Node.Source source
                && source.bridgedTopic() != null;
    }

    /// Whether the brokers' stamps are what moves the time of a stage's lanes.
    public boolean goesByStamps(Stage stage) {
        return stage.kind() == Stage.Kind.SOURCE && !hasSourceTime(stage);
    }

    /// The offset from which a lane takes its time from a bridge, or [Long#MAX_VALUE] if it never does. The copies of a
    /// bridge of the first format keep their brokers' stamps.
    public long sourceTimeFrom(LaneId lane) {
        Stage stage = stage(lane.stage());
        if (!hasSourceTime(stage)) {
            return Long.MAX_VALUE;
        }
        return spec.format() == Formats.FIRST
                ? spec.migrationOrNone().end(stage.partition(lane.index()))
                : Offsets.BEFORE_ALL;
    }

    /// Whether producers write to a stage's lanes, and can pick a wrong one.
    public boolean mayHaveStrays(Stage stage) {
        return stage.lanes() > 1
                && graph.nodes().get(stage.root()) instanceof Node.Source source
                && source.bridgedTopic() == null;
    }

    /// What this version declares for a stage. That is nothing before the fifth rules, or unless it [#mayHaveStrays].
    public @Nullable Partitioning partitioningOf(Stage stage) {
        return graph.rules() >= Rules.FIFTH && mayHaveStrays(stage)
                ? ((Node.Source) graph.nodes().get(stage.root())).partitioning()
                : null;
    }

    /// By source, the annexes that an incarnation with so many lanes needs. It keeps those that this layout has.
    ///
    /// @param partitions tells how many a source has
    public Map<String, Annex> annexesFor(int incarnation, int lanes, ToIntFunction<Stage> partitions) {
        Map<String, Annex> annexes = new TreeMap<>(spec.inheritance().annexes());
        for (Stage source : stages) {
            if (goesByStamps(source) && partitions.applyAsInt(source) < lanes) {
                String topic = Annex.topicFor(graph.name(), source.topic(), incarnation);
                annexes.putIfAbsent(source.topic(), new Annex(topic, partitions.applyAsInt(source)));
            }
        }
        return annexes;
    }

    /// The topics that the job reads and that are not its own: bridged ones, and those of shared tables.
    public Set<String> existingTopics() {
        Set<String> names = new HashSet<>(spec.startOffsets().keySet());
        names.addAll(graph.tableTopics());
        return names;
    }

    public List<AdoptedSink> adoptedSinks() {
        List<AdoptedSink> all = new ArrayList<>();
        for (Stage stage : stages) {
            for (Wiring.Sink sink : graph.wiring().stages().get(stage.index()).sinks()) {
                if (sink.adopted() != null) {
                    String copyLog = Adoption.copyLog(graph.name(), sink.adopted());
                    all.add(new AdoptedSink(sink.adopted(), sink.topic(), copyLog, stage.sinkPartitions()));
                }
            }
        }
        return all;
    }

    public List<CallSite> callSites() {
        return CallNames.in(graph).stream()
                .map(names -> new CallSite(names, spec.firstSizes().exchangeLanes()))
                .toList();
    }

    /// The topics that say how far adopted sinks have been copied, and calls made. Each has as many partitions as
    /// the sink that it is about. As sinks that no lane writes, they are grown and taken over together with those.
    public List<Topic> progressLogs() {
        return Stream.concat(
                        adoptedSinks().stream()
                                .map(sink -> new Topic(sink.copyLog(), sink.partitions(), Topic.Use.SINK)),
                        callSites().stream()
                                .map(site -> new Topic(site.names().progress(), site.partitions(), Topic.Use.SINK)))
                .toList();
    }

    /// Whether a topic is such a log, or a sink that only the job's own copiers or callers read.
    public boolean isOwnSink(String topic) {
        return progressLogs().stream().anyMatch(log -> log.name().equals(topic))
                || adoptedSinks().stream().anyMatch(sink -> sink.staged().equals(topic))
                || callSites().stream().anyMatch(site -> site.names().requests().equals(topic));
    }

    /// Whether a topic is a source that only the job's own callers write.
    public boolean hasAnswers(String topic) {
        return callSites().stream().anyMatch(site -> site.names().answers().equals(topic));
    }

    /// The existing topics, and the adopted ones.
    private Set<String> foreignTopics() {
        Set<String> names = existingTopics();
        adoptedSinks().forEach(sink -> names.add(sink.topic()));
        return names;
    }

    /// Those, and its compacted sinks.
    public Set<String> compactableTopics() {
        Set<String> names = foreignTopics();
        topics().stream().filter(Topic::isCompactedSink).forEach(sink -> names.add(sink.name()));
        return names;
    }

    /// Whether a stage reads a source to which somebody has added partitions, as far as a log knows.
    public boolean hasGrown(Stage stage, Log log) {
        return goesByStamps(stage) && log.partitions(stage.topic()) > stage.partitions();
    }

    /// The topics that can still be read and written once partitions have been added: existing ones, sources, sinks
    /// and the ledger. See [#hasGrown] for the sources.
    public Set<String> growingTopics() {
        Set<String> names = foreignTopics();
        names.add(clusterLedger().topic());
        topics().stream()
                .filter(topic -> topic.use() == Topic.Use.SINK || topic.use() == Topic.Use.SOURCE)
                .forEach(topic -> names.add(topic.name()));
        return names;
    }

    /// The index of the stage that runs a node.
    public int stageOf(int node) {
        return graph.stageOf(node);
    }

    /// Every lane of every stage, in order.
    public List<LaneId> lanes() {
        return stages.stream()
                .flatMap(stage -> IntStream.range(0, stage.lanes()).mapToObj(lane -> new LaneId(stage.index(), lane)))
                .toList();
    }

    /// Every lane of the exchanges that a stage sends to.
    public List<Partition> exchangesFedBy(int stage) {
        return stage(stage).channels().stream()
                .filter(Channel.Exchange.class::isInstance)
                .map(channel -> stage(((Channel.Exchange) channel).stage()))
                .distinct()
                .flatMap(next -> IntStream.range(0, next.lanes()).mapToObj(next::partition))
                .toList();
    }

    /// Holds what concerns the whole cluster, such as terms and plans.
    public Partition clusterLedger() {
        return new Partition(spec.ownTopic(graph.name() + ".ledger"), 0);
    }

    public Partition ledger(LaneId lane) {
        int before =
                stages.subList(0, lane.stage()).stream().mapToInt(Stage::lanes).sum();
        return new Partition(clusterLedger().topic(), 1 + before + lane.index());
    }

    /// Where the leading coordinator shows that it is alive. Nothing here needs to last.
    public Partition pulse() {
        return new Partition(spec.ownTopic(graph.name() + ".pulse"), 0);
    }

    /// Holds the history of the job's shared tables, if it has any.
    public Partition tableLog() {
        return new Partition(spec.keptTopic(graph.name() + ".tables"), 0);
    }

    /// That partition, or none if the job has no shared table.
    public List<Partition> tableLogs() {
        return graph.tables().isEmpty() ? List.of() : List.of(tableLog());
    }

    /// The topics that Tidewater creates for the job.
    public List<Topic> topics() {
        Map<String, Topic> topics = new LinkedHashMap<>();
        Consumer<Topic> add =
                topic -> topics.merge(topic.name(), topic, (a, b) -> a.partitions() < b.partitions() ? b : a);
        add.accept(new Topic(clusterLedger().topic(), 1 + lanes().size(), Topic.Use.LEDGER));
        add.accept(new Topic(pulse().topic(), 1, Topic.Use.PULSE));
        tableLogs().forEach(log -> add.accept(new Topic(log.topic(), 1, Topic.Use.TABLES)));
        for (Stage stage : stages) {
            if (stage.kind() != Stage.Kind.BRIDGE) {
                Topic.Use use = stage.kind() == Stage.Kind.SOURCE ? Topic.Use.SOURCE : Topic.Use.EXCHANGE;
                add.accept(new Topic(stage.topic(), stage.partitions(), use));
            }
            if (stage.annex() != null) {
                add.accept(new Topic(stage.annex().topic(), stage.lanes(), Topic.Use.SOURCE));
            }
            stage.sinks(0)
                    .forEach(sink -> add.accept(new Topic(
                            sink.topic(),
                            stage.sinkPartitions(),
                            Topic.Use.SINK,
                            graph.wiring().compacts(sink.topic()))));
        }
        progressLogs().forEach(add);
        return List.copyOf(topics.values());
    }
}
