import com.google.protobuf.Int64Value;
import dev.tidewater.api.*;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;

/// Reads numbers as Avro and as Protobuf, and writes each key's sum in a registry's format.
public final class Mixed implements Job {
    static final Schema PAYMENT = SchemaBuilder.record("Payment").fields().requiredLong("number").endRecord();

    public String name() {
        return "mixed";
    }

    public void define(Flow flow, Params params) {
        var text = Codecs.strings();
        var protobuf = Codecs.registry(Codecs.protobuf(Int64Value.getDefaultInstance()));
        var payments = flow.source("payments", text, Codecs.registry(Codecs.avro(PAYMENT))).map(payment -> (Long) payment.get("number"));
        var numbers = flow.source("numbers", text, protobuf).map(Int64Value::getValue);
        var sums = flow.merge("both", text, payments.byKey(Codecs.longs()), numbers.byKey(Codecs.longs()))
                .map(either -> switch (either) {
                    case Either.Left<Long, Long>(Long number) -> number;
                    case Either.Right<Long, Long>(Long number) -> number;
                })
                .aggregate("sum", Aggregate.reduce(Codecs.longs(), Long::sum));
        String field = params.text("field", "sum");
        Schema sum = SchemaBuilder.record("Sum").fields().requiredLong(field).endRecord();
        sums.<GenericRecord>map(value -> new GenericRecordBuilder(sum).set(field, value).build()).sink("sums", Codecs.registry(Codecs.avro(sum)));
        if (params.integer("protobuf-sink", 0) == 1) {
            sums.map(Int64Value::of).sink("plain-sums", protobuf);
        }
    }
}
