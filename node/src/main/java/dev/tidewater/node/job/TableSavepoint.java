package dev.tidewater.node.job;

import static java.util.stream.Collectors.toMap;

import dev.tidewater.api.StateTable;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.restore.Handover;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.GraphShape;
import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.savepoint.SavepointManifest;
import dev.tidewater.state.savepoint.SavepointWriter;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.store.PatientStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/// Writes a savepoint from a user's [StateTable], with no cluster. It holds the code whose codecs wrote it, so it is
/// read, and checked against other code, as any savepoint is.
///
/// @param config has the job's code and parameters
/// @param table the name of its class
/// @param url where the savepoint goes
public record TableSavepoint(Config config, String table, List<String> arguments, String url) {
    private static final String OWNER = "table";

    /// Writes the first state of a job that has never run.
    public SavedJob write(long timeMs) throws IOException {
        JobCode code = new Trial(JobCode.load(config)).ofNewJob();
        Map<String, String> params = config.under(Setting.PARAM_PREFIX);
        Graph graph = code.graphOfNewJob(params);
        Map<String, List<Long>> bridged = graph.nodes().stream()
                .flatMap(node -> Stream.ofNullable(node instanceof Node.Source source ? source.bridgedTopic() : null))
                .collect(toMap(topic -> topic, _ -> List.of(0L)));
        JobSpec spec = new JobSpec(1, 1, 1, 1, "", bridged);
        JobRecord job = new JobRecord(
                JobRecord.VERSION,
                OWNER,
                graph.name(),
                code.fingerprint(),
                params,
                spec,
                Durability.SYNCED,
                Fencing.MARKER,
                Map.of(),
                "",
                null,
                Map.of(),
                null,
                null,
                null);
        try (CheckpointStore target = new PatientStore(CheckpointStore.open(url))) {
            SavepointWriter writer = new SavepointWriter(target, OWNER);
            writer.claim();
            List<SavedStage> stages = run(code, new TableShares(new Layout(graph, spec), timeMs, null, target));
            SavedJob saved = new SavedJob(graph.name(), timeMs, false, JobVersion.FIRST, List.of(), stages);
            writer.seal(new VersionStore(job, code, graph, url, Path.of(System.getProperty("java.io.tmpdir")))
                    .copyTo(writer, saved));
            return saved;
        }
    }

    /// Writes a changed copy of a savepoint, which takes its place in a restore. The code becomes its newest version.
    public SavedJob rewrite(String from, Consent consent) throws IOException {
        try (CheckpointStore files = new PatientStore(CheckpointStore.attach(from));
                CheckpointStore target = new PatientStore(CheckpointStore.open(url))) {
            Savepoint base = Savepoint.open(files);
            SavedJob old = base.job();
            JobRecord job = SavedCode.recordOf(base)
                    .orElseThrow(() ->
                            new UserError("That savepoint does not say which code wrote it, so it cannot be changed."));
            SavedCode former = new SavedCode(base, job, from);
            JobCode code = new Trial(JobCode.load(config)).hosted(Hosting.of(job), Rules.NEWEST);
            Map<String, String> params = new TreeMap<>(former.recipe().params());
            params.putAll(config.under(Setting.PARAM_PREFIX));
            former.check(code, params, old.timeMs(), consent, Set.of());
            Layout layout = sameLayout(former.layout(), code.graph(params));

            SavepointWriter writer = new SavepointWriter(target, OWNER);
            writer.claim();
            List<SavedStage> stages = run(code, new TableShares(layout, old.timeMs(), base, target));
            ErasureNotes.copy(files, target);
            VersionFiles versions = new VersionFiles(url);
            Set<String> names = new TreeSet<>();
            for (String name : base.manifest().code()) {
                names.add(versions.put(base.code(name)));
            }
            String jar = code.jar() == null
                    ? null
                    : versions.put(Files.readAllBytes(code.jar().path()));
            String recipe = versions.put(Json.write(former.recipe().with(code.fingerprint(), jar, params)));
            Stream.concat(Stream.ofNullable(jar), Stream.of(recipe)).forEach(names::add);
            JobVersion version = new JobVersion(old.version() + 1, recipe, old.timeMs() - 1, Rules.NEWEST);
            Stream<JobVersion> pending = old.upgrades().stream()
                    .filter(each -> each.number() > old.version())
                    .map(each -> new JobVersion(each.number() + 1, each.id(), each.fromMs(), Rules.NEWEST));
            SavedJob saved = new SavedJob(
                    old.name(),
                    old.timeMs(),
                    old.stopped(),
                    version.number(),
                    Stream.concat(former.upgrades().stream(), Stream.concat(Stream.of(version), pending))
                            .toList(),
                    stages,
                    old.ledgerEnd());
            writer.seal(new SavepointManifest(
                    SavepointManifest.FORMAT,
                    saved,
                    base.manifest().record(),
                    base.manifest().jar(),
                    List.copyOf(names),
                    base.manifest().tables(),
                    base.manifest().landmarks(),
                    base.manifest().schedule(),
                    base.manifest().schemas()));
            return saved;
        }
    }

    private static Layout sameLayout(Layout old, Graph next) {
        Function<Graph, Object> topics = graph -> List.of(
                graph.name(),
                GraphShape.of(graph).stages().stream()
                        .map(stage -> List.of(stage.start(), stage.sinks()))
                        .toList());
        if (!topics.apply(old.graph()).equals(topics.apply(next))) {
            throw new UserError(
                    "This code has another name, or other stages or sinks, than the savepoint's job. Change those when you restore the new savepoint.");
        }
        if (!Handover.termsOf(old.graph()).equals(Handover.termsOf(next))) {
            throw new UserError(
                    "This code differs from the savepoint's in a bridge's kind of time, a keyless bridge, a table, a join of one, or a compacted sink. Change that when you restore the new savepoint.");
        }
        return new Layout(next.within(old.graph().wiring()), old.spec(), Rules.NEWEST);
    }

    private List<SavedStage> run(JobCode code, TableShares shares) throws IOException {
        var _ = JobEnvironment.callWith(code.loader(), () -> {
            StateTable source = instantiate(code.loader());
            try {
                source.writeTo(shares, arguments);
                return source;
            } catch (IOException | RuntimeException e) {
                throw new UserError("%s has failed, so the savepoint is not whole: %s".formatted(table, e), e);
            }
        });
        return shares.finish();
    }

    private StateTable instantiate(ClassLoader loader) {
        try {
            return Class.forName(table, true, loader)
                    .asSubclass(StateTable.class)
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException | ClassCastException e) {
            throw new UserError(
                    "--table must name a public StateTable in the job's jar, with a constructor that takes nothing: "
                            + e,
                    e);
        }
    }
}
