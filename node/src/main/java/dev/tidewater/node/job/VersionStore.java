package dev.tidewater.node.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.coordinator.view.StatusView.UpgradesView;
import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.KeyDigests;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.GraphChange;
import dev.tidewater.internal.graph.Numbering;
import dev.tidewater.internal.graph.Revivals;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.schema.SavedSchemas;
import dev.tidewater.node.schema.SchemaLog;
import dev.tidewater.state.savepoint.SavepointManifest;
import dev.tidewater.state.savepoint.SavepointWriter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// The code and parameters of a job's later versions, in the checkpoint store. Each file is named by its SHA-256, and
/// a version's id is the name of its [Recipe], so what an id stands for cannot change. Thread-safe; its calls block.
public final class VersionStore {
    private static final int FORMAT = 1;

    /// What a version is made of.
    ///
    /// @param fingerprint see [JobCode]
    /// @param jar the name of its jar, or null for the code that the job was created with
    /// @param after null for the first version, and in recipes from before format 5
    /// @param numbering null where it goes by place
    /// @param madeUnder the job's rules when the operator made it, or null before the sixth
    public record Recipe(
            int format,
            String fingerprint,
            @Nullable String jar,
            Map<String, String> params,
            @Nullable Predecessor after,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Numbering numbering,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Integer madeUnder) {
        Recipe with(String itsFingerprint, @Nullable String itsJar, Map<String, String> itsParams) {
            return new Recipe(format, itsFingerprint, itsJar, itsParams, null, null, madeUnder);
        }
    }

    /// The version that another was made to follow.
    ///
    /// @param begunByMs the latest time at which it begins in any lane, or 0 if that was not known yet
    /// @param consent holds for taking over from this version only
    public record Predecessor(int number, long begunByMs, Consent consent) {}

    /// A version as operators see it.
    ///
    /// @param fromMs 0 for the first
    /// @param erases whether it is there to erase keys
    public record Listed(int number, long fromMs, String code, Map<String, String> params, boolean erases) {}

    private record Definition(String id, int rules) {}

    private final JobRecord job;
    private final JobCode firstCode;
    private final Graph first;
    private final VersionFiles files;
    private final Path scratch;
    private final Map<Definition, Graph> graphs = new ConcurrentHashMap<>();
    private final String url;
    private volatile BiConsumer<Graph, String> schemas = (_, _) -> {};

    /// @param scratch a folder for copies of jars
    public VersionStore(JobRecord job, JobCode firstCode, Graph first, String url, Path scratch) {
        this.job = job;
        this.firstCode = firstCode;
        this.first = job.wired(first);
        this.files = new VersionFiles(url);
        this.scratch = scratch;
        this.url = url;
    }

    /// Has its versions run with schemas.
    ///
    /// @param server is given each version with its id
    public VersionStore withSchemas(BiConsumer<Graph, String> server) {
        schemas = server;
        server.accept(first, JobVersion.FIRST_ID);
        return this;
    }

    SavedSchemas schemasToSave(Topics topics) throws IOException {
        try (SchemaLog log = new SchemaLog(topics, job, url)) {
            return new SavedSchemas(log.read().facts());
        }
    }

    /// For a node: from now on, it puts back what the store loses of the versions that it has used. Their copies
    /// lie beside the scratch folder, which does not outlast a restart.
    public VersionStore guarded() {
        files.keepCopiesIn(scratch.resolveSibling("versions").resolve(job.id()));
        Thread.ofPlatform().daemon().name("version-mender").start(files::mendForEver);
        return this;
    }

    /// Gives the store the job's first jar unless it has it whole. See [FirstCode].
    public void storeFirstJar() {
        holdingFirstJar();
        try {
            files.mend(true);
        } catch (IOException e) {
            throw new UserError("Cannot write the job's jar to the store %s: %s".formatted(url, e), e);
        }
    }

    /// Has [#guarded] look after the first jar too. Coordinators do, so that hundreds of workers need not.
    public VersionStore holdingFirstJar() {
        try {
            if (firstCode.jar() != null) {
                files.holdFirst(job.fingerprint(), firstCode.jar().path());
            }
            return this;
        } catch (IOException e) {
            throw JobCode.cannotLoad("the job's jar", e);
        }
    }

    /// Whether the setting `job-name` gave the job its name.
    boolean isRenamed() {
        return !firstCode.declared().name().equals(job.name());
    }

    /// The first version and these upgrades.
    public List<Listed> list(List<JobVersion> upgrades) {
        List<Listed> all =
                new ArrayList<>(List.of(new Listed(JobVersion.FIRST, 0, job.fingerprint(), job.params(), false)));
        for (JobVersion version : upgrades) {
            Recipe recipe = recipe(version.id());
            all.add(new Listed(
                    version.number(),
                    version.fromMs(),
                    recipe.fingerprint(),
                    recipe.params(),
                    version.ownErasure().isPresent()));
        }
        return all;
    }

