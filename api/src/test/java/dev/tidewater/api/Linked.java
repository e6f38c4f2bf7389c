package dev.tidewater.api;

import org.apache.avro.Schema;
import org.apache.avro.specific.SpecificData;
import org.apache.avro.specific.SpecificRecordBase;

/// What Avro's compiler would generate for texts that name a Java class, in short.
public final class Linked extends SpecificRecordBase {
    public static final Schema SCHEMA$ = new Schema.Parser().parse("""
            {"type": "record", "name": "Linked", "namespace": "dev.tidewater.api", "fields": [
              {"name": "link", "type": ["null", {"type": "string", "java-class": "java.net.URI"}]},
              {"name": "sizes", "type": {"type": "map", "values": "int", "java-key-class": "java.io.File"}}]}
            """);

    @SuppressWarnings("UnusedVariable") // Avro looks for it by name.
    private static final SpecificData MODEL$ = new SpecificData();

    private final Object[] values = new Object[2];

    @Override
    public Schema getSchema() {
        return SCHEMA$;
    }

    @Override
    public Object get(int field) {
        return values[field];
    }

    @Override
    public void put(int field, Object value) {
        values[field] = value;
    }
}
