package dev.tidewater.node.migration;

import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.node.job.StoredLedgers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/// Takes all rights from the nodes of earlier releases, since one that seems to have stopped may only be paused.
///
/// @param log has the job's way of fencing
record OldNodes(KafkaLog log, Layout layout) {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /// It may be repeated. The ferries' fences come last, or a checkpoint could cover copies that had no effect.
    void shutOut() {
        layout.lanes().forEach(this::evictOwners);
        layout.lanes().stream()
                .filter(lane -> layout.hasSourceTime(layout.stage(lane.stage())))
                .forEach(this::fenceFerries);
    }

    /// Old nodes stop at the raised format, so none of them begins a tenure that is assigned later.
    private void evictOwners(LaneId lane) {
        Appender ledger = log.appender(layout.ledger(lane));
        LedgerCodec.append(ledger, new LedgerRecord.FormatRaised(Formats.FIFTH));
        await(ledger, lane);
        List<Long> owners = new StoredLedgers(log, layout)
                .of(lane).groups().stream()
                        .flatMap(group -> group.status().tenures().stream())
                        .map(tenure -> tenure.writer().id())
                        .distinct()
                        .toList();
        for (long owner : owners) {
            LedgerCodec.append(ledger, new LedgerRecord.Evicted(LedgerRecord.NO_TERM, owner, "the job was migrated"));
        }
        await(ledger, lane);
        CompletableFuture<Void> fences = CompletableFuture.allOf(Stream.concat(
                        layout.stage(lane.stage()).sinks(lane.index()).stream(),
                        layout.exchangesFedBy(lane.stage()).stream())
                .flatMap(partition -> owners.stream().map(owner -> log.fence(partition, owner)))
                .toArray(CompletableFuture<?>[]::new));
        log.await("the fences of lane " + lane, TIMEOUT, fences::isDone);
        fences.join();
    }

    private void fenceFerries(LaneId lane) {
        Appender home = log.appender(layout.stage(lane.stage()).partition(lane.index()));
        new Control.FencingFrontier(0).appendTo(home, new Signer(layout.spec()), lane);
        await(home, lane);
    }

    private void await(Appender appender, LaneId lane) {
        log.await("the appends for lane " + lane, TIMEOUT, () -> appender.acknowledged() == appender.appended());
    }
}