    /// See [Restoration#formerLives].
    List<Revivals.Ended> formerLives() {
        Restoration start = job.spec().restoration();
        return start == null ? List.of() : start.formerLives();
    }

    /// See [Restoration#timed].
    List<String> formerlyTimed() {
        Restoration start = job.spec().restoration();
        return start == null ? List.of() : start.timed();
    }

    /// Whether a state, named `OPERATOR/STATE`, may have come from a savepoint with values that lack fields.
    boolean beganMixed(String state) {
        Restoration start = job.spec().restoration();
        return start != null && (start.mixed() == null || start.mixed().contains(state));
    }

    boolean storesFields(JobVersion version) {
        return job.conversion() == null
                || version.number() >= job.conversion().version().number();
    }

    Recipe recipe(String id) {
        if (id.equals(JobVersion.FIRST_ID)) {
            return new Recipe(FORMAT, job.fingerprint(), null, job.params(), null, null, null);
        }
        Recipe recipe = Json.read(files.get(id), Recipe.class);
        if (recipe.format() != FORMAT) {
            throw new UserError("A version of the job has format " + recipe.format() + ". Use a newer Tidewater.");
        }
        return recipe;
    }

    /// Writes the code of the first version and of a job's upgrades to a savepoint, and returns its manifest.
    public SavepointManifest copyTo(SavepointWriter savepoint, SavedJob saved) throws IOException {
        Set<String> names = new TreeSet<>();
        for (JobVersion version : saved.upgrades()) {
            if (!version.id().equals(JobVersion.FIRST_ID)) {
                names.add(version.id());
                Optional.ofNullable(recipe(version.id()).jar())
                        .map(this::mended)
                        .ifPresent(names::add);
            }
        }
        for (String name : names) {
            savepoint.putCode(name, files.get(name));
        }
        for (JobVersion version : saved.upgrades()) {
            if (version.number() > saved.version() && version.ownErasure().isPresent()) {
                Erasure pending = erasure(version.ownErasure().get());
                ErasureNotes.put(
                        savepoint.place(), job.id(), pending.again(Math.max(pending.timeMs(), saved.timeMs()), null));
            }
        }
        String firstJar = null;
        if (firstCode.jar() != null) {
            byte[] content = Files.readAllBytes(firstCode.jar().path());
            firstJar = VersionFiles.nameOf(content);
            savepoint.putCode(firstJar, content);
            names.add(firstJar);
        }
        return new SavepointManifest(
                SavepointManifest.FORMAT,
                saved,
                Json.read(Json.write(job), JsonNode.class),
                firstJar,
                List.copyOf(names));
    }

    /// The recipe of the last of these upgrades, or with none that of the first version.
    public Recipe newest(List<JobVersion> upgrades) {
        return recipe(JobVersion.newestOf(upgrades).id());
    }

    public Graph graph(JobVersion version) {
        return hasFirstCode(version) ? first : graph(version.id(), version.rulesIn(job.spec()));
    }

    /// An erasure brings no code of its own.
    private boolean hasFirstCode(JobVersion version) {
        return version.number() == JobVersion.FIRST
                || (version.id().equals(JobVersion.FIRST_ID)
                        && version.rulesIn(job.spec()) == job.spec().format());
    }

    public Erasure erasure(Erasure.Ref ref) {
        return Json.read(files.get(ref.id()), Erasure.class);
    }

    /// Stores it for the version with this number.
    public Erasure.Ref store(Erasure erasure, int version) {
        return new Erasure.Ref(version, files.put(Json.write(erasure)));
    }

    /// Returns the id under which [#keys] finds them.
    public String store(KeyDigests keys) {
        return files.put(Json.write(keys));
    }

    public KeyDigests keys(String id) {
        try {
            return Json.read(files.get(id), KeyDigests.class);
        } catch (UncheckedIOException e) {
            throw new UserError("That file of the store is no list of keys.", e);
        }
    }

    private int rulesAfter(List<JobVersion> upgrades) {
        return JobVersion.newestOf(upgrades).rulesIn(job.spec());
    }

    private Graph graph(String id, int rules) {
        return graphs.computeIfAbsent(new Definition(id, rules), _ -> define(id, rules));
    }

    /// Like [#graph], but it loads later code anew and does not keep it.
    public Graph unkeptGraph(JobVersion version) {
        return hasFirstCode(version) ? first : define(version.id(), version.rulesIn(job.spec()));
    }

    private Graph define(String id, int rules) {
        Recipe recipe = recipe(id);
        Graph declared = codeOf(recipe, rules).graph(recipe.params());
        schemas.accept(declared, id);
        return declared.numbered(Objects.requireNonNullElse(recipe.numbering(), declared.numbering()))
                .within(first.wiring().extendedBy(declared));
    }

