package dev.tidewater.node.job;

import dev.tidewater.core.coordinator.resizing.Bequest;
import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.core.resize.Successor;
import dev.tidewater.kafka.TopicIdentity;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.UserError;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.restore.Division;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.savepoint.SavepointWriter;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.store.PatientStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/// The steps of a resize that need the store or the job's record. Each blocks, and may be repeated by any leader.
///
/// @param cluster as the layout sees it that has the output
public record JobResize(Cluster cluster, Topics topics) {
    /// Makes the successor's topics and first checkpoints, and adds it to the job's record.
    public void divide(ResizeRun run, Bequest bequest, VersionStore versions, Division.Means means) throws IOException {
        if (successorIn(run).isEmpty()) {
            addSuccessor(run, bequest, versions, means);
        }
        try (CheckpointStore store = new PatientStore(cluster.openStore())) {
            new StoredAmendments(store)
                    .keepSuccessor(successorIn(run).orElseThrow().spec());
        }
    }

    /// Takes the job's record one step towards the layout that the store names.
    public void followStore() throws IOException {
        JobRecord job = cluster.job();
        List<Logbook.Undone> undone = new ArrayList<>();
        for (int each = job.firstIncarnation(); each <= job.spec().incarnation(); each++) {
            try (CheckpointStore store = cluster.storeOf(job.suffixOf(each))) {
                undone.addAll(new StoredLogbook(store).findUndone());
            }
        }
        undone.removeIf(each -> each.through() <= job.undone());
        if (undone.isEmpty()) {
            regainTakeover();
        } else {
            goBack(Collections.max(undone, Comparator.comparingInt(Logbook.Undone::through)));
        }
    }

    /// Makes a former layout the job again. It gets the topics that upgrades have added since.
    private void goBack(Logbook.Undone undone) throws IOException {
        if (!isOfThisLayout(amend(UnaryOperator.identity()))) {
            return;
        }
        try (CheckpointStore store = cluster.storeOf(cluster.job().suffixOf(undone.to()))) {
            JobSpec spec = new StoredLogbook(store)
                    .findStop()
                    .map(Logbook.Stopped::estate)
                    .orElseThrow(() -> new IOException("the store lacks the job's former layout"))
                    .spec();
            Layout layout = new Layout(cluster.layout().graph(), spec);
            new TopicSetup(topics)
                    .grow(layout.topics().stream()
                            .filter(topic -> topic.use() == Topic.Use.LEDGER && topics.exists(topic.name()))
                            .toList());
            JobRecord.Incarnation former = new JobRecord.Incarnation(spec, createTopics(layout, store));
            var _ = amend(newest -> newest.backAt(former, undone.through()));
        }
    }

    /// Makes the successor the job again, if only the store knows of its takeover. Its topics may have to be made anew.
    /// It then finds by itself what its logs have lost.
    private void regainTakeover() throws IOException {
        try (CheckpointStore store = cluster.openStore()) {
            ResizeRun run = new StoredLogbook(store)
                    .findStop()
                    .map(Logbook.Stopped::resize)
                    .orElse(null);
            if (run == null
                    || run.incarnation() <= cluster.job().undone()
                    || !isOfThisLayout(amend(UnaryOperator.identity()))) {
                return;
            }
            JobSpec spec = new StoredAmendments(store)
                    .findSuccessor(run.incarnation())
                    .orElseThrow(() -> new IOException("the store lacks the job's new layout"));
            Map<String, TopicIdentity> identities =
                    createTopics(new Layout(cluster.layout().graph(), spec), store);
            var _ = takeOver(
                    cluster.job().with(new JobRecord.Incarnation(spec, identities), null),
                    Objects.requireNonNull(run.takeover()));
        }
    }

    private void addSuccessor(ResizeRun run, Bequest bequest, VersionStore versions, Division.Means means)
            throws IOException {
        JobRecord job = cluster.job();
        try (CheckpointStore files = new PatientStore(cluster.placeOf(run.url()));
                CheckpointStore store = new PatientStore(cluster.storeOf("." + run.incarnation()))) {
            Savepoint savepoint = Savepoint.open(files);
            JobSpec spec = bequest.addTo(
                    Successor.of(cluster.layout(), run, savepoint.id(), savepoint.job(), topics::endOffsets));
            bequest.entries().forEach(new StoredLogbook(store)::writeNow);
            Layout layout = new Layout(cluster.layout().graph(), spec);
            new TopicSetup(topics)
                    .checkGrowth(sourcesOf(layout).stream()
                            .filter(source -> job.topics().containsKey(source.name()))
                            .toList());
            demandOwnNames(layout);
            TopicClaims.checkAdded(topics, layout, addedIn(layout));
            Map<String, TopicIdentity> identities = createTopics(layout, store);
            JobVersion version = JobVersion.newestOf(savepoint.job().upgrades());
            Division division = new Division(layout.of(version, versions.graph(version)), store, Set.of(), means);
            JobRecord.Incarnation next = new JobRecord.Incarnation(
                    Successor.divided(spec, division.join(List.of(division.write(savepoint, Division.Part.ALL)))),
                    identities);
            amend(newest -> {
                if (!Objects.equals(newest.wiring(), job.wiring())) {
                    throw new UserError("an upgrade that adds topics has yet to finish");
                }
                return incarnationAfter(newest) < run.incarnation() ? newest.withSuccessor(next) : newest;
            });
        }
    }

