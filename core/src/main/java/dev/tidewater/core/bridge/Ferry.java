package dev.tidewater.core.bridge;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.ForeignCopies;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.BridgeShare;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Migration;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.core.progress.Salvage;
import dev.tidewater.core.progress.Skip;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.FerryFence;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Origin.Timing;
import dev.tidewater.core.wire.RollbackHeader;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.internal.graph.Bridging;
import dev.tidewater.internal.graph.ChangePlace;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.PartitionKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Copies the partitions that a bridge's lane merges to their home lanes, each record with its time, and tells the
/// lanes that get no record how time goes on.
///
/// What it decides need not be repeatable, since results follow from the home lanes alone. Nor need it be the only one.
/// Each ferry sends a lane all that it is owed from some acknowledged point on, in order. So the first copy of a
/// record always precedes any later time, however several ferries' appends interleave, and repeats are dropped there.
/// That takes ferries with the same rules, which a [FerryFence] sees to.
public final class Ferry implements AutoCloseable {
    /// After an outage, time waits this long for the producers that were held up to try again.
    public static final long RETRY_MS = 5_000;

    private static final long PROBE_MS = 100;
    private static final long ANNOUNCE_MS = 50;

    /// Ends a turn at a record that lacks its [SizeLimit], its time or consent. A later turn begins with it.
    private static final class NotYet extends RuntimeException {
        NotYet() {
            super(null, null, false, false);
        }
    }

    private final Log log;
    private final JobSpec spec;
    private final Signer signer;
    private final BridgeShare share;
    private final Progress start;
    private final FormerRejects formerRejects;
    private final Rewinds rewinds;
    private final SizeLimit limit;
    private final GapWatch gaps;
    /// Null unless it has to make copies again.
    private final @Nullable StaleCopies stale;

    private final boolean isTable;
    private final int sliceItems;
    private final Merge merge = new Merge();
    private final DecompressionBudget decompressed = new DecompressionBudget();
    private final Arrears arrears = new Arrears();
    private final ArrivalLog arrivalLog;
    private final ArrivalOrder arrivalOrder;
    private final BridgeClock clock;
    private final List<TableStamps> tableStamps = new ArrayList<>();
    private final Migration migration;
    private final Appender[] homes;
    /// For each home lane, the latest time that it has been sent.
    private final long[] toldMs;

    private final Slice key = new Slice();
    private final Slice value = new Slice();
    private final ByteWriter origin = new ByteWriter();
    private final Slice originBytes = new Slice();
    private final Header[] headers = {new Header(Origin.HEADER, originBytes)};

    private final boolean isKeyless;
    private boolean copiesEnvelopes;
    private int partitions;
    private boolean isScanning;
    private boolean isLoading;

    /// Whether the lanes have had a time that comes from the topic, and whether a record waits for that.
    private boolean hasTime;

    private boolean awaitsTime;

    /// The home lanes in which copies wait for the next millisecond.
    private final BitSet unreleased = new BitSet();

    private long heldMs = Long.MAX_VALUE;
    private boolean hasFenced;
    private boolean isVouching;
    private boolean hasBegun;
    private @Nullable ForeignCopies foreignCopies;
    private long probedMs = Long.MIN_VALUE / 2;
    private long announcedMs = Long.MIN_VALUE / 2;
    /// When its lag was first asked for. A table's first load lags from then on.
    private long firstLookMs = Long.MAX_VALUE;

