package dev.tidewater.core.table;

import dev.tidewater.core.bridge.OutsideReader;
import dev.tidewater.core.bridge.PartitionCount;
import dev.tidewater.core.bridge.TombstoneLife;
import dev.tidewater.core.log.Cleanup;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.progress.Gap;
import dev.tidewater.internal.table.DeclaredTable;
import dev.tidewater.internal.table.Row;
import dev.tidewater.internal.table.Rows;
import dev.tidewater.internal.table.TableDraft;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Reads one table's topic, and gathers the changes that are due into a draft. It takes each partition in order, and
/// among partitions the least timestamp first.
///
/// No time is complete for a table that is known to lack a change. It is made whole from its topic if that keeps every
/// key, and otherwise waits for the operator's consent.
final class TableFeed implements OutsideReader.Guide, AutoCloseable {
    /// A feed that has read on, and is no further behind its topic, is level with it.
    private static final long LEVEL_MS = 10_000;

    /// Why the draft is not whole.
    ///
    /// @param mayMendItself whether the topic's settings may yet allow a load without consent
    private record Lack(String text, boolean mayMendItself) {}

    private final Log log;
    private final DeclaredTable<?, ?> table;
    private final boolean isAllFromTopic;
    private final TombstoneLife tombstones;
    private final List<PartitionFeed> partitions = new ArrayList<>();
    private final List<Overtakers> overtakers = new ArrayList<>();

    /// Where the partitions are to be opened.
    private List<TableProgress.Place> places = List.of();

    private PartitionCount counted = new PartitionCount(0, 0);
    private @Nullable String topicId;
    private TableDraft draft;
    private TableProgress.@Nullable Remark remark;
    private @Nullable Lack lack;
    private @Nullable TableLoad load;
    private @Nullable TableSweep sweep;
    private boolean isSweepDue;

    /// Where the partitions ended for the last sweep, while some have yet to be read that far.
    private List<TableProgress.Place> swept = List.of();

    private long firstDueMs = Long.MAX_VALUE;
    private long presentMs;
    private long setBackMs;

    /// It has read all that the topic held at this time.
    private long levelMs;

    /// Whether it takes all that the topic holds, whatever the timestamps.
    private boolean isLoading;

    /// Whether the operator has asked for this load, which then leaves out the records that no table can take.
    private boolean hasConsent;

    /// Whether the draft began with other rows than the table's last ones.
    private boolean isAnew;

    /// Whether the table has had no version yet.
    private boolean isFirst;

    /// The load that its first version begins with. While it is loading, this is the one that it has to repeat.
    private @Nullable FirstLoad firstLoad;

    /// @param isAllFromTopic false if the table may have rows that this topic never held
    TableFeed(Log log, DeclaredTable<?, ?> table, TableState state, boolean isAllFromTopic) {
        this.log = log;
        this.table = table;
        this.isAllFromTopic = isAllFromTopic;
        this.draft = draftOn(state.rows().getOrDefault(table.topic(), Rows.NONE));
        TableProgress progress = state.progress().get(table.topic());
        this.isLoading = progress == null;
        this.isFirst = progress == null;
        this.tombstones = new TombstoneLife(log, table.topic(), progress == null ? 0 : progress.tombstoneMs());
        if (progress != null) {
            remark = progress.remark();
            places = progress.places();
            topicId = progress.topicId();
        }
    }

    private TableDraft draftOn(Rows rows) {
        return new TableDraft(rows, TableRecords.MOST_DRAFT_BYTES, table.hasJsonKeys());
    }

    String topic() {
        return table.topic();
    }

    /// Has a table that has no version repeat the load of a table log that was lost. Later changes keep their times.
    void beginWith(FirstLoad earlier) {
        if (isFirst) {
            firstLoad = earlier;
            places = earlier.ends();
            topicId = earlier.topicId();
            hasConsent = true; // The rows show whether it has left out the same records.
        }
    }

