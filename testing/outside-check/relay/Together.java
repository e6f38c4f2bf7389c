import dev.tidewater.api.*;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;

/// [Asking] and [Keeping] in one job, and a source in a registry's format, whose keys count their payments.
public final class Together implements Job {
    private static final Schema PAYMENT = SchemaBuilder.record("Payment").fields()
            .requiredLong("number").name("note").type().stringType().stringDefault("none").endRecord();

    @Override
    public String name() {
        return "relay";
    }

    @Override
    public void define(Flow flow, Params params) {
        new Asking().define(flow, params);
        Keeping.bridge(flow);
        flow.source("payments", Relay.TEXT, Codecs.registry(Codecs.avro(PAYMENT)))
                .map(payment -> payment.get("number") + " " + payment.get("note"))
                .process("count-payments", new Relay.Count(-1))
                .sink("lines", Relay.TEXT);
    }
}
