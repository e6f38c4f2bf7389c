package dev.tidewater.tools.chaos;

import static java.util.stream.Collectors.groupingBy;

import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.ledger.History.Span;
import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.plan.Step;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.verify.FileSpool;
import dev.tidewater.tools.verify.Finding;
import dev.tidewater.tools.verify.Ledgers;
import dev.tidewater.tools.verify.Logs;
import dev.tidewater.tools.verify.Spool;
import dev.tidewater.tools.verify.Verdict;
import dev.tidewater.tools.verify.Verifier;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/// Holds a finished run against each [Promise], and gathers what is broken.
final class Checker {
    private final Layout layout;
    private final Logs logs;
    private final Function<Erasure.Ref, Erasure> erasures;
    private final Path scratch;
    private final Duration patience;
    private final Map<Promise, List<String>> broken = new EnumMap<>(Promise.class);

    /// @param patience how long to wait for an output that is due
    Checker(Layout layout, Logs logs, Function<Erasure.Ref, Erasure> erasures, Path scratch, Duration patience) {
        this.layout = layout;
        this.logs = logs;
        this.erasures = erasures;
        this.scratch = scratch;
        this.patience = patience;
    }

    void fail(Promise promise, String why) {
        broken.computeIfAbsent(promise, _ -> new ArrayList<>()).add(why);
    }

    Map<Promise, List<String>> broken() {
        return broken;
    }

    /// The producer must have stopped, and the consumers must still run. Returns the check of what they received.
    Verdict checkRecords(Recording recording) throws InterruptedException {
        recording.acknowledged().keySet().stream()
                .flatMap(lane -> InputCheck.run(lane, recording, logs).stream())
                .forEach(why -> fail(Promise.SAVED, why));
        verify(logs, Promise.EXACTLY_ONCE);
        return verify(recording.asReceived(logs), Promise.LIVE);
    }

    private Verdict verify(Logs source, Promise promise) throws InterruptedException {
        try (Spool spool = new FileSpool(scratch)) {
            Verdict verdict = new Verifier(layout, source, spool, Shard.ALL, patience)
                    .erasingBy(erasures)
                    .check();
            for (Finding finding : verdict.findings()) {
                boolean ofOwners =
                        finding.kind() == Finding.Kind.TWO_OWNERS || finding.kind() == Finding.Kind.FALSE_HANDOFF;
                fail(ofOwners ? Promise.ONE_OWNER : promise, finding.toString());
            }
            return verdict;
        }
    }

    /// The history that an operator is shown must tile each bin's time, and be the ledger's, which [#checkRecords]
    /// holds against the headers.
    void checkOwners(List<Span> shown) {
        Set<Span> recorded = new HashSet<>();
        layout.lanes()
                .forEach(lane ->
                        recorded.addAll(new Ledgers(layout, logs).history(lane).tenures()));
        Map<List<Integer>, List<Span>> byBin =
                shown.stream().collect(groupingBy(span -> List.of(span.stage(), span.bin())));
        for (Stage stage : layout.stages()) {
            for (int bin = 0; bin < stage.lanes() * stage.binsPerLane(); bin++) {
                List<Span> spans = byBin.getOrDefault(List.of(stage.index(), bin), List.of());
                String where = "stage " + stage.index() + ", bin " + bin;
                if (!tiles(spans)) {
                    fail(Promise.ONE_OWNER, where + ": its tenures leave a gap or overlap");
                } else if (!recorded.containsAll(spans.subList(0, spans.size() - 1))) {
                    fail(Promise.ONE_OWNER, where + ": its tenures are not those in the ledger");
                }
            }
        }
    }

    private static boolean tiles(List<Span> spans) {
        Long reachedMs = 0L;
        for (Span span : spans) {
            if (!Objects.equals(reachedMs, span.fromMs())) {
                return false;
            }
            reachedMs = span.toMs();
        }
        return reachedMs == null;
    }

    void checkMoves(List<MoveView> moves) {
        moves.stream()
                .filter(move -> move.state() == Step.State.PENDING)
                .forEach(move -> fail(
                        Promise.MOVES_END,
                        "step %d of plan %d still waits for %s".formatted(move.step(), move.plan(), move.detail())));
    }
}
