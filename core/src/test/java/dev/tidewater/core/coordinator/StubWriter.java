package dev.tidewater.core.coordinator;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerReader;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.LedgerRecord.Marked;
import dev.tidewater.core.ledger.LedgerRecord.Released;
import dev.tidewater.core.ledger.LedgerRecord.Scanned;
import dev.tidewater.core.ledger.Mark;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.message.CoordinatorMessage.Directions;
import dev.tidewater.core.message.SilentBrokers;
import dev.tidewater.core.message.Usage;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.message.WorkerMessage.Followed;
import dev.tidewater.core.message.WorkerMessage.Heartbeat;
import dev.tidewater.core.message.WorkerMessage.Problem;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Site;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.CheckpointId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/// Plays a writer's part in the ledgers and messages, with no events or state behind it.
public final class StubWriter {
    /// What each of its heartbeats reports.
    final List<Problem> told = new ArrayList<>();

    public final Writer writer;
    public boolean running = true;
    Site site = Site.UNKNOWN;
    List<String> unreached = List.of();
    Map<String, String> unreachedNames = Map.of();
    long standbyBehindMs;
    double busy;
    double eventsPerSecond;
    long p99Us;
    boolean first;
    public int format = Formats.NEWEST;
    public int coordinatorsFormat = Formats.NEWEST;
    public boolean leaving;
    public boolean copies = true;
    public boolean releases = true;
    /// Whether it reports every bin that it holds as stuck.
    public boolean broken;

    long logStalledMs;
    long logThrottledMs;
    long leaderThrottledMs;
    boolean hearsAllBrokers;
    boolean queuesForBroker;
    SilentBrokers silentBrokers = SilentBrokers.NONE;
    /// If it is set, the writer reports this disk, and that every bin of its lanes has a mebibyte.
    public long diskBytes;
    public long lagMs;
    public Map<Integer, Long> stageLagsMs = Map.of();
    public long missingBytes;
    /// How far behind it says that its followers are, whether or not it [#copies].
    public Long behindMs;

    public Directions directions;

    private final Layout layout;
    private final Log log;
    private final Clock clock;
    private final SortedMap<LaneId, LedgerReader> readers = new TreeMap<>();

    StubWriter(Writer writer, Layout layout, Log log, Clock clock) {
        this.writer = writer;
        this.layout = layout;
        this.log = log;
        this.clock = clock;
    }

    /// Releases and scans what it has to, and returns its heartbeat.
    Heartbeat step() {
        List<Followed> followed = new ArrayList<>();
        List<Problem> problems = new ArrayList<>(told);
        for (LaneId lane : directions == null ? List.<LaneId>of() : directions.lanes()) {
            LedgerReader reader = readers.computeIfAbsent(lane, _ -> new LedgerReader(log, layout, lane));
            while (reader.next() != null) {
                running &= !reader.ledger().isEvicted(writer.id());
            }
            BinSet held = BinSet.EMPTY;
            BinSet owned = BinSet.EMPTY;
            for (LaneLedger.Group group : reader.ledger().groups()) {
                held = group.status().pins().containsKey(writer.id()) ? held.union(group.bins()) : held;
                Tenure head = group.status().head();
                if (head != null && head.writer().equals(writer)) {
                    owned = owned.union(group.bins());
                    act(lane, reader.ledger(), group, head);
                }
            }
            if (!held.equals(owned)) {
                BinSet ready = copies && !broken ? held.minus(owned) : BinSet.EMPTY;
                followed.add(new Followed(lane, ready, missingBytes, ready, BinSet.EMPTY, behindMs, standbyBehindMs));
            }
            if (broken) {
                problems.add(new Problem(lane, held, "the disk is full"));
            }
        }
        long passedOnMs = leaderThrottledMs;
        leaderThrottledMs = 0;
        return new Heartbeat(
                writer,
                format,
                coordinatorsFormat,
                first,
                leaving,
                logStalledMs,
                logThrottledMs,
                hearsAllBrokers,
                queuesForBroker,
                silentBrokers,
                followed,
                problems,
                List.of(),
                site,
                unreached,
                unreachedNames,
                List.of(),
                passedOnMs,
                0);
    }

    /// Records that its bins have come to an offset.
    void mark(long offset) {
        readers.forEach((lane, reader) -> {
            for (LaneLedger.Group group : reader.ledger().groups()) {
                Tenure head = group.status().head();
                if (head != null && head.writer().equals(writer)) {
                    List<Long> sinkOffsets = Collections.nCopies(
                            layout.stage(lane.stage()).sinks(lane.index()).size(), 0L);
                    Mark mark = Mark.of(group.bins(), new Mark.Place(offset, clock.wallMs(), sinkOffsets), List.of());
                    LedgerCodec.append(
                            log.appender(layout.ledger(lane)), new Marked(writer.id(), head.generation(), mark));
                }
            }
        });
    }

    /// Publishes a checkpoint of some bins that it has owned from the start, and that have the same last one.
    void checkpoint(LaneId lane, BinSet bins, long offset) {
        BinStatus status = readers.get(lane).ledger().status(bins.firstFrom(0));
        Checkpoint last = status.current();
        Checkpoint next = new Checkpoint(
                new CheckpointId(writer.id(), clock.wallMs()),
                offset,
                clock.wallMs(),
                last.sinkOffsets(),
                List.of(),
                null,
                null,
                clock.wallMs(),
                null,
                0,
                false,
                null);
        LedgerCodec.append(
                log.appender(layout.ledger(lane)),
                new LedgerRecord.Published(
                        next, List.of(new LedgerRecord.Part(bins, status.newestGeneration(), last.id()))));
    }

    WorkerMessage.Load load() {
        List<WorkerMessage.LaneLoad> lanes = new ArrayList<>();
        readers.forEach((lane, reader) -> {
            BinSet bins = reader.ledger().all();
            List<Float> idle = Collections.nCopies(bins.size(), 0f);
            lanes.add(new WorkerMessage.LaneLoad(
                    lane, clock.wallMs(), bins, idle, idle, Collections.nCopies(bins.size(), 1L << 20)));
        });
        return new WorkerMessage.Load(
                writer.id(),
                busy,
                eventsPerSecond,
                0,
                0,
                p99Us,
                lagMs,
                stageLagsMs,
                diskBytes,
                null,
                lanes,
                Usage.NONE);
    }

    private void act(LaneId lane, LaneLedger ledger, LaneLedger.Group group, Tenure head) {
        Appender appender = log.appender(layout.ledger(lane));
        BinSet unscanned = BinSet.of(group.bins().stream().filter(bin -> ledger.cut(bin) == null));
        Tenure next = group.status().newest();
        long timeMs = next == null || next.plannedMs() == Tenure.AT_ONCE ? clock.wallMs() : next.plannedMs();
        if (!unscanned.isEmpty()) {
            LedgerCodec.append(
                    appender, new Scanned(head.generation(), unscanned, cuts(unscanned, clock.wallMs()), true));
        } else if (!head.equals(next) && releases && !broken && clock.wallMs() >= timeMs) {
            LedgerCodec.append(
                    appender, new Released(head.generation(), group.bins(), timeMs, cuts(group.bins(), timeMs)));
        }
    }

    private static List<Cut> cuts(BinSet bins, long timeMs) {
        return Collections.nCopies(bins.size(), new Cut(timeMs, List.of(), List.of()));
    }
}