    /// Has a table that has no version wait for consent, since nothing says where its first load had ended.
    void onFirstLoadUnknown() {
        if (isFirst) {
            lack = new Lack(
                    "the table log was lost, and with it the rows that the job began with, so earlier input would get the newest rows",
                    false);
        }
    }

    /// Empty once the table has a version.
    Optional<FirstLoad> firstLoad() {
        return Optional.ofNullable(firstLoad);
    }

    /// Hears when the job's time was last set back.
    void onSetBack(long timeMs) {
        setBackMs = timeMs;
    }

    void probe(long nowMs) {
        log.recountPartitions();
        partitions.forEach(partition -> partition.probe(nowMs));
        scan().ifPresent(scan -> scan.probe(nowMs));
    }

    private Optional<TopicScan> scan() {
        return load != null
                ? Optional.of(load.scan())
                : Optional.ofNullable(sweep).map(running -> running.scan);
    }

    /// Takes some of the changes that are due by a time, and returns whether it got anywhere.
    ///
    /// @param spreadMs by how much a clock that may be right is ahead of `nowMs`
    boolean advance(long dueMs, long nowMs, long spreadMs) {
        presentMs = nowMs;
        levelMs = Math.max(levelMs, dueMs - table.effectiveMs(2 * PartitionFeed.LATENESS_MS));
        counted = PartitionCount.of(log, topic(), presentMs);
        if (counted.count() == 0) {
            return false;
        }
        // Progress with no id is from before ids were recorded, but no topic ever loses a partition.
        if (topicId == null ? counted.count() < places.size() : !topicId.equals(log.topicId(topic()))) {
            lack = new Lack("its topic was made again", true);
        }
        topicId = log.topicId(topic());
        firstDueMs = Math.min(firstDueMs, dueMs);
        tombstones.review(dueMs > firstDueMs && presentMs - levelMs < LEVEL_MS, nowMs);
        if (lack != null) {
            return mend(lack);
        }
        if (isLoading) {
            return load();
        }
        return isSweepDue ? sweep() : follow(dueMs, spreadMs);
    }

    private boolean mend(Lack found) {
        close();
        Cleanup cleanup = found.mayMendItself() ? log.cleanup(topic()) : null;
        if (cleanup == null) {
            return false;
        }
        if (holdsEveryRow(cleanup)) {
            loadAnew(found, false);
        } else {
            lack = new Lack(found.text(), false);
        }
        return true;
    }

    private boolean holdsEveryRow(Cleanup cleanup) {
        return isAllFromTopic && cleanup.keepsEveryKey();
    }

    /// Has a table that lacks changes become what its topic holds now.
    void onConsent() {
        if (lack != null) {
            loadAnew(lack, true);
        }
    }

    private void loadAnew(Lack found, boolean isAsked) {
        close();
        remark("it was loaded anew, since " + found.text());
        lack = null;
        firstLoad = null;
        isLoading = true;
        hasConsent = isAsked;
    }

    private boolean load() {
        if (load == null) {
            List<Long> ends = firstLoad == null
                    ? TopicScan.openEnds(counted.count())
                    : places.stream().map(TableProgress.Place::offset).toList();
            load = new TableLoad(log, table, ends, presentMs);
            load.tellRefusals(this::onRefusal);
            if (firstLoad == null) {
                levelMs = presentMs;
            }
        }
        TableLoad running = load;
        boolean worked = running.advance(presentMs);
        switch (running.outcome()) {
            case PENDING -> {
                return worked;
            }
            case LOADED -> onLoaded(running.rows(), running.scan().places());
            case TOO_LARGE -> lack = new Lack(TableDraft.FULL, false);
            case SPOILT -> {} // The next load begins at the topic's new start.
        }
        close();
        return true;
    }

    private void onLoaded(Rows rows, List<TableProgress.Place> ends) {
        if (firstLoad == null) {
            places = ends;
            firstLoad = isFirst ? new FirstLoad(rows.id(), ends, topicId) : null;
        } else if (!firstLoad.rowsId().equals(rows.id())) {
            lack = new Lack(
                    "the table log was lost, and its topic no longer has the rows that the job began with", true);
        }
        draft = draftOn(rows);
        isLoading = false;
        hasConsent = false;
        isAnew = true;
    }

