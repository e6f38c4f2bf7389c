import dev.tidewater.api.*;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;

/// Reads payments in a registry's format, and lists each key's count and last payment. A later stage counts them again.
public final class Registered implements Job {
    static final Schema PAYMENT = SchemaBuilder.record("Payment").fields()
            .requiredLong("number").name("note").type().stringType().stringDefault("none").endRecord();
    static final Schema LINE = SchemaBuilder.record("Line").fields().requiredString("text").endRecord();

    public String name() {
        return "registered";
    }

    public void define(Flow flow, Params params) {
        var text = Codecs.strings();
        var lines = flow.source("payments", text, Codecs.registry(Codecs.avro(PAYMENT))).process("count", new Count());
        lines.<GenericRecord>map(line -> new GenericRecordBuilder(LINE).set("text", line).build()).sink("lines", Codecs.registry(Codecs.avro(LINE)));
        lines.keyBy("all", _ -> "all", text, text).aggregate("again", Aggregate.count()).map(String::valueOf).sink("counts", text);
    }

    private record Count() implements KeyedFunction<String, GenericRecord, String> {
        static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());

        public java.util.List<State> states() {
            return java.util.List.of(COUNT);
        }

        public void onEvent(GenericRecord payment, Context<String, String> context) {
            Long before = context.get(COUNT);
            long count = before == null ? 1 : before + 1;
            context.put(COUNT, count);
            context.emit(payment.get("number") + " " + payment.get("note") + " " + count);
        }
    }
}
