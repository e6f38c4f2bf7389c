package dev.tidewater.core.worker;

import static dev.tidewater.core.worker.WorkerRig.BIN;
import static dev.tidewater.core.worker.WorkerRig.OTHER;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.graph.Edition;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.Formats;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ResetFieldsTest {
    static final class Mean {
        public long sum;
        long count;
    }

    private final State state = stateOfFirstEdition();
    private final WorkerRig rig = new WorkerRig(
            new EchoAndRing() {
                @Override
                public List<State> states() {
                    return List.of(state);
                }

                @Override
                public void onEvent(byte[] value, Context<byte[], Long> context) {}

                @Override
                public void onTimer(long tag, Context<byte[], Long> context) {}
            },
            Formats.FIRST);

    @Test
    void theOwnerOfTheFirstBinNamesAFieldThatStateDoesNotKeep() {
        rig.assign(1, SELF, Tenure.AT_ONCE);
        rig.append(10, 1);
        rig.pass(2_000);

        assertThat(rig.problems())
                .singleElement()
                .asString()
                .contains("state 'mean'", "may reset [count]", "transient");
        assertThat(rig.values("echoes")).hasSize(1);
    }

    @Test
    void aFollowerDoesNotRepeatIt() {
        rig.assign(1, OTHER, Tenure.AT_ONCE);
        rig.record(new LedgerRecord.Follow(1, BIN, SELF));
        rig.pass(2_000);

        assertThat(rig.problems()).isEmpty();
    }

    private static State stateOfFirstEdition() {
        ClassLoader jar = new ClassLoader(ResetFieldsTest.class.getClassLoader()) {};
        Edition.FIRST.assignTo(jar);
        Supplier<?> inJar = (Supplier<?>) Proxy.newProxyInstance(
                jar, new Class<?>[] {Supplier.class}, (_, _, _) -> new ValueState<>("mean", Codecs.json(Mean.class)));
        return (State) inJar.get();
    }
}