    private boolean follow(long dueMs, long spreadMs) {
        while (partitions.size() < counted.count()) {
            int index = partitions.size();
            TableProgress.Place place = index < places.size() ? places.get(index) : TableProgress.Place.START;
            partitions.add(new PartitionFeed(log, new Partition(topic(), index), place, this));
            partitions.getLast().probe(presentMs);
            overtakers.add(new Overtakers(table, partitions.getLast(), place.aheadTo()));
        }
        for (PartitionFeed partition : partitions) {
            partition.setAtLeap(dueMs <= setBackMs);
            partition.review(presentMs + spreadMs);
        }
        long lookedAt = lookedAt();
        int count = overtakers.stream().allMatch(each -> each.recall(dueMs)) ? takeDue(dueMs) : 0;
        if (partitions.stream().anyMatch(PartitionFeed::isRewound)) {
            lack = new Lack("its topic has lost records that had been read", true);
        } else if (!draft.fits() && nextDueMs() > dueMs) {
            lack = new Lack(TableDraft.FULL, false);
        }
        // Compaction may have gone on between the last sweep and the reading.
        isSweepDue |= !swept.isEmpty() && hasReadAllSwept();
        return count > 0 || lookedAt() > lookedAt;
    }

    /// Returns how many records it has taken in their turn.
    private int takeDue(long dueMs) {
        int count = 0;
        while (count < TopicScan.SLICE_RECORDS && takeNext(dueMs)) {
            count++;
        }
        if (lack == null && nextInTurnMs() > dueMs) {
            partitions.forEach(each -> overtakers.get(each.partition.index()).take(dueMs, record -> put(record, each)));
        }
        return count;
    }

    private long lookedAt() {
        return overtakers.stream().mapToLong(Overtakers::lookedAt).sum();
    }

    private boolean hasReadAllSwept() {
        return IntStream.range(0, swept.size())
                .allMatch(index -> partitions.get(index).place().offset()
                        >= swept.get(index).offset());
    }

    private boolean takeNext(long dueMs) {
        PartitionFeed next = slowest();
        long stampMs = next.nextStampMs();
        if (table.effectiveMs(stampMs) > dueMs || stampMs > uncountedStampMs() || lack != null) {
            return false;
        }
        LogRecord record = next.peek();
        if (record == null) {
            return false;
        }
        if (!overtakers.get(next.partition.index()).havePassed(record)) {
            put(record, next);
        }
        next.advance();
        return true;
    }

    private void put(LogRecord record, PartitionFeed from) {
        TableRecords.Refusal refusal = TableRecords.put(draft, record, from.partition, partitions.size());
        if (refusal != null) {
            onRefusal(refusal);
        }
    }

    private void onRefusal(TableRecords.Refusal refusal) {
        if (refusal.leavesTableIncomplete() && !hasConsent) {
            lack = new Lack(refusal.text(), false);
        } else {
            remark(refusal.text());
        }
    }

    private PartitionFeed slowest() {
        return Collections.min(partitions, Comparator.comparingLong(PartitionFeed::nextStampMs));
    }

    private long nextDueMs() {
        return overtakers.stream().mapToLong(Overtakers::nextMs).reduce(nextInTurnMs(), Math::min);
    }

    private long nextInTurnMs() {
        return table.effectiveMs(Math.min(slowest().nextStampMs(), uncountedStampMs()));
    }

    /// The least timestamp that a record in a partition which it does not know of can have without being late.
    private long uncountedStampMs() {
        return counted.count() < places.size() ? 0 : counted.atMs() - PartitionFeed.LATENESS_MS;
    }

    @Override
    public long mindsTombstonesFrom() {
        return 0;
    }

    @Override
    public boolean hasAllTombstones(Cleanup cleanup) {
        return presentMs - levelMs < tombstones.leastMs(cleanup);
    }

    @Override
    public void onReplacedBefore(Partition partition, long offset) {
        remark(
                "compaction had removed unread records before offset %d of %s, so their keys kept the earlier rows until their next changes"
                        .formatted(offset, partition));
    }