    public Ferry(
            Log log,
            Layout layout,
            Signer signer,
            LaneId lane,
            Progress start,
            Rewinds rewinds,
            SizeLimit limit,
            int sliceItems,
            Consumer<Skip> onSkip) {
        this.log = log;
        this.signer = signer;
        this.share = BridgeShare.of(layout, lane);
        this.spec = rewinds.reuse().cut(share.stage().topic(), layout.spec());
        this.isKeyless = PartitionKeys.areGiven(layout.graph(), share.stage().topic());
        this.start = start;
        this.formerRejects = new FormerRejects(layout, share.stage(), rewinds.reuse());
        this.rewinds = rewinds;
        this.limit = limit;
        this.isTable = Bridging.of(layout.graph(), share.stage().topic()).isTable();
        this.gaps = new GapWatch(
                log,
                share.stage(),
                readsDeletions(layout.graph()),
                start,
                spec.startMs(share.stage().topic()),
                onSkip);
        Salvage salvage = start.knownGaps().salvage();
        this.stale = salvage == null || salvage.isPassedBy(start.offsets())
                ? null
                : new StaleCopies(log, signer, share.home(), salvage, rewinds.reuse());
        this.sliceItems = sliceItems;
        this.clock = new BridgeClock(start, rewinds);
        clock.advanceTo(spec.startMs(share.stage().topic()));
        this.hasTime = start.timeMs() > spec.startMs(share.stage().topic());
        this.migration = spec.migrationOrNone();
        this.homes = new Appender[share.home().lanes()];
        Arrays.setAll(homes, home -> log.appender(share.home().partition(home)));
        this.toldMs = new long[homes.length];
        this.arrivalLog = new ArrivalLog(
                log,
                share.home().partition(0),
                signer,
                new LaneId(share.home().index(), 0),
                rewinds.rollbackNumber(),
                start);
        this.arrivalOrder = new ArrivalOrder(
                log, share.stage(), arrivalLog, merge, entry -> appendFrontier(0, 0, entry.toHeader()));
    }

    /// Has it append nothing to the home lanes. It comes before its first turn.
    void divertTo(Appender elsewhere) {
        Arrays.fill(homes, elsewhere);
    }

    /// Says whether the job may read the envelopes of the records that are still to be copied.
    public void copyEnvelopes(boolean areRead) {
        copiesEnvelopes = areRead;
    }

    /// Hears when an older job's first version with the sixth rules begins, or 0.
    public void onSixthRules(long fromMs) {
        clock.changeOrder.onPlacedFrom(fromMs);
    }

    /// Hears of the job's newest version.
    public void onVersion(Graph newest) {
        gaps.mindDeletions(readsDeletions(newest));
    }

    private boolean readsDeletions(Graph version) {
        return Bridging.sourceOf(version.nodes(), share.stage().topic()).tombstone() != null;
    }

    /// Hears which gaps the operator has accepted.
    public void onRecorded(Progress recorded) {
        gaps.onRecorded(recorded.knownGaps());
    }

    /// Keeps the time of records with their own timestamps below this one.
    public void holdBefore(long timeMs) {
        heldMs = timeMs;
    }

    /// Whether its time has come as far as that allows.
    public boolean isHeld() {
        return clock.timeMs() >= heldMs - 1;
    }

    /// Hears what this machine's own clock shows.
    public void onOwnClock(long wallMs) {
        clock.onOwnClock(wallMs);
    }

    /// Says whether it is to send [Control.VouchedFrontier]s.
    public void setVouching(boolean isSo) {
        isVouching = isSo;
    }

    /// Copies a slice of records, and returns how many.
    ///
    /// @throws LogGapException if the topic has been replaced, or has a record on which the job must decide
    public int doWork(Bridging declared, long nowMs, long presentMs) {
        foreignCopies = declared.foreignCopies() == null
                        && spec.othersTopics().contains(share.stage().topic())
                ? ForeignCopies.LEAVE_OUT
                : declared.foreignCopies();
        clock.beginTurn(declared, presentMs);
        if (!hasFenced && FerryFence.isDue(spec, Formats.OLDEST_PEER)) {
            hasFenced = true;
            IntStream.range(0, homes.length).filter(share::feeds).forEach(home -> appendFrontier(home, 0));
        }
        if (!hasBegun) {
            begin();
        }
        if (declared.declaredTime() != null) {
            arrears.end();
        } else if (partitions == 0 && spec.format() < Formats.FIFTH && !arrears.holdsTime()) {
            arrears.begin(start, presentMs);
        }
        openNewPartitions(presentMs);
        if (nowMs - probedMs >= PROBE_MS) {
            probedMs = nowMs;
            if (stale != null) {
                stale.onCopied(merge.positions());
            }
            if (isLoading || !clock.goesByArrival()) {
                merge.probe(clock.earliestPresentMs());
                log.recountPartitions();
            }
        }
        if (clock.timing() != Timing.AFTER_ARRIVAL && heldMs == Long.MAX_VALUE) {
            arrivalLog.standBy(nowMs);
        }
        release(presentMs);
        gaps.beginTurn(presentMs, merge);
        if (gaps.isWaiting()) {
            merge.survey();
            isScanning = false;
            return 0;
        }
        boolean isSalvaging = stale != null && stale.advance(sliceItems, declared.delayMs());
        Merge.Turn turn;
        try {
            turn = isLoading ? load(nowMs, presentMs) : take(nowMs, presentMs);
        } catch (NotYet _) {
            turn = new Merge.Turn(0, 0, 0);
        }
        isScanning = turn.scanned() > 0 || isSalvaging;
        if (nowMs - announcedMs >= ANNOUNCE_MS && !gaps.isWaiting()) {
            arrears.onWatched(merge.watchedMs());
            clock.advanceTo(
                    Math.min(Math.min(turn.boundMs(), arrears.boundMs()), Math.min(heldMs, unknownPartitionsBoundMs()))
                            - 1);
            announce(nowMs);
            hasTime |= turn.boundMs() > 0 || arrivalLog.lastMs() > 0;
        }
        return turn.taken();
    }

