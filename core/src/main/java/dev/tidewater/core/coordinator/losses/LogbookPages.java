package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Pages;
import dev.tidewater.core.model.LaneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Writes the logbook's pages. Whatever a ledger may lose, the store then has both checkpoints to go on from and the
/// list of them.
///
/// A leader may have been deposed without knowing it, so each page is a new file. It deletes only pages that it has
/// read or written, whose landmarks it has therefore checked or kept.
final class LogbookPages {
    private record Writing(Logbook.Page page, CompletableFuture<?> written, Runnable then) {}

    private final CoordinatorContext context;
    private final Logbook logbook;
    private final Map<String, Writing> writing = new LinkedHashMap<>();
    private final List<CompletableFuture<?>> deleting = new ArrayList<>();
    private final long term;

    LogbookPages(CoordinatorContext context, Logbook logbook) {
        this.context = context;
        this.logbook = logbook;
        this.term = context.ledger().state().leader().term();
    }

    void write(Lane lane, List<Sighting> held) {
        LaneId id = lane.id();
        Footing footing = lane.ledger().footing();
        boolean isTaken = write(
                new Logbook.LanePage(
                        id,
                        logbook.acceptances(),
                        withLedger(held, context.layout().ledger(id), lane.landmark()),
                        lane.landmark(),
                        footing,
                        lane.holders().stream().map(Member::id).toList(),
                        null),
                false,
                () -> context.logbookCheckpoints().onDurable(id, footing));
        if (isTaken) {
            context.logbookCheckpoints().onWriting(id, footing);
        }
    }

    /// @param isRoundNew whether to write versions though they have not changed, since the store may have been put back
    void writeCluster(List<Sighting> held, boolean isRoundNew) {
        ClusterLedger ledger = context.ledger();
        var _ = write(
                new Logbook.ClusterPage(
                        logbook.acceptances(),
                        withLedger(held, context.layout().clusterLedger(), ledger.landmark()),
                        ledger.state().upgrades()),
                isRoundNew && !ledger.state().upgrades().isEmpty(),
                () -> {});
    }

    private static List<Sighting> withLedger(List<Sighting> held, Partition ledger, @Nullable Landmark read) {
        return Stream.concat(held.stream(), Stream.ofNullable(read).map(landmark -> new Sighting(ledger, landmark)))
                .distinct()
                .toList();
    }

    /// Returns false, and skips the page, while the one before is on its way.
    private boolean write(Logbook.Page content, boolean evenIfSame, Runnable then) {
        if (writing.containsKey(content.subject())) {
            return false;
        }
        Logbook.Page newest = logbook.pages().newest(content.subject());
        if (!evenIfSame && newest != null && newest.as(null).equals(content)) {
            writing.put(content.subject(), new Writing(newest, CompletableFuture.allOf(), then));
        } else {
            Logbook.Page page = content.as(nextEdition(content.subject()));
            writing.put(content.subject(), new Writing(page, context.logbook().write(page), () -> {
                deleteBefore(page);
                then.run();
            }));
        }
        return true;
    }

    private Logbook.Edition nextEdition(String subject) {
        return new Logbook.Edition(
                term,
                1
                        + logbook.pages().about(subject).stream()
                                .mapToLong(page -> page.editionOrFirst().sequence())
                                .reduce(0, Math::max));
    }

    /// It spares the last of them, so that a listing which is under way finds at least one.
    private void deleteBefore(Logbook.Page durable) {
        logbook.pages().about(durable.subject()).reversed().stream()
                .filter(old -> !old.equals(durable) && Pages.BY_LEADER.compare(old, durable) <= 0)
                .skip(1)
                .forEach(old -> {
                    logbook.pages().remove(old);
                    deleting.add(context.logbook().delete(old));
                });
    }

    void advance() {
        deleting.removeIf(CompletableFuture::isDone);
        writing.values().removeIf(step -> {
            if (step.written().isDone()) {
                logbook.add(step.page());
                step.then().run();
                return true;
            }
            return false;
        });
    }

    boolean isIdle() {
        return writing.isEmpty();
    }

    void close() {
        writing.values().forEach(each -> each.written().cancel(false));
        deleting.forEach(each -> each.cancel(false));
    }
}
