package dev.tidewater.node;

import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.schema.SchemaFact;
import dev.tidewater.core.schema.SchemaWant;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.ConfigFile;
import dev.tidewater.node.config.JavaOptions;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.Token;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.http.ApiClient;
import dev.tidewater.node.job.ClaimedStore;
import dev.tidewater.node.job.FirstCode;
import dev.tidewater.node.job.JobCode;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.node.job.MigrationGate;
import dev.tidewater.node.job.RestoredRecord;
import dev.tidewater.node.job.StoredLogbook;
import dev.tidewater.node.job.Trial;
import dev.tidewater.node.job.VersionStore;
import dev.tidewater.node.local.Directory;
import dev.tidewater.node.schema.SchemaFetcher;
import dev.tidewater.node.schema.SchemaLog;
import dev.tidewater.node.schema.SinkSchemas;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/// A cluster, as a command or a node sees it. Each part is fetched when it is first asked for, so what needs only
/// Kafka works without a coordinator, and the other way round. Commands get one from [ClusterOptions].
public final class Cluster {
    /// What the API tells a command that knows only its address.
    ///
    /// @param wiring the revision that the coordinator knows
    public record Description(String job, String fingerprint, String kafka, Map<String, String> params, int wiring) {}

    /// The job was not found in Kafka.
    public static final class NoSuchJob extends UserError {
        NoSuchJob(String name, KafkaConfig kafka) {
            super("%s has no job '%s'. `tidewater create` makes it.".formatted(kafka, name));
        }
    }

    private record Found(JobRecord job, JobCode code, Layout layout, KafkaConfig kafka, SchemaFetcher schemas) {}

    private final Config config;
    private final @Nullable Path jars;
    private @Nullable Operator operator;
    private @Nullable Found found;

    public Cluster(Config config) {
        this(JavaOptions.adopt(config), null);
    }

    /// @param jars a folder of a node's own, for copies of the job's jars
    Cluster(Config config, @Nullable Path jars) {
        this.config = config;
        this.jars = jars;
    }

    /// The local cluster in a directory.
    public static Cluster at(Path dir) {
        return new Cluster(new Directory(dir).readConfig().config(ConfigFile.ALL));
    }

    public Config config() {
        return config;
    }

    public synchronized Operator operator() {
        if (operator == null) {
            operator = new Operator(new ApiClient(config, Token.of(config)));
        }
        return operator;
    }

    /// How to reach Kafka, with the job's way of fencing.
    public KafkaConfig kafka() {
        return find().kafka;
    }

    /// How to reach Kafka before the job has been found there.
    public KafkaConfig connection() {
        return withDescription().kafka();
    }

    public JobRecord job() {
        return find().job;
    }

    public Layout layout() {
        return find().layout;
    }

    /// Reads the job's record again, for the sinks and stages that upgrades have added.
    public synchronized Layout rewire() {
        Found known = find();
        try (Topics topics = Topics.open(known.kafka)) {
            JobRecord.read(topics, known.job.name())
                    .filter(newest -> newest.id().equals(known.job.id())
                            && newest.suffix().equals(known.job.suffix()))
                    .ifPresent(newest -> {
                        Layout layout = new Layout(newest.wired(known.layout.graph()), known.job.spec());
                        if (layout.revision() > known.layout.revision()) {
                            found = new Found(
                                    newest, known.code, layout, newest.bind(known.kafka, layout), known.schemas);
                        }
                    });
        }
        return layout();
    }

    /// The same cluster, as another of the job's layouts sees it.
    public Cluster as(JobRecord job) {
        Cluster other = new Cluster(config, jars);
        other.found = find();
        other.update(job);
        return other;
    }

    /// Takes in a later record of the job.
    public synchronized void update(JobRecord job) {
        Found known = find();
        Layout layout = new Layout(job.wired(known.layout.graph()), job.spec());
        found = new Found(job, known.code, layout, job.bind(known.kafka, layout), known.schemas);
    }

    public CheckpointStore openStore() throws IOException {
        return storeOf(job().suffix());
    }

    /// Each layout has checkpoints and a logbook of its own. See [JobRecord#suffix].
    public CheckpointStore storeOf(String suffix) {
        return store(folder ->
                StoreFile.isFolderOfLane(folder) || folder.equals(StoredLogbook.FOLDER) ? folder + suffix : folder);
    }

