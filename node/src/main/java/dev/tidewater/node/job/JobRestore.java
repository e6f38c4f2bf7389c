package dev.tidewater.node.job;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.core.model.SavepointSchedule;
import dev.tidewater.core.model.TopicNames;
import dev.tidewater.core.restore.Handover;
import dev.tidewater.core.restore.RestoreRefusedException;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.schema.SchemaCatalog;
import dev.tidewater.core.schema.SchemaFact;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.TopicIdentity;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.schema.SavedSchemas;
import dev.tidewater.node.schema.SinkSchemas;
import dev.tidewater.state.format.Checksums;
import dev.tidewater.state.restore.Division;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.store.PatientStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.acl.AclOperation;
import org.jspecify.annotations.Nullable;

/// Starts a job from a savepoint. Its record comes last, and alone makes it the successor of any earlier job. So a
/// restore that was cut short is simply run again, and of two that compete only one counts.
public final class JobRestore implements AutoCloseable {
    private final RestoreRequest request;
    private final CheckpointStore files;
    private final Savepoint savepoint;
    private final @Nullable SavedCode former;

    private JobRestore(RestoreRequest request, CheckpointStore files) throws IOException {
        this.request = request;
        this.files = files;
        this.savepoint = Savepoint.open(files);
        savepoint.requireFiles();
        JobRecord record = SavedCode.recordOf(savepoint).orElse(null);
        this.former = record == null ? null : new SavedCode(savepoint, record, request.url());
    }

    /// Refuses a savepoint that is partial or lacks a file. Wrong bytes show when they are read.
    public static JobRestore open(RestoreRequest request) {
        CheckpointStore files = new PatientStore(CheckpointStore.attach(request.url()));
        try {
            return new JobRestore(request, files);
        } catch (IOException e) {
            files.close();
            throw failed(e);
        }
    }

    private static UserError failed(IOException cause) {
        return new UserError("The restore has failed, and can be given again: " + cause, cause);
    }

    /// The sizes and parameters of the savepoint's job, as settings. They hold unless others are given.
    public Map<String, String> savedSettings() {
        Map<String, String> settings = new TreeMap<>();
        // A job that has never had topics has no sizes either.
        if (former != null && !former.job().topics().isEmpty()) {
            JobSpec spec = former.job().spec();
            Map.of(
                            Setting.LANES,
                            spec.lanes(),
                            Setting.BINS,
                            spec.bins(),
                            Setting.EXCHANGE_LANES,
                            spec.exchangeLanes(),
                            Setting.EXCHANGE_BINS,
                            spec.exchangeBins())
                    .forEach((setting, count) -> settings.put(setting.name(), count.toString()));
        }
        if (former != null) {
            former.dueRecipe().params().forEach((name, value) -> settings.put(Setting.PARAM_PREFIX + name, value));
            former.givenName().ifPresent(name -> settings.put(Setting.JOB_NAME.name(), name));
        }
        for (String name : request.droppedParams()) {
            if (settings.remove(Setting.PARAM_PREFIX + name) == null) {
                throw new UserError("The savepoint's job was given no parameter '%s'.".formatted(name));
            }
        }
        return settings;
    }

    /// The code that was in force, as the setting `job`. If that is a jar, it is written to a file.
    public String savedJob(Path jar) {
        return jobOf(former == null ? null : former.jar().orElse(null), jar);
    }

    /// The same for the code that the savepoint's job was created with.
    public String firstJob(Path jar) {
        return jobOf(savepoint.manifest().jar(), jar);
    }

    private String jobOf(@Nullable String name, Path jar) {
        try {
            return name == null
                    ? savepoint.job().name()
                    : Files.write(jar, savepoint.code(name)).toString();
        } catch (IOException e) {
            throw failed(e);
        }
    }

    /// Whether a job was started from this savepoint.
    public boolean hasMade(JobRecord job) {
        Restoration start = job.spec().restoration();
        return start != null && start.savepoint().equals(savepoint.id());
    }

    /// Makes the job unless that has been done. Any part but the first only writes its bins, and returns no record.
    public Optional<JobRecord> ensure(Config given, Consumer<String> progress) {
        Map<String, String> defaults = savedSettings();
        defaults.keySet().removeAll(given.under("").keySet());
        Config config = given.with(defaults);
        JobCode code =
                new Trial(JobCode.load(config)).hosted(former == null ? Hosting.USUAL : former.hosting(), Rules.NEWEST);
        try (Topics topics = Topics.open(config.kafka())) {
            JobCreation.awaitBrokers(config, topics, progress);
            JobRecord job = JobRecord.read(topics, code.job().name())
                    .map(seen -> RestoredRecord.regain(seen, config, topics))
                    .orElse(null);
            if (job == null || !hasMade(job)) {
                job = restore(config, code, topics, job, progress);
            }
            if (job == null) {
                return Optional.empty();
            }
            demandSame(job, code, config);
            StoreClaim.claim(job.store(config), job.id());
            keepCopy(job, config);
            retireFormer(job, config, topics, progress);
            return Optional.of(job);
        } catch (RestoreRefusedException e) {
            throw new UserError(String.valueOf(e.getMessage()), e);
        } catch (IOException e) {
            throw failed(e);
        }
    }

