package dev.tidewater.node.job;

import dev.tidewater.core.coordinator.view.StatusView.UpgradesView;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.internal.graph.ExpiringStates;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.GraphChange;
import dev.tidewater.internal.graph.GraphShape;
import dev.tidewater.internal.graph.JobCodecs;
import dev.tidewater.internal.graph.Revivals;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.graph.StateHistory;
import dev.tidewater.internal.graph.StoredJson;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.VersionStore.Predecessor;
import dev.tidewater.node.job.VersionStore.Recipe;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/// Decides whether a version can take over the state that a job's versions so far have left.
final class UpgradeCheck {
    private final VersionStore store;
    private final UpgradesView view;
    /// With the first.
    private final List<JobVersion> versions;

    UpgradeCheck(VersionStore store, UpgradesView view) {
        this.store = store;
        this.view = view;
        this.versions = Stream.concat(Stream.of(JobVersion.newestOf(List.of())), view.versions().stream())
                .toList();
    }

    /// Describes the newest version for the recipe of the next.
    Predecessor predecessor(Consent consent) {
        JobVersion newest = versions.getLast();
        return new Predecessor(
                newest.number(), view.lanesPending() > 0 ? 0 : Math.max(newest.fromMs(), view.latestMs()), consent);
    }

    /// Refuses a version that cannot begin at `fromMs` or later.
    GraphChange run(Recipe recipe, Graph next, long fromMs) {
        Predecessor after = recipe.after();
        Consent consent =
                after != null && after.number() == versions.getLast().number() ? after.consent() : Consent.NONE;
        GraphChange change = new GraphChange(store.graph(versions.getLast()), next, Set.copyOf(consent.dropped()));
        change.refusal(this::timed)
                .or(() -> refusalForEarlierNodes(change))
                .or(() -> GraphChange.refusalForState(history().obstaclesTo(next, change.dropped())))
                .or(() ->
                        GraphChange.refusalForState(store.obstaclesInStoredJson(old -> StoredJson.obstaclesToRestoring(
                                old, next, change.next().numbering().droppedSince(old.numbering())))))
                .ifPresent(reason -> {
                    throw new UserError(reason);
                });
        BridgeChoices.demandKept(change.old(), next);
        demandConsent(recipe.fingerprint(), next, fromMs, consent);
        return change;
    }

    /// A node of an earlier release would reject each timer of an expiring state that is gone.
    private static Optional<String> refusalForEarlierNodes(GraphChange change) {
        return change.old().operators().stream()
                .filter(operator ->
                        change.declared().rules() < Rules.SIXTH && operator.function() instanceof ExpiringStates)
                .flatMap(operator -> change.dropped().stream().filter(name -> name.startsWith(operator.name() + "/")))
                .findFirst()
                .map("Nodes before 0.6.0 cannot drop %s alone. Try again once all nodes run this release."::formatted);
    }

    /// The versions from before a migration need not load any more, and are judged by their JSON.
    StateHistory history() {
        return new StateHistory(
                store.graph(versions.getLast()),
                () -> versions.stream()
                        .filter(store::storesFields)
                        .map(store::graph)
                        .toList(),
                store::beganMixed);
    }

    /// Refuses code that cannot start from a savepoint which was taken under the newest version at `timeMs`.
    void runForRestore(String fingerprint, Graph next, long timeMs, Consent consent, Set<String> dropped) {
        List<String> obstacles = GraphShape.of(store.graph(versions.getLast()))
                .obstaclesToRestoring(GraphShape.of(next), this::timed, dropped);
        if (obstacles.isEmpty()) {
            obstacles = history().obstaclesTo(next, dropped);
        }
        if (obstacles.isEmpty()) {
            obstacles = store.obstaclesInStoredJson(old -> StoredJson.obstaclesToRestoring(old, next, dropped));
        }
        if (!obstacles.isEmpty()) {
            throw new UserError("This code cannot take over the savepoint's state, so nothing has changed:\n- "
                    + String.join("\n- ", obstacles)
                    + "\nChange it, or give up that state with --drop-state OPERATOR or --drop-state OPERATOR/STATE.");
        }
        demandConsent(fingerprint, next, timeMs, consent);
    }

    private void demandConsent(String fingerprint, Graph next, long fromMs, Consent consent) {
        List<String> doubts = Stream.concat(codecDoubts(fingerprint, next, consent), revivals(next, fromMs, consent))
                .toList();
        if (!doubts.isEmpty()) {
            throw new UserError("This version needs your word on what cannot be checked, so nothing has changed:\n- "
                    + String.join("\n- ", doubts));
        }
    }

    /// See [GraphShape#timedBy].
    Set<String> timed() {
        return GraphShape.timedBy(
                store.formerlyTimed(), versions.stream().map(store::graph).toList());
    }

    /// No parameter reaches the codecs of a job that is built in.
    private Stream<String> codecDoubts(String fingerprint, Graph next, Consent consent) {
        Set<String> names = JobCodecs.between(store.graph(versions.getLast()), next);
        return fingerprint.equals(JobCode.BUILT_IN) || consent.sameMeaning().containsAll(names)
                ? Stream.empty()
                : Stream.of("the job has codecs of its own. If they read what is stored as before, give --same-meaning "
                        + String.join(",", names));
    }

    private Stream<String> revivals(Graph next, long fromMs, Consent consent) {
        List<String> found = new ArrayList<>();
        for (int last = versions.size() - 1; last >= 0; last--) {
            int count = last;
            Revivals.safeFromMs(() -> endsOfFirst(count, fromMs), store.graph(versions.get(last)), next)
                    .forEach((state, safeMs) -> {
                        if (fromMs < safeMs && !consent.revived().contains(state)) {
                            found.add(
                                    ("a longer time to live can bring back values of '%1$s' that expired since it was shortened."
                                                    + " Upgrade with --at %2$s or later, or have them back with --revive %1$s")
                                            .formatted(state, Instant.ofEpochSecond(Math.ceilDiv(safeMs, 1000))));
                        }
                    });
            // The new version overrides one that has yet to begin, and then takes over from the one before.
            if (versions.get(last).fromMs() < fromMs) {
                break;
            }
        }
        return found.stream().distinct();
    }

    /// A lane that hears of an upgrade late runs the old version for longer. So a version counts as running until all
    /// lanes were seen to have a later one, or else until `fromMs`.
    private List<Revivals.Ended> endsOfFirst(int count, long fromMs) {
        List<Predecessor> seen = new ArrayList<>(List.of(predecessor(Consent.NONE)));
        versions.stream()
                .flatMap(each -> Stream.ofNullable(store.recipe(each.id()).after()))
                .forEach(seen::add);
        Stream<Revivals.Ended> own = versions.subList(0, count).stream()
                .map(version -> Revivals.Ended.of(
                        store.graph(version),
                        seen.stream()
                                .filter(later -> later.number() > version.number() && later.begunByMs() != 0)
                                .mapToLong(Predecessor::begunByMs)
                                .min()
                                .orElse(fromMs)));
        return Stream.concat(store.formerLives().stream(), own).toList();
    }

    /// The versions whose times to live may still keep values stored in a savepoint of this time.
    List<Revivals.Ended> livesAt(long timeMs) {
        return endsOfFirst(versions.size(), timeMs).stream()
                .filter(ended -> ended.mayHaveValuesAt(timeMs))
                .toList();
    }
}
