package dev.tidewater.node.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.core.coordinator.view.StatusView.UpgradesView;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.Layout;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.GraphShape;
import dev.tidewater.internal.graph.Revivals;
import dev.tidewater.internal.graph.TableJoin;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.schema.SavedSchemas;
import dev.tidewater.state.savepoint.Savepoint;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// A job's code, loaded from its savepoint with no cluster.
public final class SavedCode {
    private final JobRecord job;
    private final @Nullable String firstJar;
    private final VersionStore versions;

    /// Whether the savepoint holds records between stages.
    private final boolean holdsRecords;

    /// Those that had begun at the savepoint's time.
    private final List<JobVersion> upgrades;

    private final PendingUpgrades pending;

    /// The `url` is the savepoint's.
    public SavedCode(Savepoint savepoint, JobRecord job, String url) throws IOException {
        this.job = job;
        this.holdsRecords = savepoint.job().wasOffline();
        this.firstJar = savepoint.manifest().jar();
        Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
        JobJar jar =
                firstJar == null ? null : JobJar.copyOf(new ByteArrayInputStream(savepoint.code(firstJar)), scratch);
        Hosting hosting = Hosting.of(job);
        hosting.install();
        JobCode first = new JobCode.Origin(job.name(), job.fingerprint(), jar)
                .load(hosting, job.spec().format());
        this.upgrades = savepoint.job().upgrades().stream()
                .filter(each -> each.number() <= savepoint.job().version())
                .toList();
        this.versions = new VersionStore(job, first, first.graph(job.params()), url, scratch)
                .withSchemas(SavedSchemas.in(savepoint).server());
        this.pending = new PendingUpgrades(savepoint, job.spec(), versions);
    }

    /// Empty if no job wrote the savepoint.
    public static Optional<JobRecord> recordOf(Savepoint savepoint) {
        return Optional.ofNullable(savepoint.manifest().record())
                .filter(JsonNode::isObject)
                .map(record -> JobRecord.decode(Json.write(record)));
    }

    List<JobVersion> upgrades() {
        return upgrades;
    }

    Hosting hosting() {
        return versions.hostingOf(dueRecipe());
    }

    /// The setting `job-name`, if the job needs it.
    Optional<String> givenName() {
        return Optional.of(job.name()).filter(_ -> versions.isRenamed());
    }

    JobRecord job() {
        return job;
    }

    /// That of the version which was in force at the savepoint's time, as are the following.
    public Layout layout() {
        JobVersion version = JobVersion.newestOf(upgrades);
        return new Layout(versions.graph(version), job.spec(), version.rulesIn(job.spec()));
    }

    VersionStore.Recipe recipe() {
        return versions.newest(upgrades);
    }

    /// That of the version which a restored job goes on with, unless it is given other code.
    VersionStore.Recipe dueRecipe() {
        return versions.recipe(pending.first().id());
    }

    PendingUpgrades pending() {
        return pending;
    }

    /// Its name in the savepoint. A job that comes with Tidewater has none.
    Optional<String> jar() {
        return Optional.ofNullable(dueRecipe().jar()).map(versions::mended).or(() -> Optional.ofNullable(firstJar));
    }

    /// Refuses code that cannot take over the state as of `timeMs`. The very same version always can.
    void check(JobCode next, Map<String, String> params, long timeMs, Consent consent, Set<String> dropped) {
        List<String> droppable = GraphShape.of(layout().graph()).droppable();
        if (!droppable.containsAll(dropped)) {
            throw new UserError("--drop-state takes only these for this savepoint: " + String.join(", ", droppable));
        }
        if (holdsRecords && !stagesOf(next.graph(params)).containsAll(stagesOf(layout().graph()))) {
            throw new UserError(
                    "An offline savepoint holds records that wait in the job's stages. Keep those stages and the types of their values, and change them later.");
        }
        if (!next.fingerprint().equals(recipe().fingerprint())
                || !params.equals(recipe().params())
                || !next.job().name().equals(job.name())) {
            checkAt(timeMs).runForRestore(next.fingerprint(), next.graph(params), timeMs, consent, dropped);
        }
    }

    List<Revivals.Ended> livesAt(long timeMs) {
        return checkAt(timeMs).livesAt(timeMs);
    }

    /// The operators whose own timers a restore takes over.
    List<String> timedAt(long timeMs, Set<String> dropped) {
        Set<String> timed = checkAt(timeMs).timed();
        GraphShape.dropTimers(timed, dropped);
        return List.copyOf(timed);
    }

    /// See [dev.tidewater.core.model.Restoration#mixed].
    List<String> mixedAt(long timeMs, Set<String> dropped) {
        return checkAt(timeMs).history().mixed(dropped);
    }

    /// What a restore leaves out, if the operator names these.
    Set<String> droppedFor(Graph next, Set<String> named) {
        Set<String> dropped = new TreeSet<>(named);
        dropped.addAll(GraphShape.shelvesLost(layout().graph(), next));
        return dropped;
    }

    private UpgradeCheck checkAt(long timeMs) {
        return new UpgradeCheck(versions, new UpgradesView(upgrades, 0, timeMs));
    }

    /// The keyed tables that `next` has to read from their start, since a join lacks their rows. That is refused if
    /// another join has kept them, which would see old changes again.
    List<String> tablesToReload(Graph next, Set<String> dropped) {
        Graph old = layout().graph();
        List<String> lacking = TableJoin.lackingFields(old, next, dropped);
        if (!lacking.isEmpty()) {
            throw new UserError("This code cannot take over the savepoint's rows, so nothing has changed:\n- "
                    + String.join("\n- ", lacking));
        }
        List<TableJoin> joins = TableJoin.in(next);
        List<TableJoin> kept =
                joins.stream().filter(join -> join.hasRowsFrom(old, dropped)).toList();
        List<String> topics = joins.stream()
                .filter(join -> !kept.contains(join))
                .map(TableJoin::topic)
                .distinct()
                .toList();
        List<String> others = kept.stream()
                .filter(join -> topics.contains(join.topic()))
                .map(TableJoin::name)
                .toList();
        if (!others.isEmpty()) {
            throw new UserError(
                    "A join lacks the rows of %s, and a table is loaded for all of its joins at once. To load it again, add --drop-state %s."
                            .formatted(String.join(" and ", topics), String.join(",", others)));
        }
        return topics;
    }

    private static List<String> stagesOf(Graph graph) {
        return GraphShape.of(graph).stages().stream()
                .map(stage -> stage.start() + " " + stage.valueType())
                .toList();
    }
}
