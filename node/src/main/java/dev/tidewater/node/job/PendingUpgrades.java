package dev.tidewater.node.job;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.coordinator.view.StatusView.UpgradesView;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.VersionStore.Recipe;
import dev.tidewater.state.savepoint.Savepoint;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// What becomes of the upgrades that had yet to begin at a savepoint's time. The successor of a stopped job takes
/// them over with their times, since that job may have gone back to before them. See `journal/bugs/squall-5.md`.
final class PendingUpgrades {
    /// A job whose source has grown stops no longer than this before an upgrade that it had begun.
    private static final long UNDONE_MS = 10_000;

    private final Savepoint savepoint;
    private final SavedJob saved;
    private final JobSpec spec;
    private final VersionStore versions;
    private @Nullable JobVersion first;

    /// The spec and the versions are those of the savepoint's job.
    PendingUpgrades(Savepoint savepoint, JobSpec spec, VersionStore versions) {
        this.savepoint = savepoint;
        this.saved = savepoint.job();
        this.spec = spec;
        this.versions = versions;
    }

    /// The version that a restored job starts with, unless it is given other code. Only a first version can take over
    /// topics, so one that adds some is the first even if it is due a moment later.
    JobVersion first() {
        if (first == null) {
            JobVersion found = JobVersion.newestOf(List.of());
            for (JobVersion version : unreplaced()) {
                long dueInMs = version.fromMs() - saved.timeMs();
                if (version.number() > saved.version() && isRewritten()) {
                    break;
                }
                if (version.number() <= saved.version()
                        || dueInMs <= 0
                        || (saved.stopped() && dueInMs <= UNDONE_MS && addsTopics(version, found))) {
                    found = version;
                }
            }
            first = found;
        }
        return first;
    }

    /// An upgrade never begins if a later one is due no later than it.
    private List<JobVersion> unreplaced() {
        return saved.upgrades().stream()
                .filter(version -> version.number() <= saved.version()
                        || saved.upgrades().stream()
                                .noneMatch(later ->
                                        later.number() > version.number() && later.fromMs() <= version.fromMs()))
                .toList();
    }

    /// Whether [TableSavepoint#rewrite] has put in other code or parameters, which a pending upgrade would take back.
    /// Its versions begin just before the savepoint's time, and were made to follow no other.
    private boolean isRewritten() {
        Recipe before = versions.recipe(JobVersion.FIRST_ID);
        for (JobVersion version : saved.upgrades()) {
            Recipe recipe = versions.recipe(version.id());
            if (version.fromMs() == saved.timeMs() - 1
                    && recipe.after() == null
                    && !(recipe.fingerprint().equals(before.fingerprint())
                            && recipe.params().equals(before.params()))) {
                return true;
            }
            before = recipe;
        }
        return false;
    }

    private boolean addsTopics(JobVersion version, JobVersion before) {
        return !version.id().equals(before.id()) && !declared(before).wiring().covers(declared(version));
    }

    private Graph declared(JobVersion version) {
        Recipe recipe = versions.recipe(version.id());
        return versions.codeOf(recipe, version.rulesIn(spec)).graph(recipe.params());
    }

    /// Writes the later versions to a restored job's store, and adds them to `taken`.
    void handTo(JobRecord job, VersionStore store, RestoredVersions taken, Consumer<String> progress)
            throws IOException {
        JobVersion last = first();
        Recipe due = versions.recipe(last.id());
        boolean isSame = job.name().equals(saved.name())
                && job.fingerprint().equals(due.fingerprint())
                && job.params().equals(due.params());
        if (isSame && last.number() > saved.version() && last.fromMs() > saved.timeMs()) {
            progress.accept("The upgrade of %s adds topics, so it holds from the savepoint's time, %d ms earlier."
                    .formatted(Instant.ofEpochMilli(last.fromMs()), last.fromMs() - saved.timeMs()));
        }

        for (JobVersion version : unreplaced()) {
            // A version that only brings newer rules or an erasure has the id of the one before.
            if (version.number() <= last.number() || version.id().equals(last.id())) {
                continue;
            }
            String id = saved.stopped() && isSame && !isRewritten()
                    ? storeAgain(version, last, taken.before(version.fromMs()), store)
                    : null;
            if (id == null) {
                progress.accept(
                        "An upgrade had yet to begin at the savepoint's time. Give it again if you still want it.");
                break;
            }
            JobVersion added = taken.addUpgrade(id, version.fromMs());
            progress.accept("An upgrade had yet to begin at the savepoint's time. It takes over at %s, as version %d."
                    .formatted(Instant.ofEpochMilli(version.fromMs()), added.number()));
            last = version;
        }
    }

    /// Returns the version's id in the restored job, or null if it adds topics or does not fit that job's state.
    private @Nullable String storeAgain(
            JobVersion version, JobVersion before, List<JobVersion> taken, VersionStore store) throws IOException {
        Recipe recipe = versions.recipe(version.id());
        String jar = recipe.jar();
        boolean keepsCode =
                jar == null || Objects.equals(jar, versions.recipe(before.id()).jar());
        try {
            VersionStore.Draft draft = store.draft(
                    new UpgradesView(List.copyOf(taken), 0, 0),
                    keepsCode ? null : savepoint.code(versions.mended(requireNonNull(jar))),
                    recipe.params(),
                    recipe.after() == null ? Consent.NONE : recipe.after().consent(),
                    version.fromMs());
            return draft.change().next().wiring().revision() > 0 ? null : draft.store();
        } catch (UserError _) {
            return null; // The operator learns the reason by giving the upgrade again.
        }
    }
}
