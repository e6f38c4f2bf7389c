package cutover;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * The job that is replaced. It answers each payment with its account's count and balance, exactly once.
 *
 * <p>Its arguments are Kafka's address and a folder. Once that has a file named stop, it does what `flink stop` does.
 */
public final class OnFlink {
    static final String GROUP = "balances-on-flink";

    private OnFlink() {}

    static ValueStateDescriptor<Tuple2<Long, Long>> account() {
        return new ValueStateDescriptor<>("account", Types.TUPLE(Types.LONG, Types.LONG));
    }

    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[1]);
        StreamExecutionEnvironment env = local();
        env.enableCheckpointing(1_000);
        KafkaSource<Tuple2<String, String>> payments = KafkaSource.<Tuple2<String, String>>builder()
                .setBootstrapServers(args[0])
                .setTopics("payments")
                .setGroupId(GROUP)
                .setStartingOffsets(OffsetsInitializer.earliest())
                .setDeserializer(new Reader())
                .build();
        KafkaSink<Tuple2<String, String>> balances = KafkaSink.<Tuple2<String, String>>builder()
                .setBootstrapServers(args[0])
                .setRecordSerializer(new Writer())
                .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
                .setTransactionalIdPrefix(GROUP)
                .setProperty("transaction.timeout.ms", "600000")
                .build();
        env.fromSource(payments, WatermarkStrategy.noWatermarks(), "payments")
                .uid("payments")
                .keyBy(payment -> payment.f0, Types.STRING)
                .process(new Booking())
                .uid("accounts")
                .sinkTo(balances);

        JobClient job = env.executeAsync("balances");
        while (!Files.exists(folder.resolve("stop"))) {
            Thread.sleep(100);
        }
        String target = folder.resolve("savepoints").toUri().toString();
        System.out.println(job.stopWithSavepoint(false, target, SavepointFormatType.CANONICAL).get());
        System.exit(0);
    }

    /** A cluster in this process, which listens only on loopback. */
    static StreamExecutionEnvironment local() {
        return StreamExecutionEnvironment.createLocalEnvironment(
                2,
                Configuration.fromMap(Map.of(
                        "rest.bind-address", "127.0.0.1",
                        "jobmanager.bind-host", "127.0.0.1",
                        "taskmanager.bind-host", "127.0.0.1")));
    }

    private static final class Booking
            extends KeyedProcessFunction<String, Tuple2<String, String>, Tuple2<String, String>> {
        private transient ValueState<Tuple2<Long, Long>> state;

        @Override
        public void open(OpenContext context) {
            state = getRuntimeContext().getState(account());
        }

        @Override
        public void processElement(Tuple2<String, String> payment, Context context, Collector<Tuple2<String, String>> out)
                throws Exception {
            Tuple2<Long, Long> before = state.value() == null ? Tuple2.of(0L, 0L) : state.value();
            Tuple2<Long, Long> after = Tuple2.of(before.f0 + 1, before.f1 + Long.parseLong(payment.f1));
            state.update(after);
            out.collect(Tuple2.of(payment.f0, after.f0 + " " + after.f1));
        }
    }

    private static final class Reader implements KafkaRecordDeserializationSchema<Tuple2<String, String>> {
        @Override
        public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<Tuple2<String, String>> out) {
            out.collect(Tuple2.of(new String(record.key(), UTF_8), new String(record.value(), UTF_8)));
        }

        @Override
        public TypeInformation<Tuple2<String, String>> getProducedType() {
            return Types.TUPLE(Types.STRING, Types.STRING);
        }
    }

    private static final class Writer implements KafkaRecordSerializationSchema<Tuple2<String, String>> {
        @Override
        public ProducerRecord<byte[], byte[]> serialize(Tuple2<String, String> answer, KafkaSinkContext context, Long timeMs) {
            return new ProducerRecord<>("balances", null, timeMs, answer.f0.getBytes(UTF_8), answer.f1.getBytes(UTF_8));
        }
    }
}
