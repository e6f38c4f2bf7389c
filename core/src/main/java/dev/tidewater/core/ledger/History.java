package dev.tidewater.core.ledger;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord.Assign;
import dev.tidewater.core.ledger.LedgerRecord.Fenced;
import dev.tidewater.core.ledger.LedgerRecord.Released;
import dev.tidewater.core.ledger.LedgerRecord.Scanned;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.internal.guard.InputId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Every tenure that has started in one lane, from its ledger or what is left of it. A bin's tenures tile its time.
public final class History {
    /// How a tenure ended.
    public enum Ending {
        RELEASED,
        FENCED
    }

    /// One started tenure of one bin.
    ///
    /// @param bin its number within the stage
    /// @param fromMs where the tenure before it ended, or 0
    /// @param toMs never below `fromMs`; null while it lasts and, after a fence, until its successor has scanned
    /// @param ending null while it lasts
    /// @param plannedMs the time at which it was to start, or [Tenure#AT_ONCE]
    /// @param agreedMs if released, the time that the handoff record set, or 0 if none arrived in time
    /// @param fellBack whether it was released at another time than the agreed one
    /// @param fromOrdinals for each channel, the first record that it had to send
    /// @param toOrdinals the same for its successor; null while `toMs` is
    /// @param checkpointedMs 0, unless it was fenced and its successor could not count what the checkpoint covers.
    ///     `toOrdinals` may then leave out output up to this time.
    /// @param fromExact whether the sinks' `fromOrdinals` are known to be exact; otherwise each is a lower bound
    /// @param toExact the same for `toOrdinals`
    /// @param sinks how many of the ordinals are those of the rejects and the sinks, which come first
    public record Span(
            int stage,
            int bin,
            int generation,
            String worker,
            long fromMs,
            @Nullable Long toMs,
            int lane,
            long writer,
            @Nullable Ending ending,
            long plannedMs,
            long agreedMs,
            boolean fellBack,
            List<Long> fromOrdinals,
            @Nullable List<Long> toOrdinals,
            long checkpointedMs,
            boolean fromExact,
            boolean toExact,
            int sinks) {
        private static Span begun(
                Stage stage, int lane, int bin, Tenure tenure, long fromMs, Cut cut, boolean isExact) {
            return new Span(
                    stage.index(),
                    stage.binNumber(lane, bin),
                    tenure.generation(),
                    tenure.writer().worker(),
                    fromMs,
                    null,
                    lane,
                    tenure.writer().id(),
                    null,
                    tenure.plannedMs(),
                    0,
                    false,
                    cut.ordinals(),
                    null,
                    0,
                    isExact,
                    false,
                    stage.sinks(lane).size());
        }

        private Span ended(Ending how, long agreed, @Nullable Cut cut, long uncountedMs, boolean isExact) {
            return new Span(
                    stage,
                    bin,
                    generation,
                    worker,
                    fromMs,
                    cut == null ? null : Math.max(fromMs, cut.timeMs()),
                    lane,
                    writer,
                    how,
                    plannedMs,
                    agreed,
                    how == Ending.RELEASED && cut != null && cut.timeMs() != agreed,
                    fromOrdinals,
                    cut == null ? null : cut.ordinals(),
                    uncountedMs,
                    fromExact,
                    cut != null && isExact,
                    sinks);
        }
    }

    /// The bins whose tenures are kept, numbered within their stage.
    ///
    /// @param onTenure is run for each that is added, and may throw to keep the history small
    public record Scope(IntPredicate bins, Runnable onTenure) {
        public static final Scope ALL = new Scope(_ -> true, () -> {});
    }

    private final Scope scope;
    private final Stage stage;
    private final int lane;
    private final LaneLedger ledger;
    private final List<List<Span>> spans;
    private final List<Rejection> rejections = new ArrayList<>();
    private final Map<InputId, Duration> retryLimits = new HashMap<>();
    /// The bins whose next cut follows a rollback. Earlier tenures' output beyond it may stand.
    private BinSet rolledBack = BinSet.EMPTY;

    private int trimmedGeneration;

    /// Begins before the ledger's first record.
    public History(Layout layout, LaneId lane) {
        this(layout, lane, Scope.ALL);
    }

    History(Layout layout, LaneId lane, Scope scope) {
        this.scope = scope;
        this.stage = layout.stage(lane.stage());
        this.lane = lane.index();
        this.ledger = new LaneLedger(layout, lane);
        this.spans = Stream.<List<Span>>generate(ArrayList::new)
                .limit(stage.binsPerLane())
                .toList();
    }

    /// Begins at a summary, with the tenures that last there.
    History(Layout layout, LaneId lane, Scope scope, LaneLedger.Snapshot summary) {
        this(layout, lane, scope);
        ledger.load(summary);
        rejections.addAll(ledger.rejections().kept());
        ledger.stuck().all().forEach(input -> retryLimits.put(input.id(), Duration.ofMillis(input.limitMs())));
        trimmedGeneration = summary.generation();
        ledger.all().stream().forEach(bin -> startHead(bin, spans.get(bin)));
    }

