package dev.tidewater.node.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.internal.graph.CodecFlaws;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.HiddenFields;
import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.graph.StoredJson;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.function.Supplier;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/// A loaded job.
///
/// @param fingerprint the same for two jars exactly if they hold the same files, whenever they were built
/// @param loader the context class loader for its code
/// @param jar null for a job that comes with Tidewater
/// @param rules the number of the [Rules] that its operators and codecs are made for
public record JobCode(
        Job job,
        String fingerprint,
        Hosting hosting,
        ClassLoader loader,
        @Nullable JobJar jar,
        int rules) {
    /// The fingerprint of a job that comes with Tidewater.
    public static final String BUILT_IN = "built-in";

    /// Loads the code far enough to tell its name, by which the record is found that says how it is hosted.
    public static JobCode load(Config config) {
        return load(config, null);
    }

    /// The same from a copy of the jar in this folder, or with null from the jar in its place.
    public static JobCode load(Config config, @Nullable Path copies) {
        String job = config.get(Setting.JOB);
        Hosting.USUAL.install();
        Optional<String> name = config.find(Setting.JOB_NAME);
        if (!isJar(job)) {
            if (!name.orElse(job).equals(job)) {
                throw new UserError("Only a job in a jar can be given another name by job-name.");
            }
            return builtIn(job, Hosting.USUAL, Rules.NEWEST);
        }
        Path path = config.resolve(job);
        JobJar jar;
        try (InputStream in = Files.newInputStream(path)) {
            jar = copies == null ? new JobJar(path) : JobJar.copyOf(in, copies);
        } catch (IOException e) {
            throw cannotLoad(path.toString(), e);
        }
        JobCode code = fromJar(jar, path.toString(), Hosting.USUAL);
        return name.map(code::named).orElse(code);
    }

    private record Renamed(String name, Job declared) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            declared.define(flow, params);
        }
    }

    /// The same code as a job of this name.
    JobCode named(String name) {
        Job declared = declared();
        return new JobCode(
                declared.name().equals(name) ? declared : new Renamed(name, declared),
                fingerprint,
                hosting,
                loader,
                jar,
                rules);
    }

    /// The job under the name that its code gives.
    Job declared() {
        return job instanceof Renamed renamed ? renamed.declared : job;
    }

    /// The same code with fields of its own, for another version of the job. A jar's static fields are new too,
    /// except under earlier rules: those versions ran on the first one's classes, which their Avro knows by name.
    JobCode forVersion(int wantedRules) {
        if (jar == null || wantedRules != rules || rules >= Rules.FOURTH) {
            return origin().load(hosting, wantedRules);
        }
        ClassLoader classes = declared().getClass().getClassLoader();
        Job another = JobEnvironment.callWith(
                loader, () -> onlyJob(classes, jar.path().toString()));
        return new JobCode(another, fingerprint, hosting, loader, jar, rules).named(job.name());
    }

    /// Enough to load the code again. It holds none of a jar's classes.
    record Origin(String name, String fingerprint, @Nullable JobJar jar) {
        JobCode load(Hosting hosting, int rules) {
            return jar == null
                    ? builtIn(name, hosting, rules)
                    : instantiate(jar, fingerprint, jar.path().toString(), hosting, rules)
                            .named(name);
        }
    }

    Origin origin() {
        return new Origin(job.name(), fingerprint, jar);
    }

    public static boolean isJar(String job) {
        return job.endsWith(".jar");
    }

    /// Equal for two loads of the same code.
    public String identity() {
        return job.name() + " (" + fingerprint + ")";
    }

    public Graph graph(Map<String, String> params) {
        Graph graph = define(
                () -> hosting.isOfFirstFormat() ? Flow.graphOfFirstFormat(job, params) : Flow.graphOf(job, params));
        // No new job declares any, so this is an older one's code, which a restore may have brought along.
        if (jar != null
                && rules >= Rules.SIXTH
                && !define(() -> HiddenFields.declaredIn(graph)).isEmpty()) {
            HiddenFields.tolerateIn(loader);
        }
        return graph;
    }

    /// The same, but refusing the flaws with which an existing job may go on.
    Graph graphOfNewJob(Map<String, String> params) {
        return define(() -> {
            Graph graph = Flow.graphOf(job, params);
            CodecFlaws.refuseAny(graph);
            return graph;
        });
    }

    private <T> T define(Supplier<T> definition) {
        try {
            return JobEnvironment.callWith(loader, () -> Rules.during(rules, definition));
        } catch (IllegalArgumentException e) {
            throw new UserError("The job '%s' cannot be set up: %s".formatted(job.name(), e.getMessage()), e);
        } catch (LinkageError e) {
            throw new UserError(
                    "The job '%s' cannot be set up, because its jar lacks a library or holds a release that does not fit: %s"
                            .formatted(job.name(), e),
                    e);
        }
    }

    private static JobCode builtIn(String name, Hosting hosting, int rules) {
        List<Job> jobs = ServiceLoader.load(Job.class).stream()
                .map(ServiceLoader.Provider::get)
                .toList();
        return jobs.stream()
                .filter(job -> job.name().equals(name))
                .findFirst()
                .map(job -> new JobCode(job, BUILT_IN, hosting, Job.class.getClassLoader(), null, rules))
                .orElseThrow(() -> new UserError("There is no job '%s'. Name a .jar file, or one of %s."
                        .formatted(name, jobs.stream().map(Job::name).toList())));
    }

    /// @param called what error messages call the jar
    static JobCode fromJar(JobJar jar, String called, Hosting hosting) {
        return fromJar(jar, called, hosting, Rules.NEWEST);
    }

    static JobCode fromJar(JobJar jar, String called, Hosting hosting, int rules) {
        try {
            return instantiate(jar, fingerprint(jar.path()), called, hosting, rules);
        } catch (IOException e) {
            throw cannotLoad(called, e);
        }
    }

    private static JobCode instantiate(JobJar jar, String fingerprint, String called, Hosting hosting, int rules) {
        try {
            FixedOrder.fixCalendarHashes();
            ClassLoader loader = new JobLoader(jar, Job.class.getClassLoader(), rules);
            Rules.assign(rules, loader);
            hosting.formerJson().assignTo(loader);
            if (hosting.hasPlainSets()) {
                StoredJson.keepSetsPlain(loader);
            }

            Job job = JobEnvironment.callWith(loader, () -> onlyJob(loader, called));
            return new JobCode(job, fingerprint, hosting, loader, jar, rules);
        } catch (IOException | ServiceConfigurationError | LinkageError e) {
            throw cannotLoad(called, e);
        }
    }

    static UserError cannotLoad(String called, Throwable cause) {
        String reason = cause.getCause() instanceof OutOfMemoryError
                ? "the heap is full. Each version of a job has its own static fields, so give this process more memory."
                : cause.toString();
        return new UserError("Cannot load a job from %s: %s".formatted(called, reason), cause);
    }

    private static Job onlyJob(ClassLoader loader, String called) {
        List<Job> jobs = ServiceLoader.load(Job.class, loader).stream()
                .filter(provider -> loader.equals(provider.type().getClassLoader()))
                .map(ServiceLoader.Provider::get)
                .toList();
        if (jobs.size() != 1) {
            throw new UserError("There are %2$d jobs in %1$s. Name exactly one class in its META-INF/services/%3$s."
                    .formatted(called, jobs.size(), Job.class.getName()));
        }
        return jobs.getFirst();
    }

    /// Leaves out what build tools write about the build itself.
    static String fingerprint(Path jar) throws IOException {
        MessageDigest digest = sha256();
        try (ZipFile zip = new ZipFile(jar.toFile())) {
            for (ZipEntry entry :
                    zip.stream().sorted(Comparator.comparing(ZipEntry::getName)).toList()) {
                String name = entry.getName();
                if (!entry.isDirectory()
                        && !name.equals("META-INF/MANIFEST.MF")
                        && !name.startsWith("META-INF/maven/")) {
                    digest.update((name + "\0" + entry.getSize() + "\0").getBytes(UTF_8));
                    JobJar.copyChecked(zip, entry, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
                }
            }
        }
        return "sha256:" + HexFormat.of().formatHex(digest.digest());
    }

    static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }
}
