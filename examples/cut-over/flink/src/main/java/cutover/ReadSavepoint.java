package cutover;

import java.io.PrintWriter;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.common.typeutils.base.array.BytePrimitiveArraySerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.connector.kafka.source.split.KafkaPartitionSplit;
import org.apache.flink.connector.kafka.source.split.KafkaPartitionSplitSerializer;
import org.apache.flink.core.io.SimpleVersionedSerialization;
import org.apache.flink.runtime.state.hashmap.HashMapStateBackend;
import org.apache.flink.state.api.OperatorIdentifier;
import org.apache.flink.state.api.SavepointReader;
import org.apache.flink.state.api.functions.KeyedStateReaderFunction;
import org.apache.flink.util.CloseableIterator;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Writes a Flink savepoint's accounts to a file, and commits its offsets to the job's group. Flink's own commits are
 * made in the background and may fail, so only the savepoint says which input its state has.
 *
 * <p>Its arguments are Kafka's address, the savepoint and the file.
 */
public final class ReadSavepoint {
    private ReadSavepoint() {}

    public static void main(String[] args) throws Exception {
        try (PrintWriter file = new PrintWriter(args[2]);
                CloseableIterator<String> rows = open(args[1])
                        .readKeyedState(OperatorIdentifier.forUid("accounts"), new Rows(), Types.STRING, Types.STRING)
                        .executeAndCollect()) {
            rows.forEachRemaining(file::println);
        }
        Map<TopicPartition, OffsetAndMetadata> offsets = offsetsIn(open(args[1]));
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
            admin.alterConsumerGroupOffsets(OnFlink.GROUP, offsets).all().get();
        }
    }

    private static SavepointReader open(String savepoint) throws Exception {
        return SavepointReader.read(OnFlink.local(), savepoint, new HashMapStateBackend());
    }

    private static Map<TopicPartition, OffsetAndMetadata> offsetsIn(SavepointReader savepoint) throws Exception {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        try (CloseableIterator<byte[]> splits = savepoint
                .readListState(
                        OperatorIdentifier.forUid("payments"),
                        "SourceReaderState",
                        PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO,
                        BytePrimitiveArraySerializer.INSTANCE)
                .executeAndCollect()) {
            while (splits.hasNext()) {
                KafkaPartitionSplit split = SimpleVersionedSerialization.readVersionAndDeSerialize(
                        new KafkaPartitionSplitSerializer(), splits.next());
                // A negative one stands for the partition's start, from which nothing has been read.
                if (split.getStartingOffset() >= 0) {
                    offsets.put(split.getTopicPartition(), new OffsetAndMetadata(split.getStartingOffset()));
                }
            }
        }
        return offsets;
    }

    private static final class Rows extends KeyedStateReaderFunction<String, String> {
        private transient ValueState<Tuple2<Long, Long>> state;

        @Override
        public void open(OpenContext context) {
            state = getRuntimeContext().getState(OnFlink.account());
        }

        @Override
        public void readKey(String account, Context context, Collector<String> out) throws Exception {
            out.collect(state.value().f0 + " " + state.value().f1 + " " + account);
        }
    }
}
