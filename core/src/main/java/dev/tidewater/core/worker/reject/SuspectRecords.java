package dev.tidewater.core.worker.reject;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.Suspect;
import dev.tidewater.core.bin.Suspects;
import dev.tidewater.core.ledger.HungCall;
import dev.tidewater.core.ledger.Rejection;
import dev.tidewater.core.ledger.StuckInputs;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.internal.guard.Hang;
import org.jspecify.annotations.Nullable;

/// Translates between a lane's [Suspects] and what its ledger records about them.
final class SuspectRecords {
    private SuspectRecords() {}

    /// See [Suspects#reject].
    static @Nullable Suspect reject(Suspects suspects, Rejection rejection) {
        return suspects.reject(
                rejection.input(),
                rejection.bin(),
                rejection.reason(),
                keyId -> keyId == rejection.keyId() || rejection.keyId() == Rejection.NO_KEY_ID);
    }

    /// Whether a suspect that holds up a copy comes before a rejected input of the same key.
    static boolean isBefore(Suspects suspects, Suspect suspect, Rejection rejection, Bin copy) {
        if (suspect.id.timeMs() != rejection.input().timeMs()) {
            return suspect.id.timeMs() < rejection.input().timeMs();
        }
        if (rejection.offset() != Rejection.NO_OFFSET) {
            return !suspect.isEvent() || suspect.offset() < rejection.offset();
        }
        // No checkpoint falls among the timers or an exchange's records of one time.
        return !suspect.isEvent() && suspects.hasYetToMeet(copy, rejection.input());
    }

    /// Has the inputs that have hung become suspects, and keeps rehearsals from all calls that have.
    static void heed(Suspects suspects, StuckInputs stuck) {
        suspects.list(stuck.all().stream()
                .map(input -> new Suspects.Stuck(
                        input.id(),
                        input.bin(),
                        input.hasHung() ? input.call().failure() : null,
                        input.attempt(),
                        input.phase().parks()))
                .toList());
        stuck.withoutInput().forEach(call -> suspects.barRehearsals(call.bin(), call.timeMs()));
    }

    /// See [Suspects#describe].
    static @Nullable HungCall describe(Suspects suspects, Hang hang, WriterContext context) {
        Suspects.Running call = suspects.describe(hang.failure());
        if (call == null) {
            return null;
        }
        HungCall bare = HungCall.withoutInput(context.writer(), context.presentMs(), call.bin(), call.timeMs(), hang);
        Suspect input = call.input();
        return input == null
                ? bare
                : new HungCall(
                        context.writer(),
                        context.presentMs(),
                        input.bin,
                        input.id.timeMs(),
                        input.id,
                        input.keyId,
                        nameOf(input, context.layout()),
                        call.attempt(),
                        bare.hang());
    }

    static HungCall.Name nameOf(Suspect suspect, Layout layout) {
        return new HungCall.Name(
                suspect.isEvent() ? suspect.offset() : Rejection.NO_OFFSET,
                suspect.describe(layout),
                suspect.keyText(),
                suspect.isInOwnLane(layout) ? suspect.offset() : 0);
    }
}