    @Override
    public boolean passes(Gap gap) {
        if (gap.kind() == Gap.Kind.COMPACTED) {
            if (gap.partition() < swept.size()
                    && gap.from() < swept.get(gap.partition()).offset()) {
                return true;
            }
            Cleanup cleanup = log.cleanup(topic());
            if (cleanup == null || holdsEveryRow(cleanup)) {
                isSweepDue |= cleanup != null;
                return false;
            }
        }
        lack = new Lack(gap.text(topic()), true);
        return false;
    }

    private boolean sweep() {
        TableSweep running = sweep != null
                ? sweep
                : new TableSweep(log, topic(), draft.rows(), progress().places(), presentMs);
        sweep = running;
        boolean worked = running.advance(presentMs);
        if (!running.scan.isDone() && !running.scan.isSpoilt()) {
            return worked;
        }
        if (!running.scan.isSpoilt()) {
            for (Row row : running.deleted()) {
                var _ = draft.put(row.key(), null);
            }
            if (!running.deleted().isEmpty()) {
                remark("%d rows were deleted at unknown times, since compaction had removed those records"
                        .formatted(running.deleted().size()));
            }
            swept = !swept.isEmpty() && hasReadAllSwept() ? List.of() : running.scan.places();
            isSweepDue = false;
        }
        running.scan.close();
        sweep = null;
        return true;
    }

    private void remark(String text) {
        long earlier = remark != null && remark.isShown(presentMs) ? remark.count() : 0;
        remark = new TableProgress.Remark(text, presentMs, earlier + 1);
    }

    /// The draft has every change that takes effect before this time.
    long completeBeforeMs() {
        long dueMs = partitions.isEmpty() ? 0 : nextDueMs(); // That may find a gap.
        return lack != null || isSweepDue || !draft.fits() ? 0 : dueMs;
    }

    /// What it lacks, while only the operator can make it go on.
    Optional<String> lack() {
        return Optional.ofNullable(lack).filter(found -> !found.mayMendItself()).map(Lack::text);
    }

    /// What else keeps its time from moving on.
    String obstacle() {
        if (partitions.isEmpty() || isSweepDue) {
            return scan().map(TopicScan::obstacle).orElse("the topic cannot be found");
        }
        return slowest().nextStampMs() > uncountedStampMs()
                ? "Kafka has not lately listed all of its partitions"
                : holdingBack().obstacle();
    }

    private PartitionFeed holdingBack() {
        return Collections.min(
                partitions,
                Comparator.comparingLong(each -> Math.min(
                        table.effectiveMs(each.nextStampMs()),
                        overtakers.get(each.partition.index()).nextMs())));
    }

    boolean isAnew() {
        return isAnew;
    }

    TableProgress progress() {
        return new TableProgress(
                overtakers.stream().map(Overtakers::place).toList(), remark, topicId, tombstones.knownMs());
    }

    /// Hands over its draft, and begins the next.
    TableDraft takeDraft() {
        TableDraft taken = draft;
        draft = draftOn(taken.rows());
        isAnew = false;
        isFirst = false;
        firstLoad = null;
        return taken;
    }

    /// The same as changes to the table's last rows, even if it has been loaded anew.
    List<Row> takeChangesFrom(Rows last) {
        if (isAnew) {
            Rows loaded = draft.rows();
            draft = new TableDraft(last, Long.MAX_VALUE, false);
            for (Row row : last.all()) {
                var _ = draft.put(row.key(), null);
            }
            for (Row row : loaded.all()) {
                var _ = draft.put(row.key(), row.value());
            }
        }
        return takeDraft().changes();
    }

    /// Closes all of its readers.
    @Override
    public void close() {
        partitions.forEach(PartitionFeed::close);
        partitions.clear();
        overtakers.forEach(Overtakers::close);
        overtakers.clear();
        scan().ifPresent(TopicScan::close);
        load = null;
        sweep = null;
        isSweepDue = false;
        swept = List.of();
    }
}