    private List<Topic> addedIn(Layout next) {
        return next.topics().stream()
                .filter(topic -> !cluster.job().topics().containsKey(topic.name()))
                .toList();
    }

    private Map<String, TopicIdentity> createTopics(Layout next, CheckpointStore store) throws IOException {
        List<Topic> added = addedIn(next);
        new TopicSetup(topics).create(added, cluster.job().durability());
        Map<String, TopicIdentity> made = new TreeMap<>();
        added.forEach(topic -> made.put(topic.name(), topics.identify(topic.name())));
        Map<String, TopicIdentity> left = new TreeMap<>(cluster.job().topics());
        left.keySet().retainAll(namesIn(cluster.layout()));
        left.keySet().removeAll(namesIn(next));
        StoredAmendments stored = new StoredAmendments(store);
        stored.keepOwnTopics(next.spec().incarnation(), made);
        stored.keepOwnTopics(cluster.job().spec().incarnation(), left);

        Map<String, TopicIdentity> all = new TreeMap<>(cluster.job().topics());
        all.keySet().removeAll(left.keySet());
        all.putAll(made);
        sourcesOf(next)
                .forEach(source -> all.computeIfPresent(
                        source.name(), (_, was) -> new TopicIdentity(was.id(), source.partitions())));
        return all;
    }

    private static Set<String> namesIn(Layout layout) {
        return layout.topics().stream().map(Topic::name).collect(Collectors.toSet());
    }

    /// A leader of 0.5.0 may have given the resize its number.
    private void demandOwnNames(Layout next) {
        for (Topic topic : next.topics()) {
            if (topic.use() == Topic.Use.EXCHANGE && cluster.job().topics().containsKey(topic.name())) {
                throw new UserError("the job has a topic %s already; give the command again".formatted(topic.name()));
            }
        }
    }

    /// The topics of the sources' lanes that only the job writes to: annexes, and the copies of bridged topics.
    private static List<Topic> sourcesOf(Layout layout) {
        return layout.topics().stream()
                .filter(topic -> topic.use() == Topic.Use.SOURCE && !TopicClaims.isForProducers(layout, topic.name()))
                .toList();
    }

    /// That of its successor, or else the last that has been undone, or 0.
    static int incarnationAfter(JobRecord job) {
        return job.ofSuccessor().map(next -> next.spec().incarnation()).orElse(job.undone());
    }

    /// It leaves alone a record that has gone on to another layout or job.
    private JobRecord amend(UnaryOperator<JobRecord> change) {
        return cluster.job().amend(topics, newest -> isOfThisLayout(newest) ? change.apply(newest) : newest);
    }

    private boolean isOfThisLayout(JobRecord newest) {
        JobRecord job = cluster.job();
        return newest.id().equals(job.id()) && newest.suffix().equals(job.suffix()) && newest.undone() == job.undone();
    }

    /// Empty until its state has been divided.
    public Optional<JobRecord> successorIn(ResizeRun run) {
        return amend(UnaryOperator.identity())
                .ofSuccessor()
                .filter(next -> next.spec().incarnation() == run.incarnation());
    }

    /// Makes the successor the job, and returns the job's record.
    ///
    /// @param successor as [#successorIn] gave it
    public JobRecord takeOver(JobRecord successor, Takeover takeover) {
        return amend(newest -> newest.with(
                new JobRecord.Incarnation(Successor.takingOver(successor.spec(), takeover), successor.topics()), null));
    }

    /// Gives the job's own topics a partition for each lane. That would stop a former layout under release 0.5.0, so
    /// it follows [#takeOver].
    public static void addPartitions(Layout layout, Topics topics) {
        if (layout.spec().resizing() != null) {
            new TopicSetup(topics).grow(sourcesOf(layout));
        }
    }

    /// Deletes the checkpoints and topics of a former layout, or of a successor that has been given up.
    ///
    /// @param sizes at least as large as it was
    public void remove(int incarnation, Sizes sizes) throws IOException {
        JobRecord job = amend(newest -> incarnationAfter(newest) == incarnation ? newest.withSuccessor(null) : newest);
        if (!isOfThisLayout(job)) {
            return;
        }
        try (CheckpointStore store = cluster.storeOf(job.suffixOf(incarnation))) {
            for (Stage stage : cluster.layout().stages()) {
                int lanes = stage.kind() == Stage.Kind.EXCHANGE ? sizes.exchangeLanes() : sizes.lanes();
                for (int lane = 0; lane < lanes; lane++) {
                    String folder = StoreFile.folder(new LaneId(stage.index(), lane));
                    store.deleteAll(folder, store.list(folder));
                }
            }
        }
        removeSavepoint(incarnation);
        try (CheckpointStore store = cluster.openStore()) {
            // An upgrade or a restore may have taken one over.
            new TopicSetup(topics)
                    .delete(new StoredAmendments(store)
                            .ownTopicsLeft(incarnation, topics).stream()
                                    .filter(name -> !job.topics().containsKey(name))
                                    .toList());
        }
    }

    public void removeSavepoint(int incarnation) throws IOException {
        try (CheckpointStore files = cluster.placeOf(SaveOrder.RESIZE + incarnation)) {
            new SavepointWriter(files, cluster.job().id())
                    .delete(cluster.layout().lanes());
        }
    }
}