    /// The lanes of an offline savepoint begin at the time of the slowest. Before any copy, each goes on to its own.
    private void begin() {
        hasBegun = true;
        for (int home = 0; home < homes.length; home++) {
            long reachedMs = spec.beginning().reachedMs(share.stage().topic(), home, homes.length);
            if (share.feeds(home) && reachedMs > clock.timeMs()) {
                appendFrontier(home, reachedMs);
            }
        }
    }

    /// The rows that are loaded first share a millisecond. Their lanes are taken there beforehand, so each row counts
    /// as its copy comes, and not by its partition's number.
    private Merge.Turn load(long nowMs, long presentMs) {
        clock.advanceTo(tableStamps.getFirst().firstMs());
        announce(nowMs);
        OptionalInt taken = merge.takeLoaded(
                sliceItems, presentMs, each -> tableStamps.get(each.index()).loadedBefore(), this::copy);
        isLoading = taken.isPresent();
        return new Merge.Turn(taken.orElse(0), 0, 0);
    }

    private Merge.Turn take(long nowMs, long presentMs) {
        if (spec.format() == Formats.FIRST && merge.isBefore(migration)) {
            return takeOldBacklog(presentMs);
        }
        if (clock.goesByArrival()) {
            return arrivalOrder.take(sliceItems, nowMs, presentMs, clock::onArrivals, this::copy);
        }
        return awaitsTime && !hasTime
                ? merge.scanAll(sliceItems, clock.latenessMs(), clock.passedMs(), presentMs)
                : merge.takeToSort(sliceItems, clock.latenessMs(), clock.passedMs(), presentMs, this::copy);
    }

    /// What a bridge of the first format has left may be older than its lanes' time, which was that of the copying.
    /// Bins cannot sort such records, so they are copied in the order of their timestamps, while time stands still.
    private Merge.Turn takeOldBacklog(long presentMs) {
        int taken =
                merge.takeInOrder(sliceItems, presentMs, stampMs -> Math.min(stampMs, migration.atMs()), this::copy);
        return new Merge.Turn(taken, 0, 0);
    }

    /// A partition that has been added since they were last counted has no earlier record that is in time.
    private long unknownPartitionsBoundMs() {
        return clock.goesByArrival()
                ? Long.MAX_VALUE
                : PartitionCount.of(log, share.stage().topic(), clock.earliestPresentMs())
                                .atMs()
                        - clock.latenessMs();
    }

    private void openNewPartitions(long presentMs) {
        boolean wasUnwatched = partitions == 0
                && SourceOrder.isDate(start.timeMs()) // Before that, it has only loaded a table.
                && presentMs - Math.max(start.timeMs(), start.heardMs()) > RETRY_MS;
        for (int count = log.partitions(share.stage().topic()); partitions < count; partitions++) {
            Partition partition = share.stage().partition(partitions);
            long first = Math.max(
                    spec.startOffset(partition), migration.cutover(partition).copyFrom());
            clock.appendOrder.addPartition(start.waiting().getOrDefault(partitions, 0L));
            TableStamps stamps = new TableStamps(spec, partition);
            tableStamps.add(stamps);
            long offset = start.offsets().getOrDefault(partitions, first);
            isLoading |= offset < stamps.loadedBefore();
            // Rows that a table has taken in may have been replaced by the history that it has not.
            long historyEnd = isTable && offset > first ? 0 : spec.historyEnd(partition);
            OutsideReader.Guide guide = gaps.guide(partitions, historyEnd, offset > first);
            merge.add(new Inflow(
                    log,
                    partition,
                    offset,
                    sliceItems,
                    wasUnwatched,
                    decompressed,
                    record -> clock.stampOf(partition.index(), record, stamps),
                    stampMs -> arrears.onStamp(stampMs, clock.passedMs(), clock.presentMs()),
                    from -> read(partition, from, guide)));
        }
    }