    /// See [RestoreUndoing], whose result this is.
    ///
    /// @param config the restored job's
    public JobRecord undo(Config config, Runnable stopNodes) {
        if (former == null) {
            throw new UserError("No job wrote this savepoint, so there is none to go back to.");
        }
        try (Topics topics = Topics.open(config.kafka())) {
            return new RestoreUndoing(savepoint, former, config, topics).run(stopNodes);
        } catch (IOException e) {
            throw new UserError("Undoing the restore has failed, and can be given again: " + e, e);
        }
    }

    /// See [RestoredRecord].
    private void keepCopy(JobRecord job, Config config) throws IOException {
        if (former != null && job.spec().incarnation() > 1 && job.wiring() == null) {
            try (CheckpointStore store = CheckpointStore.attach(job.store(config))) {
                new StoredAmendments(store).keepRestored(new RestoredRecord.Copy(job));
            }
        }
    }

    /// Tells the job's logbook what its first state rests on.
    private void noteStart(Layout layout, Handover handover, Topics topics, String url) throws IOException {
        List<Integer> rows = new ArrayList<>();
        try (BlockingLog log = new BlockingLog(topics);
                CheckpointStore store = CheckpointStore.attach(url)) {
            layout.tableLogs()
                    .forEach(tables -> log.read(
                            tables,
                            0,
                            log.end(tables),
                            record -> rows.add(Arrays.hashCode(record.value().toArray()))));
            new StoredLogbook(store).writeNow(handover.startOf(layout, rows));
        }
    }

    private void demandSame(JobRecord job, JobCode code, Config config) {
        List<String> differences =
                hasMade(job) ? job.differences(code, config) : List.of("it is not from this savepoint");
        if (!differences.isEmpty()) {
            throw new UserError(
                    ("The job '%s' has been restored on this Kafka already, and otherwise: %s. A second restore would repeat its output."
                                    + " To change it, restore its own final savepoint.")
                            .formatted(job.name(), String.join("; ", differences)));
        }
    }