    /// Only the tenures that last, by bin. They need no history, so the cost does not grow with the ledger.
    public static List<Span> lasting(Layout layout, LaneId lane, LaneLedger ledger) {
        List<Span> spans = new ArrayList<>();
        for (int bin : ledger.all().toArray()) {
            Tenure head = ledger.status(bin).head();
            Cut cut = ledger.cut(bin);
            if (head != null && cut != null) {
                spans.add(Span.begun(
                        layout.stage(lane.stage()),
                        lane.index(),
                        bin,
                        head,
                        cut.timeMs(),
                        cut,
                        ledger.origins().isExact(bin)));
            }
        }
        return spans;
    }

    /// Takes in the next record.
    public void apply(LedgerRecord record) {
        LaneLedger.Verdict verdict = ledger.apply(record);
        if (verdict.valid() && record instanceof LedgerRecord.Rejected rejected) {
            rejections.add(rejected.rejection().withoutStack());
        }
        if (verdict.valid() && record instanceof LedgerRecord.Resumed) {
            rejections.removeIf(this::isTakenBack);
        }
        if (verdict.valid() && record instanceof LedgerRecord.Retry retry) {
            retryLimits.put(retry.input(), Duration.ofMillis(retry.limitMs()));
        }
        for (int bin : verdict.bins().toArray()) {
            List<Span> own = spans.get(bin);
            Span last = own.isEmpty() ? null : own.getLast();
            if (last != null && last.toMs() == null) {
                own.set(own.size() - 1, after(record, last, bin));
            }
            if (record instanceof Assign || record instanceof Released || record instanceof Scanned) {
                startHead(bin, own);
            }
        }
        if (record instanceof LedgerRecord.Resumed && ledger.rewinds().lastRollback() != null) {
            rolledBack = rolledBack.union(verdict.bins());
        } else if (record instanceof Scanned) {
            rolledBack = rolledBack.minus(verdict.bins());
        }
    }

    /// Whether the replay that has just been ordered meets the input without this decision.
    private boolean isTakenBack(Rejection rejection) {
        return !ledger.rejections().keeps(rejection.input())
                && rejection.input().timeMs()
                        >= ledger.status(rejection.bin()).current().timeMs();
    }

    private boolean isExact(int bin) {
        return ledger.origins().isExact(bin) && !rolledBack.contains(bin);
    }

    private Span after(LedgerRecord record, Span open, int bin) {
        Cut cut = ledger.cut(bin);
        Checkpoint current = ledger.status(bin).current();
        boolean isExact = isExact(bin);
        return switch (record) {
            case Released released -> open.ended(Ending.RELEASED, released.agreedMs(), cut, 0, isExact);
            case Fenced fenced when fenced.writer() == open.writer() -> open.ended(Ending.FENCED, 0, null, 0, false);
            case Scanned scanned -> open.ended(Ending.FENCED, 0, cut, scanned.exact() ? 0 : current.timeMs(), isExact);
            default -> open;
        };
    }

    private void startHead(int bin, List<Span> own) {
        Tenure head = ledger.status(bin).head();
        Cut cut = ledger.cut(bin);
        if (head != null && cut != null && scope.bins().test(stage.binNumber(lane, bin))) {
            Long fromMs = own.isEmpty() || rolledBack.contains(bin)
                    ? Long.valueOf(cut.timeMs())
                    : own.getLast().toMs();
            if (fromMs != null) {
                scope.onTenure().run();
                own.add(Span.begun(stage, lane, bin, head, fromMs, cut, isExact(bin)));
            }
        }
    }

    /// Whether tenures may be missing before the first that it shows of each bin.
    public boolean isTrimmed() {
        return trimmedGeneration > 0;
    }

    /// Whether a bin may have had a tenure of this generation that ended in the trimmed part of the ledger.
    public boolean mayLack(int bin, int generation) {
        List<Span> own = spans.get(bin);
        return generation <= trimmedGeneration
                && (own.isEmpty() || generation < own.getFirst().generation());
    }

    /// The tenures of one bin, numbered within the lane, oldest first.
    public List<Span> tenures(int bin) {
        return List.copyOf(spans.get(bin));
    }

    /// All tenures, by bin and then oldest first.
    public List<Span> tenures() {
        return spans.stream().flatMap(List::stream).toList();
    }

    /// Every decision to reject an input that still holds, as far back as the ledger reaches.
    public List<Rejection> rejections() {
        return List.copyOf(rejections);
    }

    /// The time that each stuck input was last given, as far back as the ledger reaches.
    public Map<InputId, Duration> retryLimits() {
        return Map.copyOf(retryLimits);
    }

    /// What the records so far add up to.
    public LaneLedger ledger() {
        return ledger;
    }
}