    private LogReader read(Partition partition, long offset, OutsideReader.Guide guide) {
        OutsideReader originals = new OutsideReader(log, partition, offset, null, guide);
        return stale == null ? originals : new SalvagingReader(originals, partition.index(), stale);
    }

    private void copy(int partition, LogRecord original) {
        LogRecord record = isKeyless ? PartitionKeyed.of(original, partition) : original;
        Partition bridged = share.stage().partition(partition);
        if (Copies.wasCopied(spec, bridged, record)
                || formerRejects.contains(partition, original)
                || !isInput(bridged, original)
                || Copies.wasRejected(spec, bridged, record)) {
            return;
        }
        key.set(record.key().array(), record.key().offset(), record.key().length());
        value.set(
                record.value().array(), record.value().offset(), record.value().length());
        int mostBytes = Copies.isTooLarge(record, Topic.MAX_FORWARD_BYTES)
                ? limit.mostBytes(bridged, record.offset()).orElseThrow(NotYet::new)
                : Topic.MAX_FORWARD_BYTES;
        if (isTable && Copies.isTooLarge(record, mostBytes) && !gaps.passesTooLarge(partition, record.offset())) {
            throw new NotYet();
        }
        int home = Copies.shape(key, value, share.home(), mostBytes);
        long timeMs = clock.date(partition, record, tableStamps.get(partition));
        if (timeMs == 0 && !hasTime && clock.timing() == Timing.OWN_OR_ARRIVAL) {
            awaitsTime = true; // It would count in 1970.
            throw new NotYet();
        }
        boolean mayBeLate = !Copies.isExcused(spec, bridged, record.offset(), timeMs);
        if (share.feeds(home)) {
            if (!clock.sorts()) {
                if (isVouching && toldMs[home] != timeMs) {
                    appendFrontier(home, timeMs); // The copy's own time is bounded by its stamp.
                }
                toldMs[home] = timeMs;
                unreleased.set(home);
            } else if (key.length() > 0 && mayBeLate && !isLoading) {
                clock.countIfLate(timeMs);
            }
            new Origin(
                            new LaneId(share.stage().index(), partition),
                            originOffset(bridged, record.offset()),
                            timeMs,
                            mayBeLate || !clock.sorts() ? clock.timing() : Timing.OWN_OR_ARRIVAL)
                    .write(origin, signer, new LaneId(share.home().index(), home), key, value);
            originBytes.set(origin);
            ChangePlace place = placeOf(bridged, record, timeMs);
            appendCopy(home, RollbackHeader.with(rewinds.rollbackNumber(), headersOf(record, mostBytes, place)));
        }
    }

    /// It is compiled by itself, as the only part of a copy that a [FerryRehearsal] does otherwise.
    private void appendCopy(int home, Header[] all) {
        homes[home].append(key, value, all);
    }

    private @Nullable ChangePlace placeOf(Partition bridged, LogRecord record, long timeMs) {
        TableStamps stamps = tableStamps.get(bridged.index());
        if (record.offset() < stamps.loadedBefore()) {
            return ChangePlace.ofLoaded(bridged.index(), originOffset(bridged, record.offset()), record.timestampMs());
        }
        return clock.isChange(record, stamps)
                ? clock.changeOrder.place(spec, bridged.index(), originOffset(bridged, record.offset()), timeMs)
                : null;
    }

    private Header[] headersOf(LogRecord record, int mostBytes, @Nullable ChangePlace place) {
        if (Copies.isTooLarge(record, mostBytes)) {
            return new Header[] {headers[0], Copies.tooLargeHeader(mostBytes)};
        }
        if (!copiesEnvelopes) {
            return headers;
        }
        Envelope envelope = place == null ? record.envelope() : place.toEnvelope(record.timestampMs());
        return new Header[] {headers[0], new Header(Envelope.HEADER, Slice.of(envelope.toBytes()))};
    }

