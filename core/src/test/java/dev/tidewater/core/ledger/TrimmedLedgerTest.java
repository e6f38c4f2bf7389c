package dev.tidewater.core.ledger;

import static dev.tidewater.core.ledger.Script.A;
import static dev.tidewater.core.ledger.Script.B;
import static dev.tidewater.core.ledger.Script.C;
import static dev.tidewater.core.ledger.Script.LANE;
import static dev.tidewater.core.ledger.Script.LAYOUT;
import static dev.tidewater.core.ledger.Script.assign;
import static dev.tidewater.core.ledger.Script.evicted;
import static dev.tidewater.core.ledger.Script.fenced;
import static dev.tidewater.core.ledger.Script.published;
import static dev.tidewater.core.ledger.Script.released;
import static dev.tidewater.core.ledger.Script.scanned;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.coordinator.Fixtures;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.core.state.CheckpointId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Bin 0 goes from A to B, by a takeover to C, and back to A. Summaries fold to 5 and to 10, each a record late.
class TrimmedLedgerTest {
    private final Partition partition = LAYOUT.ledger(LANE);
    private final MemoryLog.Topics topics = new MemoryLog.Topics();
    private final MemoryLog log = new MemoryLog(topics, 1, new Fixtures.HandClock());
    private final LaneLedger whole = new LaneLedger(LAYOUT, LANE);
    private final LedgerReader reader = new LedgerReader(log, LAYOUT, LANE);

    private void writeFirstPart() {
        write(new LedgerRecord.Term(1), assign(1, A), assign(2, B), released(1, 10, 10));
        write(published(B, 1, 2, CheckpointId.ORIGIN));
        summarizeBehind(evicted(B));
    }

    private void writeSecondPart() {
        write(assign(3, C), fenced(B), scanned(3, 20));
        summarizeBehind(assign(4, A));
        write(released(3, 30, 30));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 5, 6, 7, 10})
    void aNewReaderGetsTheWholeStateWhereverTheLedgerStarts(long start) {
        writeFirstPart();
        writeSecondPart();
        topics.starts.put(partition, start);

        readOn();

        assertThat(reader.ledger().snapshot()).isEqualTo(whole.snapshot());
        assertThat(reader.summarizedTo()).isEqualTo(10);
    }

    @Test
    void aPausedReaderJumpsAndKeepsNothingThatHasEnded() {
        writeFirstPart();
        readOn();
        assertThat(reader.ledger().unfenced()).containsExactly(B.id());
        reader.pause();
        writeSecondPart();
        topics.starts.put(partition, 10L);

        assertThat(reader.hasCaughtUp()).isFalse();
        readOn();

        assertThat(reader.ledger().snapshot()).isEqualTo(whole.snapshot());
    }

    @Test
    void aPausedReaderThatIsFarBehindJumpsEvenIfNothingIsTrimmed() {
        writeFirstPart();
        readOn();
        reader.pause();
        for (int i = 0; i < 2 * LedgerCursor.SUMMARY_INTERVAL; i++) {
            write(new LedgerRecord.Term(1));
        }
        writeSecondPart();

        assertThat(readOn()).hasSize(3);
        assertThat(reader.ledger().snapshot()).isEqualTo(whole.snapshot());
    }

    @Test
    void aWriterPassesOverSummariesOfAnySizeAndNothingElse() {
        reader.passSummaries();
        writeFirstPart();
        readOn();
        LedgerRecord large = new LedgerRecord.Evicted(1, 99, "x".repeat(100_000));
        LaneLedger.Snapshot wide = new LaneLedger(Fixtures.layout(1, 10_000, 0), LANE).snapshot();

        write(new LedgerRecord.Summary(0, wide), large);
        summarizeBehind(new LedgerRecord.Term(2));

        assertThat(readOn()).extracting(LedgerReader.Entry::record).containsExactly(large, new LedgerRecord.Term(2));
        assertThat(reader.position()).isEqualTo(topics.of(partition).size());
    }

    @Test
    void aReaderThatActsOnEachRecordNeverJumps() {
        writeFirstPart();
        readOn();
        writeSecondPart();
        topics.starts.put(partition, 10L);

        assertThatThrownBy(reader::next).isInstanceOf(TrimmedException.class);
    }

    @Test
    void aLedgerThatWasCutBeyondItsLastSummaryIsRefused() {
        writeFirstPart();
        writeSecondPart();
        topics.starts.put(partition, 11L);

        assertThatThrownBy(reader::next).hasMessageContainingAll(partition.toString(), "no summary");
        assertThatThrownBy(() -> HistoryReader.readAll(LAYOUT, LANE, this::readFrom))
                .hasMessageContainingAll(partition.toString(), "no summary");
    }

    /// To the reader, the second part is what a new leader has yet to count as replicated.
    @Test
    void aReaderOfWhatIsLeftStartsAfreshIfASummaryComesAfterAll() {
        writeFirstPart();
        topics.starts.put(partition, 6L);
        var _ = reader.readingRemains();
        readOn();
        assertThat(reader.lacksStart()).isTrue();

        writeSecondPart();

        assertThatThrownBy(this::readOn).isInstanceOf(TrimmedException.class);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 1", "5, 1", "6, 2", "10, 2"})
    void historyLosesOnlyTheTenuresThatEndedBeforeItsFirstSummary(long start, int lost) {
        writeFirstPart();
        writeSecondPart();
        List<History.Span> all =
                HistoryReader.readAll(LAYOUT, LANE, this::readFrom).tenures();
        topics.starts.put(partition, start);

        History history = HistoryReader.readAll(LAYOUT, LANE, this::readFrom);

        assertThat(all).extracting(History.Span::generation).containsExactly(1, 2, 3, 4);
        assertThat(history.tenures()).isEqualTo(all.subList(lost, all.size()));
        assertThat(history.isTrimmed()).isEqualTo(lost > 0);
        assertThat(List.of(1, 2, 3, 4))
                .filteredOn(generation -> history.mayLack(0, generation))
                .hasSize(lost);
    }

    @Test
    void historyBeginsAgainWhenATrimOvertakesIt() {
        writeFirstPart();
        writeSecondPart();

        History history = HistoryReader.readAll(
                LAYOUT,
                LANE,
                (from, records) -> readFrom(from, (record, offset) -> {
                    records.accept(record, offset);
                    topics.starts.put(partition, offset < 2 ? 0L : 5L);
                }));

        assertThat(history.tenures()).extracting(History.Span::generation).containsExactly(2, 3, 4);
    }

    private void write(LedgerRecord... records) {
        for (LedgerRecord record : records) {
            LedgerCodec.append(log.appender(partition), record);
            whole.apply(record);
        }
    }

    private void summarizeBehind(LedgerRecord overtaking) {
        write(overtaking, new LedgerRecord.Summary(topics.of(partition).size(), whole.snapshot()));
    }

    private List<LedgerReader.Entry> readOn() {
        List<LedgerReader.Entry> entries = new ArrayList<>();
        for (LedgerReader.Entry entry; (entry = reader.next()) != null; ) {
            entries.add(entry);
        }
        assertThat(reader.hasCaughtUp()).isTrue();
        return entries;
    }

    private void readFrom(long offset, ObjLongConsumer<LedgerRecord> records) {
        try (LogReader raw = log.read(partition, offset, Log.Isolation.REPLICATED)) {
            for (LogRecord record; (record = raw.peek()) != null; raw.advance()) {
                records.accept(LedgerCodec.decode(record, LedgerRecord.class), record.offset());
            }
        }
    }
}
