package dev.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Partition;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// Sends what Kafka's producer sends once a deposed leader has told it that its batch is out of order. A
/// producer with two equal events can send the same bytes, so no reader may drop the second. Only a job can, by an id.
@Tag("slow")
class RenumberedBatchTest extends OnSharedBrokers {
    @Test
    void aBatchThatIsSentAgainInANewEpochIsTwoInputs() {
        Partition partition = rig.partition();
        SimpleRecord once = new SimpleRecord(System.currentTimeMillis(), "once".getBytes(UTF_8));
        for (short epoch = 0; epoch < 2; epoch++) {
            send(partition, MemoryRecords.withIdempotentRecords(Compression.NONE, 77_777, epoch, 0, once));
        }
        assertThat(rig.readAll(rig.open(), partition, 0))
                .as("the inputs that a lane gets")
                .containsExactly("once", "once");
    }

    /// A partition that has just been added refuses batches until its leader is ready, and so may miss the first. A
    /// stock
    /// Kafka then takes the second in its place, which is why Tidewater adds none to a topic that producers write.
    @Test
    void aProducersSecondBatchCannotTakeThePlaceOfItsFirst() {
        Partition partition = rig.partition();
        assertThat(rig.readAll(rig.open(), partition, 0)).isEmpty();
        for (int sequence : List.of(1, 1, 0, 1)) {
            SimpleRecord record = new SimpleRecord(System.currentTimeMillis(), ("batch " + sequence).getBytes(UTF_8));
            var _ = isTaken(
                    partition,
                    MemoryRecords.withIdempotentRecords(Compression.NONE, 88_888, (short) 0, sequence, record));
        }
        assertThat(rig.readAll(rig.open(), partition, 0))
                .as("the inputs that a new lane gets")
                .containsExactly("batch 0", "batch 1");
    }

    private void send(Partition partition, MemoryRecords batch) {
        rig.await(() -> isTaken(partition, batch));
    }

    private boolean isTaken(Partition partition, MemoryRecords batch) {
        var data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs((int) Rig.TIMEOUT.toMillis());
        data.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(partition.topic())
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData().setRecords(batch))));
        ProduceRequest request = ProduceRequest.builder(data).build((short) 11);
        RequestHeader header = new RequestHeader(request.apiKey(), request.version(), "stock", 0);
        byte[] bytes = Utils.toArray(request.serializeWithHeader(header));
        Node leader = brokers.topics
                .describe(partition.topic())
                .partitions()
                .getFirst()
                .leader();
        try (Socket socket = new Socket(leader.host(), leader.port())) {
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            out.writeInt(bytes.length);
            out.write(bytes);
            DataInputStream in = new DataInputStream(socket.getInputStream());
            return AbstractResponse.parseResponse(ByteBuffer.wrap(in.readNBytes(in.readInt())), header)
                    .errorCounts()
                    .containsKey(Errors.NONE);
        } catch (IOException _) {
            return false;
        }
    }
}
