package dev.tidewater.core.ledger;

import static dev.tidewater.core.ledger.Script.A;
import static dev.tidewater.core.ledger.Script.B;
import static dev.tidewater.core.ledger.Script.BIN;
import static dev.tidewater.core.ledger.Script.C;
import static dev.tidewater.core.ledger.Script.assign;
import static dev.tidewater.core.ledger.Script.evicted;
import static dev.tidewater.core.ledger.Script.fenced;
import static dev.tidewater.core.ledger.Script.released;
import static dev.tidewater.core.ledger.Script.scanned;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tidewater.core.ledger.Transfer.Fate;
import dev.tidewater.core.model.Json;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TransfersTest {
    private static final Transfer.Cause STEP = new Transfer.Cause(7, 3, 1_000);

    private final LaneLedger ledger = new LaneLedger(Script.LAYOUT, Script.LANE);

    @BeforeEach
    void commitAStepFromAToB() {
        apply(
                new LedgerRecord.Term(1),
                assign(1, A),
                new LedgerRecord.Assign(1, BIN, new Tenure(2, B, Tenure.AT_ONCE), STEP));
    }

    @Test
    void releaseIsRememberedThroughATakeoverAndASummary() {
        apply(released(1, 40, 41), evicted(B), assign(3, C), fenced(B), scanned(3, 90));

        LaneLedger copy = new LaneLedger(Script.LAYOUT, Script.LANE);
        copy.load(Json.read(Json.write(ledger.snapshot()), LaneLedger.Snapshot.class));
        assertThat(copy.transfer(0)).isEqualTo(new Transfer(STEP, 2, Fate.RELEASED, 40, 41));
        assertThat(copy.transfer(1)).isNull();
    }

    @Test
    void binOfAFencedOwnerArrivesOnlyWithTheScan() {
        apply(evicted(A), fenced(A));
        assertThat(ledger.transfer(0)).isEqualTo(new Transfer(STEP, 2, Fate.AWAITED, 0, 0));

        apply(scanned(2, 55));
        assertThat(ledger.transfer(0)).isEqualTo(new Transfer(STEP, 2, Fate.TAKEN_OVER, 0, 55));
    }

    @Test
    void releaseAfterTheDestinationsFenceIsNotAnArrival() {
        apply(evicted(B), assign(3, A), fenced(B), released(1, 40, 40));

        assertThat(ledger.transfer(0)).isEqualTo(new Transfer(STEP, 2, Fate.LOST, 0, 0));
    }

    @Test
    void recordsThatWereStoredWithoutTransfersAreRead() {
        ObjectNode summary = Json.read(Json.write(ledger.snapshot()), ObjectNode.class);
        assertThat(summary.remove("transfers")).hasSize(1);
        ledger.load(Json.read(Json.write(summary), LaneLedger.Snapshot.class));
        String assign = """
                {"type":"Assign","term":1,"bins":"0",
                 "tenure":{"generation":3,"writer":{"id":3,"worker":"c","thread":0},"plannedMs":0}}""";
        apply(Json.read(assign.getBytes(UTF_8), LedgerRecord.class));

        assertThat(ledger.status(0).tenures()).extracting(Tenure::writer).containsExactly(A, B, C);
        assertThat(ledger.transfer(0)).isNull();
    }

    private void apply(LedgerRecord... records) {
        assertThat(Stream.of(records).map(ledger::apply)).allMatch(LaneLedger.Verdict::valid);
    }
}
