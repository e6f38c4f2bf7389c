package dev.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.log.Partition;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// A real broker behind a gateway that offers no markers, and of other requests only the oldest versions that will do.
@Tag("slow")
class OlderVersionsTest {
    private static final Map<ApiKeys, Integer> NEWEST = Map.of(
            ApiKeys.WRITE_TXN_MARKERS, -1,
            ApiKeys.METADATA, 10,
            ApiKeys.PRODUCE, 7,
            ApiKeys.LIST_OFFSETS, 4,
            ApiKeys.OFFSET_FOR_LEADER_EPOCH, 3,
            ApiKeys.INIT_PRODUCER_ID, 1,
            ApiKeys.FIND_COORDINATOR, 2,
            ApiKeys.ADD_PARTITIONS_TO_TXN, 1,
            ApiKeys.END_TXN, 1);

    @Test
    void aJobFencesByTransactionAndItsRecordsComeBack() throws IOException {
        try (Brokers brokers = new Brokers(1, Map.of(), Map.of());
                Rig rig = new Rig(brokers);
                LossyLink gateway = new LossyLink(brokers.config, OlderVersionsTest::narrowVersions)) {
            assertThatThrownBy(() -> FenceSelfTest.run(gateway.config, "job"))
                    .hasMessageContaining("does not offer WriteTxnMarkers");
            assertThat(FenceSelfTest.choose(gateway.config, "job")).isEqualTo(Fencing.TRANSACTION);

            Partition partition = rig.partition();
            KafkaLog log = rig.open(gateway.config);
            rig.write(log, partition, "one", "two");
            assertThat(rig.readAll(log, partition, 0)).containsExactly("one", "two");
            assertThat(rig.join(log.provenEnd(partition))).isEqualTo(2);
            assertThat(rig.join(log.leadersEnd(partition))).isEqualTo(2);
        }
    }

    /// The first answer is to ApiVersions: an id, an error code, a count, and each request's key and two versions.
    private static void narrowVersions(Socket broker, Socket client) throws IOException {
        DataInputStream in = new DataInputStream(broker.getInputStream());
        ByteBuffer answer = ByteBuffer.wrap(in.readNBytes(in.readInt()));
        for (int at = 10; at < 10 + 6 * answer.getInt(6); at += 6) {
            Integer newest = NEWEST.get(ApiKeys.forId(answer.getShort(at)));
            if (newest != null) {
                answer.putShort(at + 4, newest.shortValue());
            }
        }
        DataOutputStream out = new DataOutputStream(client.getOutputStream());
        out.writeInt(answer.limit());
        out.write(answer.array());
    }
}
