package dev.tidewater.testkit.workload;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Int64Value;
import dev.tidewater.api.Aggregate;
import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.TableTime;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.Windows;
import java.time.Duration;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;

/// Has a schema registry's codecs at every edge. Each reading gives its key's sum so far.
///
/// ```
/// readings (Avro) ─ sum ─┬─► sums (Avro)
///                        ├─ by one of 64 groups ─ window ─► counts (Protobuf)
///                        └─ with `tables`: rates (shared), accounts (keyed) ─► billed (Avro, with Avro keys)
/// parcels (bridged, Protobuf) ─► shipped (Protobuf)
/// ```
public final class SchemasJob implements Job {
    public static final String NAME = "schemas";
    public static final String READINGS = "readings";
    public static final String PARCELS = "parcels";
    public static final String RATES = "rates";
    public static final String ACCOUNTS = "accounts";
    public static final String SUMS = "sums";
    public static final String COUNTS = "counts";
    public static final String SHIPPED = "shipped";
    public static final String BILLED = "billed";

    /// That of its readings and of its tables' rows.
    public static final Schema READING = SchemaBuilder.record("Reading")
            .fields()
            .requiredLong("amount")
            .nullableLong("dueMs", 0)
            .endRecord();

    public static final Schema ACCOUNT =
            SchemaBuilder.record("Account").fields().requiredString("name").endRecord();

    private static final Codec<String> TEXT = Codecs.strings();
    private static final Codec<GenericRecord> READINGS_CODEC = Codecs.registry(Codecs.avro(READING));
    private static final Codec<GenericRecord> ACCOUNTS_CODEC = Codecs.registry(Codecs.avro(ACCOUNT));
    private static final Codec<Long> NUMBERS = Codecs.mapped(
            Codecs.registry(Codecs.protobuf(Int64Value.getDefaultInstance())), Int64Value::getValue, Int64Value::of);

    /// That of its sums, which changes with the parameter `edition`.
    public static Schema sumIn(long edition) {
        return SchemaBuilder.record("Sum")
                .fields()
                .requiredLong("dueMs")
                .requiredLong("amount")
                .requiredLong("sum")
                .nullableLong("edition" + edition, edition)
                .endRecord();
    }

    @Override
    public String name() {
        return NAME;
    }

    @Override
    public void define(Flow flow, Params params) {
        Schema sum = sumIn(params.integer("edition", 1));
        KeyedStream<String, GenericRecord> readings = flow.source(READINGS, TEXT, READINGS_CODEC);
        readings.process("sum", new Summing(sum)).sink(SUMS, Codecs.registry(Codecs.avro(sum)));
        readings.map(SchemasJob::amountOf)
                .keyBy("groups", amount -> "g" + amount % 64, TEXT, Codecs.longs())
                .window("counts", Windows.tumbling(Duration.ofSeconds(1)), Aggregate.count())
                .map(window -> window.value())
                .sink(COUNTS, NUMBERS);
        flow.bridge(PARCELS, TEXT, NUMBERS, BridgeTime.arrival()).sink(SHIPPED, NUMBERS);
        if (params.integer("tables", 0) == 1) {
            bill(flow, readings);
        }
    }

    private static void bill(Flow flow, KeyedStream<String, GenericRecord> readings) {
        var rates = flow.sharedTable(RATES, TEXT, READINGS_CODEC);
        var accounts = flow.keyedTable(ACCOUNTS, ACCOUNTS_CODEC, READINGS_CODEC, TableTime.loadedFirst());
        var priced = readings.join("priced", rates, (_, _) -> "rate", (each, rate) -> amountOf(each) * amountOf(rate));
        flow.join(
                        "billing",
                        priced.by(price -> accountOf("a" + price % 3), Codecs.longs()),
                        accounts,
                        (price, account) -> price + amountOf(account))
                .mapWithKey((account, bill) -> List.of(
                        account,
                        new GenericRecordBuilder(READING).set("amount", bill).build()))
                .sink(BILLED, List::getLast, READINGS_CODEC)
                .key(List::getFirst, ACCOUNTS_CODEC);
    }

    public static GenericRecord accountOf(String name) {
        return new GenericRecordBuilder(ACCOUNT).set("name", name).build();
    }

    private static long amountOf(GenericRecord reading) {
        return (Long) reading.get("amount");
    }

    private record Summing(Schema schema) implements KeyedFunction<String, GenericRecord, GenericRecord> {
        private static final ValueState<Long> SUM = new ValueState<>("sum", Codecs.longs());

        @Override
        public List<State> states() {
            return List.of(SUM);
        }

        @Override
        public void onEvent(GenericRecord reading, Context<String, GenericRecord> context) {
            long sum = requireNonNullElse(context.get(SUM), 0L) + amountOf(reading);
            context.put(SUM, sum);
            context.emit(new GenericRecordBuilder(schema)
                    .set("dueMs", reading.get("dueMs"))
                    .set("amount", amountOf(reading))
                    .set("sum", sum)
                    .build());
        }
    }
}
