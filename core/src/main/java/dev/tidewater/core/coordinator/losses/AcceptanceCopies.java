package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.logbook.Logbook;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/// Keeps each acceptance both in the store and in the cluster's ledger, since either can be put back to before it.
/// A loss that was accepted a second time would have its partition's new records applied twice.
final class AcceptanceCopies {
    private final CoordinatorContext context;
    private final ClusterLedger ledger;
    private final Logbook logbook;
    private final List<? extends CompletableFuture<?>> rewritten;

    /// @param stored all that the store has
    AcceptanceCopies(CoordinatorContext context, List<Logbook.Entry> stored) {
        this.context = context;
        this.ledger = context.ledger();
        List<Logbook.Accepted> forgotten =
                lackedBy(new Logbook(stored).accepted(), ledger.state().acceptances());
        this.logbook =
                new Logbook(Stream.concat(stored.stream(), forgotten.stream()).toList());
        this.rewritten = forgotten.stream().map(context.logbook()::write).toList();
    }

    /// With the acceptances of both.
    Logbook logbook() {
        return logbook;
    }

    /// Has the ledger take those that it lacks, if it can.
    void advance() {
        if (logbook.acceptances() > 0 && logbook.lossIn(context.layout().clusterLedger()) == null && isSettled()) {
            lackedBy(ledger.state().acceptances(), logbook.accepted()).forEach(this::record);
        }
    }

    /// Gives the ledger one.
    void record(Logbook.Accepted accepted) {
        ledger.decide(new ClusterRecord.LossesAccepted(accepted));
    }

    /// Whether the ledger shows all that it has been given.
    boolean isSettled() {
        return !ledger.hasUnread(ClusterRecord.LossesAccepted.class);
    }

    private static List<Logbook.Accepted> lackedBy(List<Logbook.Accepted> known, List<Logbook.Accepted> others) {
        return others.stream()
                .filter(other -> known.stream().noneMatch(own -> own.number() == other.number()))
                .toList();
    }

    void close() {
        rewritten.forEach(write -> write.cancel(false));
    }
}
