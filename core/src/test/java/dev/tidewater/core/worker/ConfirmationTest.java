package dev.tidewater.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Partitioning;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.message.CoordinatorMessage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfirmationTest {
    private record Echo(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings(), Partitioning.JAVA)
                    .sink("out", Codecs.strings());
        }
    }

    /// The two may share a machine.
    @ParameterizedTest
    @CsvSource({"7200000, 1", "3600000, 0"})
    void aWriterAndOneBrokerConfirmNoStampWithoutTheLeader(long leadersMs, int answers) {
        WorkerRig rig = new WorkerRig(new Echo("job"));
        Partition out = new Partition("out", 0);
        rig.log.knowsOneBroker = true;
        rig.assign(1, WorkerRig.SELF, Tenure.AT_ONCE);
        rig.append(7_200_000, 1);
        rig.pass(400);
        assertThat(rig.topics.of(out)).isEmpty();

        rig.leader.messages.add(new CoordinatorMessage.AgreedTime(leadersMs, null));
        rig.pass(400);
        assertThat(rig.topics.of(out)).hasSize(answers);
    }
}