    /// In the first format, only one lane's ledger knew of a partition's losses.
    private long originOffset(Partition bridged, long offset) {
        boolean hasAllLosses = bridged.index() % share.stage().lanes() == share.lane();
        return rewinds.originOffset(bridged.index(), offset)
                + (hasAllLosses ? 0 : migration.cutover(bridged).originLead());
    }

    /// Leaves out what another job has added to its source, and stops where it would have to guess.
    private boolean isInput(Partition partition, LogRecord record) {
        Leftovers.Kind kind = Leftovers.kindOf(record, partition, partitions);
        return switch (kind) {
            case EVENT -> true;
            case CONTROL, FORWARD -> false;
            case BRIDGES_COPY, EITHER_COPY -> {
                if (foreignCopies == ForeignCopies.COUNT) {
                    yield true;
                }
                if (kind.mayBeForward() && foreignCopies == ForeignCopies.LEAVE_OUT) {
                    yield false;
                }
                throw new LogGapException(Leftovers.advice(kind, partition, record.offset()));
            }
        };
    }

    /// Lets the copies of an earlier millisecond count.
    private void release(long presentMs) {
        if (!unreleased.isEmpty() && presentMs > clock.timeMs() && !arrivalLog.isWithinEntry()) {
            clock.advanceTo(clock.timeMs() + 1);
            for (int home = unreleased.nextSetBit(0); home >= 0; home = unreleased.nextSetBit(home + 1)) {
                toldMs[home] = clock.timeMs();
                appendFrontier(home, clock.timeMs());
            }
            unreleased.clear();
        }
    }

    private void announce(long nowMs) {
        for (int home = 0; home < homes.length; home++) {
            if (share.feeds(home) && toldMs[home] != clock.timeMs()) {
                toldMs[home] = clock.timeMs();
                appendFrontier(home, clock.timeMs());
                announcedMs = nowMs;
            }
        }
    }

    private void appendFrontier(int home, long timeMs, Header... others) {
        Control plain = hasFenced ? new Control.FencingFrontier(timeMs) : new Control.Frontier(timeMs);
        Control frontier = isVouching && timeMs > 0 ? new Control.VouchedFrontier(timeMs) : plain;
        frontier.appendTo(
                homes[home], signer, new LaneId(share.home().index(), home), rewinds.rollbackNumber(), others);
    }

    /// What will be true once all that it has appended is acknowledged.
    public Progress progress() {
        return new Progress(
                merge.positions(),
                clock.timeMs(),
                merge.watchedMs(),
                null,
                0,
                null,
                clock.late(),
                clock.waitingMs(),
                hasFenced,
                gaps.gaps(),
                arrivalLog.place());
    }

    /// How far it is behind, while there is a backlog. The wait for the declared lateness does not count.
    public long lagMs(long presentMs) {
        firstLookMs = Math.min(firstLookMs, presentMs);
        long behindMs =
                presentMs - (SourceOrder.isDate(clock.timeMs()) ? clock.latenessMs() + clock.timeMs() : firstLookMs);
        return merge.isLevel() || clock.timeMs() == 0 || behindMs < 2 * (PROBE_MS + ANNOUNCE_MS) ? 0 : behindMs;
    }

    /// Why its time does not follow the clock, if the operator can change that.
    public Optional<String> notice() {
        if (gaps.isWaiting()) {
            return gaps.notice();
        }
        String topic = share.stage().topic();
        return arrears.holdsTime()
                ? Optional.of(
                        "the records of " + topic + " arrive behind the clock, and would count on arrival after any"
                                + " pause of 5 s; upgrade the job to BridgeTime.ownTimestamps, with a lateness that covers the lag")
                : Optional.empty();
    }

    /// How long until it should be called again, even if nothing arrives.
    public long idleMs(long nowMs) {
        if (isScanning) {
            return 0;
        }
        if (!unreleased.isEmpty() && !arrivalLog.isWithinEntry()) {
            return 1;
        }
        if (clock.timing() == Timing.AFTER_ARRIVAL) {
            return clock.presentMs() <= arrivalLog.lastMs() ? 1 : ArrivalOrder.IDLE_MS;
        }
        long untilAnnouncementMs = announcedMs + ANNOUNCE_MS - nowMs;
        return Math.min(probedMs + PROBE_MS - nowMs, untilAnnouncementMs > 0 ? untilAnnouncementMs : Long.MAX_VALUE);
    }

    @Override
    public void close() {
        merge.close();
        arrivalLog.close();
    }
}