    private @Nullable JobRecord restore(
            Config config, JobCode code, Topics topics, @Nullable JobRecord replaced, Consumer<String> progress)
            throws IOException {
        Map<String, String> params = config.under(Setting.PARAM_PREFIX);
        SavedJob saved = savepoint.job();
        if (former != null) {
            former.check(code, params, saved.timeMs(), request.consent(), request.droppedState());
        }
        Graph graph = former == null ? code.graphOfNewJob(params) : code.graph(params);
        TableTopics.prepare(graph, former == null ? null : former.layout().graph(), topics, config);
        Handover handover = KafkaFacts.handover(topics, config.kafka(), savepoint, former, request.allowed());
        List<String> reloaded = former == null ? List.of() : former.tablesToReload(graph, request.droppedState());
        JobSpec sized = JobCreation.spec(
                config,
                handover.bridgeStarts(JobCreation.bridgedStarts(graph, topics, handover.topicsRead()), reloaded));
        ReplacedJob old = replaced == null ? null : new ReplacedJob(replaced, topics, config.kafka());
        Runnable demandStopped = () -> Optional.ofNullable(old).ifPresent(job -> job.demandStoppedAt(saved, former));
        demandStopped.run();
        handover.succession().demandLossesKnown(() -> reusedIn(handover, topics, config));
        Set<String> dropped =
                former == null ? request.droppedState() : former.droppedFor(graph, request.droppedState());
        IntFunction<Restoration> start = incarnation -> new Restoration(
                        request.url(),
                        savepoint.id(),
                        saved.timeMs(),
                        Restoration.FirstState.NONE,
                        incarnation,
                        dropped.stream().sorted().toList(),
                        reloaded,
                        former == null ? List.of() : former.livesAt(saved.timeMs()),
                        former == null ? List.of() : former.timedAt(saved.timeMs(), dropped),
                        Restoration.Inheritance.NONE)
                .withMixed(former == null ? List.of() : former.mixedAt(saved.timeMs(), dropped))
                .with(code.hosting().formerJson());
        Layout layout = old == null
                ? handover.layoutOf(graph, sized, start.apply(1))
                : IntStream.iterate(
                                old.lastIncarnation(requireNonNull(former)),
                                last -> TopicNames.freeIncarnation(
                                        graph.name(), last, old.job().topics().keySet()))
                        .skip(1)
                        .mapToObj(incarnation -> handover.layoutOf(graph, sized, start.apply(incarnation)))
                        .filter(handover::hasFreeNumber)
                        .findFirst()
                        .orElseThrow();
        BinRunner.check(layout);
        BridgeChoices.demand(graph, topics);
        new SharedTables(topics, layout)
                .demandRows(savepoint.manifest(), request.allowed().wholeTables());
        handover.check(layout, old != null);
        if (old != null) {
            AdoptedSinks.demandCopied(topics, requireNonNull(former).layout(), layout);
        }
        new SharedTables(topics, layout).check(savepoint);
        List<String> othersTopics = Stream.concat(
                        TopicClaims.checkFree(topics, layout, handover.takenBy(layout)).stream(),
                        handover.othersTopics(layout))
                .distinct()
                .toList();
        StoreClaim.checkFree(storeOf(config));
        // A damaged note is refused before hours of work.
        var _ = ErasureNotes.since(saved.timeMs(), files, null, progress);
        List<SchemaFact> schemas = SinkSchemas.ofNewJob(config, graph, inheritedSchemas(config, graph, progress));

        Optional<Restoration.FirstState> state =
                divide(layout, List.of(code.identity(), params), dropped, storeOf(config), progress);
        if (state.isEmpty()) {
            return null;
        }
        Fencing fencing = JobCreation.testFence(config, graph.name(), progress);
        demandStopped.run(); // Dividing may have taken hours.
        handover.check(layout, old != null);
        new TopicSetup(topics).grow(handover.takenBy(layout));
        Map<String, TopicIdentity> created =
                JobCreation.createTopics(config, layout, handover.takenBy(layout), topics, progress);
        new SharedTables(topics, layout).restore(savepoint, progress);
        noteStart(layout, handover, topics, storeOf(config));
        SavepointSchedule schedule = scheduleAfter(old, progress);
        Restoration completed = handover.completed(layout, state.get(), schedule);
        if (replaced != null) {
            completed = completed.with(requireNonNull(completed.beginning())
                    .replacing(replaced.id(), replaced.spec().beginning()));
        }
        JobSpec spec = layout.spec()
                .withOthersTopics(othersTopics)
                .loading(fresh(JobCreation.loadedEnds(layout.graph(), topics), layout, handover))
                .withHistoryEnds(
                        fresh(JobCreation.endsOf(layout.spec().startOffsets().keySet(), topics), layout, handover))
                .restoredBy(completed);
        JobRecord unupgraded = new JobRecord(
                JobRecord.VERSION,
                UUID.randomUUID().toString(),
                graph.name(),
                code.fingerprint(),
                params,
                spec,
                JobCreation.durability(config),
                fencing,
                created,
                config.store(),
                conversion(),
                replaced == null ? Map.of() : replaced.sinkRetentionsMs(),
                null,
                null,
                null);
        handover.whatIsLeft(layout).forEach(progress);
        SinkSchemas.begin(topics, unupgraded, storeOf(config), schemas);
        List<Erasure> erasures =
                ErasureNotes.since(saved.timeMs(), files, former == null ? null : former.job(), progress);
        VersionStore versions = new VersionStore(unupgraded, code, graph, storeOf(config), request.scratch());
        RestoredVersions coming = new RestoredVersions(versions, erasures, progress);
        if (former != null) {
            former.pending().handTo(unupgraded, versions, coming, progress);
        }
        JobRecord draft = coming.addedTo(unupgraded);
        for (JobVersion pending : draft.spec().beginning().upgrades()) {
            SinkSchemas.ensure(config, topics, draft, versions.graph(pending));
        }
        return replaced == null
                ? draft.propose(topics)
                : replaced.amend(topics, newest -> newest.id().equals(replaced.id()) ? draft : newest);
    }

    private List<SchemaFact> inheritedSchemas(Config config, Graph graph, Consumer<String> progress)
            throws IOException {
        if (former == null) {
            return List.of();
        }
        if (request.isNewRegistry()) {
            SavedSchemas.demandNoIdInKeys(graph);
            return List.of();
        }
        SavedSchemas saved = SavedSchemas.in(savepoint);
        saved.compareWith(config, progress);
        return new SchemaCatalog(saved.facts())
                .restoredFrom(former.pending().first().id());
    }

    /// What the ledgers of the savepoint's job say of its losses, if they can still be read.
    private Map<String, Reuse> reusedIn(Handover handover, Topics topics, Config config) {
        if (former == null) {
            return Map.of();
        }
        String ledger = former.layout().clusterLedger().topic();
        return handover.succession().shared().contains(ledger) && topics.may(AclOperation.READ, ledger)
                ? new ReplacedJob(former.job(), topics, config.kafka()).reused(former)
                : Map.of();
    }

