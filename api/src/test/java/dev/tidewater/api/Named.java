package dev.tidewater.api;

import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.specific.SpecificRecordBase;

/// What Avro's compiler would generate, in short.
public final class Named extends SpecificRecordBase {
    public static final Schema SCHEMA$ = SchemaBuilder.record("Named")
            .namespace("dev.tidewater.api")
            .fields()
            .requiredString("name")
            .endRecord();

    private Object name;

    @Override
    public Schema getSchema() {
        return SCHEMA$;
    }

    @Override
    public Object get(int field) {
        return name;
    }

    @Override
    public void put(int field, Object value) {
        name = value;
    }
}