    /// Never the instance of another version, whose `define` may have kept its parameters in fields.
    JobCode codeOf(Recipe recipe, int rules) {
        if (recipe.jar() != null) {
            return load(files.get(mended(recipe.jar())), hostingOf(recipe), rules);
        }
        return recipe.madeUnder() == null
                ? firstCode.forVersion(rules)
                : firstCode.origin().load(firstCode.hosting().afterUpgrade(), rules);
    }

    Hosting hostingOf(Recipe recipe) {
        return recipe.madeUnder() == null ? Hosting.of(job) : Hosting.of(job).afterUpgrade();
    }

    String mended(String jar) {
        Conversion conversion = job.conversion();
        return conversion == null ? jar : conversion.mendedJars().getOrDefault(jar, jar);
    }

    /// Why a version could not read the JSON that a migrated job's state may still hold.
    List<String> obstaclesInStoredJson(Function<Graph, List<String>> againstMigrated) {
        Conversion conversion = job.conversion();
        return conversion == null
                ? List.of()
                : againstMigrated.apply(graph(conversion.version())).stream()
                        .map(obstacle -> "in the JSON from before the migration, " + obstacle)
                        .toList();
    }

    /// A version that has been found able to follow the others, and is not stored yet.
    public final class Draft {
        private final Recipe recipe;
        private final GraphChange change;
        private final byte @Nullable [] newJar;

        private Draft(Recipe recipe, byte @Nullable [] newJar, GraphChange change) {
            this.change = change;
            this.recipe = recipe;
            this.newJar = newJar;
        }

        public Recipe recipe() {
            return recipe;
        }

        public GraphChange change() {
            return change;
        }

        /// Returns its id.
        public String store() {
            if (newJar != null) {
                files.put(newJar);
            }
            return files.put(Json.write(recipe));
        }
    }

    /// Makes a version to follow `upgrades` from the time `fromMs` or later, or refuses it.
    ///
    /// @param jar null to keep the newest version's code
    public Draft draft(
            UpgradesView upgrades, byte @Nullable [] jar, Map<String, String> params, Consent consent, long fromMs) {
        Recipe before = newest(upgrades.versions());
        int rules = rulesAfter(upgrades.versions());
        Integer madeUnder = rules < Rules.SIXTH ? null : rules;
        JobCode code = jar == null ? codeOf(before, rules) : load(jar, hostingOf(before), rules);
        String name = jar == null ? before.jar() : VersionFiles.nameOf(jar);
        Predecessor after = new UpgradeCheck(this, upgrades).predecessor(consent);
        Recipe unnumbered = new Recipe(FORMAT, code.fingerprint(), name, new TreeMap<>(params), after, null, madeUnder);
        GraphChange change = check(upgrades, unnumbered, code.graph(params), fromMs);
        Numbering numbering = change.next().numbering();
        return new Draft(
                numbering.equals(change.declared().numbering())
                        ? unnumbered
                        : new Recipe(
                                FORMAT, code.fingerprint(), name, unnumbered.params(), after, numbering, madeUnder),
                jar,
                change);
    }

    /// Refuses a stored version that cannot follow these upgrades from the time `fromMs` or later.
    public GraphChange check(UpgradesView upgrades, String id, long fromMs) {
        Graph stored = graph(id, rulesAfter(upgrades.versions()));
        GraphChange change = check(upgrades, recipe(id), stored, fromMs);
        if (!change.next().numbering().equals(stored.numbering())) {
            throw new UserError("This version was made to follow another one. Give `tidewater upgrade` again.");
        }
        if (!first.wiring().covers(stored)) {
            throw new UserError(
                    "The cluster lacks this version's new sinks or stages. Give `tidewater upgrade` again.");
        }
        return change;
    }

    private GraphChange check(UpgradesView upgrades, Recipe recipe, Graph next, long fromMs) {
        GraphChange change = new UpgradeCheck(this, upgrades).run(recipe, next, fromMs);
        if (rulesAfter(upgrades.versions()) < Rules.FIFTH && !change.keepsPlaces()) {
            throw new UserError(
                    "This version changes the graph, which nodes before 0.5.0 could not follow. Try again once all nodes run this release.");
        }
        if (rulesAfter(upgrades.versions()) < Rules.SEVENTH && next.schemas().isUsed()) {
            throw new UserError(
                    "This version uses a schema registry, which nodes before 0.7.0 cannot. Try again once all nodes run this release.");
        }
        BinRunner.check(new Layout(change.next(), job.spec(), next.rules()));
        return change;
    }

    private JobCode load(byte[] jar, Hosting hosting, int rules) {
        try {
            JobCode code =
                    JobCode.fromJar(JobJar.copyOf(new ByteArrayInputStream(jar), scratch), "the jar", hosting, rules);
            // Another job's jar keeps its name, for which an upgrade is refused.
            return code.job().name().equals(firstCode.declared().name()) ? code.named(job.name()) : code;
        } catch (IOException e) {
            throw JobCode.cannotLoad("the jar", e);
        }
    }
}