    /// The former job's schedule goes on if that job has stopped.
    private @Nullable SavepointSchedule scheduleAfter(@Nullable ReplacedJob old, Consumer<String> progress) {
        SavepointSchedule schedule =
                old == null ? savepoint.manifest().schedule() : old.schedule(requireNonNull(former));
        boolean goesOn = savepoint.job().stopped();
        if (schedule != null) {
            progress.accept(
                    goesOn
                            ? "Scheduled savepoints go on, to " + schedule.url()
                            : "This job has no schedule of savepoints, since the saved one may still follow its own. Give `tidewater savepoint schedule`.");
        } else if (old == null && former != null && former.layout().graph().rules() < Rules.SIXTH) {
            progress.accept(
                    "A savepoint from before 0.6.0 does not say whether its job had a schedule of savepoints. If it had, give `tidewater savepoint schedule`.");
        }
        return goesOn ? schedule : null;
    }

    /// Leaves out the topics in which the job goes on from the former one's place.
    private static Map<String, List<Long>> fresh(Map<String, List<Long>> ends, Layout layout, Handover handover) {
        handover.continuedBy(layout).forEach(input -> ends.remove(input.name()));
        return ends;
    }

    static String storeOf(Config config) {
        return config.find(Setting.STORE_ROUTE).map(config::locate).orElseGet(config::store);
    }

    /// State from the first release keeps its form, and the code its surroundings.
    private @Nullable Conversion conversion() {
        Conversion old = former == null ? null : former.job().conversion();
        return old == null
                ? null
                : new Conversion(old.environment(), JobVersion.newestOf(List.of()), Map.of(), old.hasPlainSets());
    }

    /// Only the first part has a result, once all are done.
    private Optional<Restoration.FirstState> divide(
            Layout layout, Object version, Set<String> dropped, String url, Consumer<String> progress)
            throws IOException {
        Division.Part part = request.part();
        String plan = Checksums.sha256(Json.write(List.of(
                savepoint.id(),
                version,
                new TreeSet<>(dropped),
                part.count(),
                layout.spec().beginning().moved(),
                layout.stages().stream()
                        .map(stage -> List.of(stage.lanes(), stage.binsPerLane()))
                        .toList())));
        try (CheckpointStore store = new PatientStore(CheckpointStore.open(url))) {
            RestoreParts parts = new RestoreParts(store, plan, part.count());
            parts.begin();
            Division division = new Division(layout, store, dropped, Division.Means.ofProcess(request.scratch()));
            if (parts.missing().contains(part.index())) {
                progress.accept(
                        "Dividing %d items among %s".formatted(savepoint.job().items(), layout.spec()));
                parts.note(part.index(), division.write(savepoint, part));
            }
            return part.index() == 0 ? Optional.of(division.join(parts.await(progress))) : Optional.empty();
        }
    }

    /// Deletes the topics that only the replaced job used, which nothing would trim any more.
    private void retireFormer(JobRecord job, Config config, Topics topics, Consumer<String> progress)
            throws IOException {
        if (former == null || job.spec().incarnation() == 1) {
            return;
        }
        Layout old = former.layout();
        Map<String, TopicIdentity> known = new TreeMap<>(topicsOfOtherLayouts(former.job(), progress));
        Map<String, TopicIdentity> recorded = former.job().topics();
        known.keySet().removeAll(recorded.keySet());
        old.topics().stream()
                .filter(topic -> !TopicClaims.isUsers(old, topic))
                .forEach(topic -> known.computeIfAbsent(topic.name(), recorded::get));
        known.keySet().removeAll(job.topics().keySet());
        try (CheckpointStore store = CheckpointStore.attach(job.store(config))) {
            new StoredAmendments(store).keepReplacedTopics(known);
        }
        List<String> own = StoredAmendments.leftOf(known, topics);
        try {
            new TopicSetup(topics).delete(own);
        } catch (KafkaException e) {
            progress.accept("Delete the former job's topics %s yourself: %s".formatted(own, e.getMessage()));
        }
    }

    /// Those that its resizes have made or left, and those of the jobs that it replaced.
    private static Map<String, TopicIdentity> topicsOfOtherLayouts(JobRecord old, Consumer<String> progress) {
        if (old.spec().resizing() == null
                && old.ofSuccessor().isEmpty()
                && old.spec().beginning().replaced().isEmpty()) {
            return Map.of();
        }
        try (CheckpointStore store = CheckpointStore.attach(old.store())) {
            return new StoredAmendments(store).topicsOfAllLayouts();
        } catch (IOException e) {
            progress.accept("Any topics that the former job's resizes have left stay, since its store cannot be read: "
                    + e.getMessage());
            return Map.of();
        }
    }

    @Override
    public void close() {
        files.close();
    }
}
