package dev.tidewater.node.job;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Migration;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.internal.graph.JsonUses;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.graph.StoredJson;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A job that is to be migrated, with its code as it will run afterwards.
public final class OldJob {
    /// What the newest version's jar shows.
    ///
    /// @param shadowing a class file of which the engine has another release
    /// @param openCallers see [JarSurvey#openCallers]
    public record Contents(Graph graph, JsonUses json, Optional<String> shadowing, Set<String> openCallers) {}

    private final JobRecord job;
    private final Config config;
    private final Hosting hosting;
    private final JobCode.@Nullable Origin mended;

    /// Null if its jar does not load now that its libraries come first.
    private final @Nullable JobCode original;

    private final VersionStore store;
    private final List<JobVersion> upgrades;
    private final JobVersion newest;
    private final Map<JobVersion, Graph> mendedGraphs = new HashMap<>();

    /// @param environment what the workers had, if Tidewater 0.1.0 created the job
    /// @param mendedJar code to take the place of the newest version's, or null
    public OldJob(JobRecord job, Config config, JobEnvironment environment, @Nullable Path mendedJar, KafkaLog log) {
        this.job = job;
        this.config = config;
        hosting = new Hosting(environment, job.spec().format() == Formats.FIRST);
        mended = mendedJar == null ? null : load(config, mendedJar).origin();
        original = loadOriginal();
        hosting.install();
        JobCode first = original != null
                ? original
                : requireNonNull(mended).load(hosting, job.spec().format());
        Layout layout = new Layout(first.graph(job.params()), job.spec());
        store = new VersionStore(
                job, first, layout.graph(), job.store(config), Path.of(System.getProperty("java.io.tmpdir")));
        upgrades = new StoredLedgers(log, layout).cluster().upgrades();
        newest = JobVersion.newestOf(upgrades);
    }

    /// The job's code, or else this jar's.
    public static JobCode load(Config config, @Nullable Path jar) {
        try {
            return JobCode.load(
                    jar == null
                            ? config
                            : config.with(Map.of(
                                    Setting.JOB.name(), jar.toAbsolutePath().toString())));
        } catch (UserError e) {
            throw withAdvice(e);
        }
    }

    private @Nullable JobCode loadOriginal() {
        return unlessUnloadable(() -> {
                    JobCode code = new Trial(JobCode.load(config))
                            .hosted(hosting, job.spec().format());
                    var _ = job.layout(code, config);
                    return code;
                })
                .orElse(null);
    }

    /// A mended jar is the remedy for one whose libraries do not fit, so it excuses that.
    private <T> Optional<T> unlessUnloadable(Supplier<T> loading) {
        try {
            return Optional.of(loading.get());
        } catch (UserError e) {
            if (mended != null && isOfLibraries(e)) {
                return Optional.empty();
            }
            throw withAdvice(e);
        }
    }

    private static boolean isOfLibraries(UserError error) {
        return error.getCause() instanceof LinkageError || error.getCause() instanceof ServiceConfigurationError;
    }

    private static UserError withAdvice(UserError error) {
        return isOfLibraries(error)
                ? new UserError(
                        error.getMessage()
                                + "\nA jar's libraries now come before Tidewater's. Build it without its own Jackson, Avro or Protobuf, and give that jar with --job.",
                        error)
                : error;
    }

    private boolean isMended(JobVersion version) {
        String jar = store.recipe(version.id()).jar();
        return mended != null
                && (Objects.equals(jar, store.recipe(newest.id()).jar()) || (jar == null && original == null));
    }

    private JobCode codeOf(JobVersion version, int rules) {
        return isMended(version)
                ? requireNonNull(mended).load(hosting, rules)
                : store.codeOf(store.recipe(version.id()), rules);
    }

    public Graph graph(JobVersion version) {
        return isMended(version)
                ? mendedGraphs.computeIfAbsent(
                        version.notBefore(Long.MAX_VALUE),
                        _ -> codeOf(version, version.rulesIn(job.spec()))
                                .graph(store.recipe(version.id()).params()))
                : store.graph(version);
    }

    public Graph firstGraph() {
        return graph(JobVersion.newestOf(List.of()));
    }

    /// Of the versions from this number on, oldest first.
    public List<Graph> graphsFrom(int number) {
        return Stream.concat(Stream.of(JobVersion.newestOf(List.of())), upgrades.stream())
                .filter(version -> version.number() >= number)
                .map(this::graph)
                .toList();
    }

    /// Loads the newest version afresh, so that its static fields make their codecs again.
    public Contents contents() {
        JsonUses uses = new JsonUses();
        return uses.during(() -> {
            JobCode code = codeOf(newest, Rules.NEWEST);
            JarSurvey survey = new JarSurvey(code.jar());
            survey.makeJsonCodecs(code.loader());
            return new Contents(
                    code.graph(store.recipe(newest.id()).params()), uses, survey.shadowing(), survey.openCallers());
        });
    }

    /// Why the mended jar cannot read what the job has stored. Nothing can be said if the job's own does not load.
    public Optional<List<String>> obstaclesToMended() {
        return mended == null
                ? Optional.of(List.of())
                : original == null && store.recipe(newest.id()).jar() == null
                        ? Optional.empty()
                        : unlessUnloadable(() -> store.graph(newest))
                                .map(old -> StoredJson.obstacles(old, graph(newest)));
    }

    /// Stores what the migrated job needs, and returns the change to its record.
    public UnaryOperator<JobRecord> prepare(Migration migration) {
        String laterJar = store.recipe(newest.id()).jar();
        Map<String, String> jars =
                mended == null || laterJar == null ? Map.of() : Map.of(laterJar, put(requireNonNull(mended.jar())));
        String fingerprint =
                mended != null && isMended(JobVersion.newestOf(List.of())) ? mended.fingerprint() : job.fingerprint();
        Conversion conversion = new Conversion(hosting.environment(), newest, jars, hosting.hasPlainSets());
        return seen -> seen.migrated(migration, conversion, fingerprint);
    }

    private String put(JobJar jar) {
        try {
            return new VersionFiles(job.store(config)).put(Files.readAllBytes(jar.path()));
        } catch (IOException e) {
            throw JobCode.cannotLoad(jar.path().toString(), e);
        }
    }
}
