package dev.tidewater.node.job;

import dev.tidewater.api.graph.Graph;
import dev.tidewater.api.graph.GraphShape;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.Layout;
import dev.tidewater.node.config.UserError;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The code and parameters of a job's later versions, in the checkpoint store. Each file is named by its SHA-256, and
/// a version's id is the name of its [Recipe], so what an id stands for cannot change. Thread-safe; its calls block.
public final class VersionStore {
    private static final int FORMAT = 1;

    /// What a version is made of.
    ///
    /// @param fingerprint see [JobCode]
    /// @param jar the name of its jar, or null for the code that the job was created with
    public record Recipe(
            int format, String fingerprint, @Nullable String jar, Map<String, String> params) {}

    /// A version as operators see it.
    ///
    /// @param fromMs 0 for the first
    public record Listed(int number, long fromMs, String code, Map<String, String> params) {}

    private record Definition(String id, int rules) {}

    private final JobRecord job;
    private final JobCode firstCode;
    private final Graph first;
    private final VersionFiles files;
    private final Path scratch;
    private final Map<Definition, Graph> graphs = new ConcurrentHashMap<>();

    /// @param scratch a folder for copies of jars
    public VersionStore(JobRecord job, JobCode firstCode, Graph first, String url, Path scratch) {
        this.job = job;
        this.firstCode = firstCode;
        this.first = first;
        this.files = new VersionFiles(url);
        this.scratch = scratch;
    }

    /// For a node: from now on, it puts back what the store loses of the versions that it has used. Their copies
    /// lie beside the scratch folder, which does not outlast a restart.
    public VersionStore guarded() {
        files.keepCopiesIn(scratch.resolveSibling("versions").resolve(job.id()));
        Thread.ofPlatform().daemon().name("version-mender").start(files::mendForEver);
        return this;
    }

    /// The first version and these upgrades.
    public List<Listed> list(List<JobVersion> upgrades) {
        List<Listed> all = new ArrayList<>(List.of(new Listed(JobVersion.FIRST, 0, job.fingerprint(), job.params())));
        for (JobVersion version : upgrades) {
            Recipe recipe = recipe(version.id());
            all.add(new Listed(version.number(), version.fromMs(), recipe.fingerprint(), recipe.params()));
        }
        return all;
    }

    private Recipe recipe(String id) {
        if (id.equals(JobVersion.FIRST_ID)) {
            return new Recipe(FORMAT, job.fingerprint(), null, job.params());
        }
        Recipe recipe = Json.read(files.get(id), Recipe.class);
        if (recipe.format() != FORMAT) {
            throw new UserError("A version of the job has format " + recipe.format() + ". Use a newer Tidewater.");
        }
        return recipe;
    }

    /// The recipe of the last of these upgrades, or with none that of the first version.
    public Recipe newest(List<JobVersion> upgrades) {
        return recipe(JobVersion.newestOf(upgrades).id());
    }

    public Graph graph(JobVersion version) {
        return graph(version.id(), version.rulesIn(job.spec()));
    }

    /// The operators of a stored version, if it were to follow these upgrades.
    public Graph graphAfter(List<JobVersion> upgrades, String id) {
        return graph(id, rulesAfter(upgrades));
    }

    private int rulesAfter(List<JobVersion> upgrades) {
        return JobVersion.newestOf(upgrades).rulesIn(job.spec());
    }

    private Graph graph(String id, int rules) {
        return graphs.computeIfAbsent(new Definition(id, rules), _ -> {
            Recipe recipe = recipe(id);
            return codeOf(recipe, rules).graph(recipe.params());
        });
    }

    /// Never the instance of another version, whose `define` may have kept its parameters in fields.
    private JobCode codeOf(Recipe recipe, int rules) {
        return recipe.jar() == null ? firstCode.forVersion(rules) : load(files.get(recipe.jar()), rules);
    }

    /// A version that has been found able to follow the others, and is not stored yet.
    public final class Draft {
        private final Recipe recipe;
        private final byte @Nullable [] newJar;

        private Draft(Recipe recipe, byte @Nullable [] newJar) {
            this.recipe = recipe;
            this.newJar = newJar;
        }

        public Recipe recipe() {
            return recipe;
        }

        /// Returns its id.
        public String store() {
            if (newJar != null) {
                files.put(newJar);
            }
            return files.put(Json.write(recipe));
        }
    }

    /// Makes a version to follow `upgrades`, or refuses it.
    ///
    /// @param jar null to keep the newest version's code
    public Draft draft(List<JobVersion> upgrades, byte @Nullable [] jar, Map<String, String> params) {
        Recipe before = newest(upgrades);
        JobCode code = jar == null ? codeOf(before, rulesAfter(upgrades)) : load(jar, rulesAfter(upgrades));
        check(upgrades, code.graph(params));
        String name = jar == null ? before.jar() : VersionFiles.nameOf(jar);
        return new Draft(new Recipe(FORMAT, code.fingerprint(), name, new TreeMap<>(params)), jar);
    }

    /// Refuses a graph that cannot take over the state of the last of these upgrades.
    public void check(List<JobVersion> upgrades, Graph next) {
        Graph before = upgrades.isEmpty() ? first : graph(upgrades.getLast());
        List<String> obstacles = GraphShape.of(before).obstaclesTo(GraphShape.of(next), () -> shapesOf(upgrades));
        if (!obstacles.isEmpty()) {
            throw new UserError("This version cannot take over the job's state, so nothing has changed:\n- "
                    + String.join("\n- ", obstacles) + "\nChange it, or run it as a new job under another name.");
        }
        BinRunner.check(new Layout(next, job.spec(), next.rules()));
    }

    /// Of the first version and these upgrades.
    private List<GraphShape> shapesOf(List<JobVersion> upgrades) {
        return Stream.concat(Stream.of(first), upgrades.stream().map(this::graph))
                .map(GraphShape::of)
                .toList();
    }

    private JobCode load(byte[] jar, int rules) {
        try {
            return JobCode.fromJar(
                    JobJar.copyOf(new ByteArrayInputStream(jar), scratch), "the jar", Hosting.of(job.spec()), rules);
        } catch (IOException e) {
            throw JobCode.cannotLoad("the jar", e);
        }
    }
}