    private CheckpointStore store(UnaryOperator<String> folders) {
        return new ClaimedStore(CheckpointStore.attach(job().store(config)), job().id(), folders);
    }

    /// Where a savepoint lies. That of a resize is among the store's folders, so that every node reaches it.
    public CheckpointStore placeOf(String url) {
        return url.startsWith(SaveOrder.RESIZE)
                ? store(folder -> url.replace(':', '-') + "-" + folder)
                : CheckpointStore.attach(url);
    }

    /// The job's later versions.
    public VersionStore versions() {
        Path scratch = jars == null ? Path.of(System.getProperty("java.io.tmpdir")) : jars;
        return new VersionStore(job(), find().code, layout().graph(), job().store(config), scratch)
                .withSchemas(find().schemas::serve);
    }

    /// Fixes the ids of a new version's schemas. Call it before the version is stored.
    public void registerSinksOf(Graph version) {
        try (Topics topics = Topics.open(kafka())) {
            SinkSchemas.ensure(config, topics, job(), version);
        }
    }

    /// The job's record, once Kafka answers. It is empty if the job has yet to be created.
    public Optional<JobRecord> findJob() {
        return Retries.untilKafkaAnswers(connection(), _ -> {
            try {
                return Optional.of(job());
            } catch (NoSuchJob _) {
                return Optional.empty();
            }
        });
    }

    /// Whether any coordinator has led the job. Until then it has only its first version.
    public boolean hasRun() {
        try (Topics topics = Topics.open(kafka())) {
            return topics.endOffsets(layout().clusterLedger().topic()).stream().anyMatch(end -> end > 0);
        }
    }

    /// Refuses a job that cannot run until it has been migrated.
    public void demandMigrated() {
        MigrationGate.check(job(), find().code, layout(), withDescription());
    }

    public Description description() {
        return new Description(
                job().name(), job().fingerprint(), kafka().bootstrap(), job().params(), layout().revision());
    }

    private synchronized Found find() {
        if (found == null) {
            Config complete = withDescription();
            if (jars != null) {
                Directory.delete(jars);
            }
            Trial code = complete.find(Setting.JOB).isEmpty() ? null : new Trial(JobCode.load(complete, jars));
            String name = code == null ? nameWithoutCode() : code.name();
            try (Topics topics = Topics.open(complete.kafka())) {
                JobRecord job = JobRecord.read(topics, name).orElseThrow(() -> new NoSuchJob(name, complete.kafka()));
                job = jars == null ? job : RestoredRecord.regain(job, complete, topics);
                JobCode hosted = FirstCode.of(job, complete, code, jars);
                Layout layout = job.firstLayout(hosted, complete);
                SchemaFetcher schemas = new SchemaFetcher(job.store(complete), job.id(), this::findSchema);
                schemas.serve(layout.graph(), JobVersion.FIRST_ID);
                found = new Found(job, hosted, layout, job.bind(topics.pinned(), layout), schemas);
            }
        }
        return found;
    }

    /// A node has the leader fetch a schema that the store lacks. A command takes only what the job has settled.
    private Optional<SchemaFact> findSchema(SchemaWant want) throws IOException {
        if (jars != null) {
            return operator().schemas().find(want);
        }
        try (Topics topics = Topics.open(kafka());
                SchemaLog log = new SchemaLog(topics, job(), job().store(config))) {
            return log.read().answerTo(want);
        }
    }

    /// Asks the API for what the settings leave out.
    private Config withDescription() {
        if (config.find(Setting.KAFKA).isPresent() || config.find(Setting.API).isEmpty()) {
            return config;
        }
        return config.with(Map.of(Setting.KAFKA.name(), operator().describe().kafka));
    }

    /// A command may ask the API, but a node may be the one that has to answer.
    private String nameWithoutCode() {
        return config.find(Setting.JOB_NAME)
                .or(() -> config.find(Setting.API)
                        .filter(_ -> jars == null)
                        .map(_ -> operator().describe().job))
                .orElseThrow(() -> new UserError(
                        "Set job to fleet or the job's .jar file, or job-name to an existing job's name."));
    }
}
