package dev.tidewater.node.exchange;

import dev.tidewater.core.ledger.LedgerReader;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.Link;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// Stands between a writer and its log and link. It takes the exchange lanes and frontier reports, and passes on the rest.
///
/// The leader still gets a report every 50 ms, so that it can tick idle source lanes.
public final class DirectExchange implements Log, Link, AutoCloseable {
    private static final long FRONTIER_INTERVAL_MS = Long.getLong("exchange.interval", 1);
    private static final long TEND_NS = 50_000_000;

    private final Log log;
    private final Link link;
    private final Layout layout;
    private final Sockets sockets;
    private final Map<Partition, LaneId> lanes = new HashMap<>();
    private final Map<LaneId, Backup> backups = new HashMap<>();
    private final List<Wire> receivers = new ArrayList<>();
    /// The reports since the leader's last, by exchange, lane and bins.
    private final Map<List<Object>, WorkerMessage.Frontier> unreported = new LinkedHashMap<>();

    private List<WorkerMessage.Want> wants = List.of();
    private long tendedNs = System.nanoTime();

    public DirectExchange(Log log, Link link, Layout layout, Path directory, Runnable wakeup) {
        this.log = log;
        this.link = link;
        this.layout = layout;
        for (LaneId lane : layout.lanes()) {
            Stage stage = layout.stage(lane.stage());
            if (stage.kind() == Stage.Kind.EXCHANGE) {
                Partition partition = stage.partition(lane.index());
                lanes.put(partition, lane);
                backups.put(lane, new Backup(log.appender(partition), new LedgerReader(log, layout, lane)));
            }
        }
        try {
            sockets = new Sockets(directory, wakeup);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Thread.ofPlatform().name("exchange").daemon().start(sockets);
    }

    /// Serves new readers and writes to the sockets. The writer's thread calls it after each duty cycle.
    public void flush() {
        for (Sockets.Request request; (request = sockets.requests.poll()) != null; ) {
            Backup.Subscriber from = request.from();
            if (!receivers.contains(from.wire())) {
                receivers.add(from.wire());
            }
            if (request.lane() == null) {
                backups.values().forEach(backup -> backup.cancel(from));
            } else {
                backups.get(request.lane()).subscribe(from, request.fromMs());
            }
        }
        for (Wire wire : receivers) {
            if (wire.hasUnwritten()) {
                wire.flush();
            }
        }
        if (System.nanoTime() - tendedNs >= TEND_NS) {
            tendedNs = System.nanoTime();
            tend();
        }
    }

    private void tend() {
        backups.values().forEach(Backup::tend);
        receivers.removeIf(wire -> !wire.channel.isOpen());
        if (!unreported.isEmpty() || !wants.isEmpty()) {
            link.sendToLeader(new WorkerMessage.Frontiers(List.copyOf(unreported.values()), wants));
            unreported.clear();
            wants = List.of();
        }
    }

    @Override
    public void sendToLeader(WorkerMessage message) {
        if (!(message instanceof WorkerMessage.Frontiers report)) {
            link.sendToLeader(message);
            return;
        }
        for (WorkerMessage.Frontier frontier : report.frontiers()) {
            for (int lane = 0; lane < layout.stage(frontier.exchange()).lanes(); lane++) {
                backups.get(new LaneId(frontier.exchange(), lane)).announce(frontier);
            }
            unreported.put(List.of(frontier.exchange(), frontier.lane(), frontier.bins()), frontier);
        }
        wants = report.wants().isEmpty() ? wants : report.wants();
    }

    @Override
    public void sendToAll(WorkerMessage message) {
        link.sendToAll(message);
    }

    @Override
    public @Nullable CoordinatorMessage poll() {
        CoordinatorMessage message = link.poll();
        return message instanceof CoordinatorMessage.Directions given
                ? new CoordinatorMessage.Directions(
                        given.term(), given.lanes(), given.evicted(), given.copyBytesPerSecond(), FRONTIER_INTERVAL_MS)
                : message;
    }

    @Override
    public LogReader read(Partition partition, long offset, Isolation isolation) {
        LaneId lane = lanes.get(partition);
        if (lane == null) {
            return log.read(partition, offset, isolation);
        }
        Merge merge = new Merge(layout, lane, offset);
        sockets.open(merge);
        return merge;
    }

    @Override
    public Appender appender(Partition partition) {
        LaneId lane = lanes.get(partition);
        return lane == null ? log.appender(partition) : backups.get(lane);
    }

    @Override
    public long producerId() {
        return log.producerId();
    }

    @Override
    public void confirmConnectionsWith(BooleanSupplier stillOwner) {
        log.confirmConnectionsWith(stillOwner);
    }

    @Override
    public CompletableFuture<Long> endOffset(Partition partition) {
        return log.endOffset(partition);
    }

    @Override
    public CompletableFuture<Long> fence(Partition partition, long producerId) {
        return log.fence(partition, producerId);
    }

    @Override
    public @Nullable String failure() {
        return log.failure();
    }

    @Override
    public long stalledMs() {
        return log.stalledMs();
    }

    @Override
    public void close() {
        sockets.close();
    }
}
