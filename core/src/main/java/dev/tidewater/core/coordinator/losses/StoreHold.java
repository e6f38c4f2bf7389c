package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Pages;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;

/// Tells whether the store is this cluster's. A copy of the job's Kafka is the same job with other logs, and would
/// put its own state in the place of the original's.
///
/// The store's token is the landmark of the cluster's ledger on the logbook's pages. The store is held by the
/// cluster whose ledger has that batch. Each round reads the token again, and then appends a record for the next
/// one, so a copy is shut out as soon as the original has run for a round.
final class StoreHold {
    /// Shorter than it takes to copy brokers and start them.
    private static final long ROUND_MS = 5_000;

    enum Holder {
        UNKNOWN,
        THIS_CLUSTER,
        /// Or this one before its Kafka went back, which looks the same.
        ANOTHER
    }

    private sealed interface Phase {}

    private record Resting(long untilMs) implements Phase {}

    private record Reading(CompletableFuture<List<Logbook.Entry>> pages) implements Phase {}

    private record Checking(int acceptances, List<Sighting> token, List<CompletableFuture<Boolean>> areLost)
            implements Phase {}

    private record Renewing() implements Phase {}

    private final CoordinatorContext context;
    private final Logbook logbook;
    private final ObjIntConsumer<Sighting> onLoss;
    private final Runnable writeToken;
    private Holder holder = Holder.UNKNOWN;
    private Phase phase;

    /// @param onLoss told of a token that the ledger lacks, with the acceptances that its page counts
    StoreHold(CoordinatorContext context, Logbook logbook, ObjIntConsumer<Sighting> onLoss, Runnable writeToken) {
        this.writeToken = writeToken;
        this.context = context;
        this.logbook = logbook;
        this.onLoss = onLoss;
        this.phase = check(logbook.pages());
    }

    Holder holder() {
        return holder;
    }

    /// On an operator's word.
    void take() {
        holder = Holder.THIS_CLUSTER;
        phase = rest();
    }

    void advance() {
        boolean isLedgerSound = logbook.lossIn(context.layout().clusterLedger()) == null;
        phase = switch (phase) {
            case Resting(long untilMs)
            when isLedgerSound && context.clock().nowMs() >= untilMs ->
                new Reading(context.logbook().readPages(Logbook.ClusterPage.NAME));
            case Reading(var pages) when pages.isDone() -> check(new Pages(pages.join()));
            case Checking(var _, var _, var areLost)
            when areLost.stream().anyMatch(CompletableFuture::isCompletedExceptionally) -> rest();
            case Checking(int acceptances, var token, var areLost)
            when areLost.stream().allMatch(CompletableFuture::isDone) -> conclude(acceptances, token, areLost);
            case Renewing _
            when !context.ledger().hasUnread(ClusterRecord.StoreHeld.class) -> {
                writeToken.run();
                yield rest();
            }
            case Resting _, Reading _, Checking _, Renewing _ -> phase;
        };
    }

    private Phase check(Pages stored) {
        Logbook.Page newest = stored.newest(Logbook.ClusterPage.NAME);
        if (newest == null || logbook.isAccepted(context.layout().clusterLedger(), newest.acceptances())) {
            return renew();
        }
        List<Sighting> token = stored.inForce()
                .filter(Logbook.ClusterPage.class::isInstance)
                .flatMap(page -> page.sightings().stream())
                .distinct()
                .toList();
        return new Checking(
                newest.acceptances(),
                token,
                token.stream().map(context.log().landmarks()::isLost).toList());
    }

    private Phase conclude(int acceptances, List<Sighting> token, List<CompletableFuture<Boolean>> areLost) {
        int lost = areLost.stream().map(CompletableFuture::join).toList().indexOf(true);
        if (lost < 0) {
            return renew();
        }
        holder = Holder.ANOTHER;
        onLoss.accept(token.get(lost), acceptances);
        return rest();
    }

    /// The claim to the term does for the first round.
    private Phase renew() {
        ClusterLedger ledger = context.ledger();
        if (holder == Holder.THIS_CLUSTER) {
            ledger.decide(new ClusterRecord.StoreHeld());
        }
        holder = Holder.THIS_CLUSTER;
        return new Renewing();
    }

    private Phase rest() {
        return new Resting(context.clock().nowMs() + ROUND_MS);
    }

    void close() {
        if (phase instanceof Reading(var pages)) {
            pages.cancel(false);
        }
    }

    /// What an operator has to know before accepting any loss.
    Optional<String> warning() {
        return holder == Holder.ANOTHER
                ? Optional.of(
                        "the store was last used with other logs than these, so nothing is written to it. If this cluster"
                                + " is a copy, give it a copy of the store too. If it is the original, stop any copy before"
                                + " `tidewater accept-loss` takes the store back")
                : Optional.empty();
    }
}
