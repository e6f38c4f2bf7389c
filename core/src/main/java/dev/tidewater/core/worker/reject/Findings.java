package dev.tidewater.core.worker.reject;

import dev.tidewater.core.bin.Suspect;
import dev.tidewater.core.ledger.HungCall;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.StuckInput;
import dev.tidewater.core.worker.context.ControlAppender;
import dev.tidewater.core.worker.context.WriterContext;
import java.util.HashSet;
import java.util.Set;

/// Tells the ledger what an owner has found out about its [StuckInput]s, and says nothing twice.
final class Findings {
    private final WriterContext context;
    private final LaneLedger ledger;
    private final ControlAppender controls;
    private final Set<LedgerRecord> unread = new HashSet<>();

    Findings(WriterContext context, LaneLedger ledger, ControlAppender controls) {
        this.context = context;
        this.ledger = ledger;
        this.controls = controls;
    }

    void report(StuckInput input, StuckInput.Phase found, int generation) {
        if (input.phase() != found && input.phase() != StuckInput.Phase.FORCED) {
            append(new LedgerRecord.Examined(generation, input.id(), found));
        }
    }

    /// Lists a suspect that keeps failing although something counts on it, so that an operator can force it out.
    void reportFailing(Suspect suspect, int generation) {
        StuckInput known = ledger.stuck().get(suspect.id);
        if (known == null || known.phase() == StuckInput.Phase.DUE || known.phase() == StuckInput.Phase.PASSED) {
            long timeMs = suspect.id.timeMs();
            HungCall.Symptom symptom = new HungCall.Symptom(
                    "it fails in every replay with " + suspect.failure().reason(),
                    suspect.failure().stack());
            HungCall call = new HungCall(
                    context.writer(),
                    timeMs,
                    suspect.bin,
                    timeMs,
                    suspect.id,
                    suspect.keyId,
                    SuspectRecords.nameOf(suspect, context.layout()),
                    HungCall.NO_HANG,
                    symptom);
            append(new LedgerRecord.Failing(generation, suspect.id, call));
        }
    }

    private void append(LedgerRecord record) {
        if (unread.add(record)) {
            controls.record(record);
        }
    }

    void onRead(LedgerRecord record) {
        unread.removeIf(record::equals);
    }
}
