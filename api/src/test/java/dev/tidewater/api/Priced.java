package dev.tidewater.api;

import java.nio.ByteBuffer;
import java.time.LocalDate;
import org.apache.avro.Conversions;
import org.apache.avro.Schema;
import org.apache.avro.data.TimeConversions;
import org.apache.avro.specific.SpecificData;
import org.apache.avro.specific.SpecificRecordBase;

/// What Avro's compiler would generate for decimals with its default options, in short.
public final class Priced extends SpecificRecordBase {
    public static final Schema SCHEMA$ = new Schema.Parser().parse("""
            {"type": "record", "name": "Priced", "namespace": "dev.tidewater.api", "fields": [
              {"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}},
              {"name": "tip", "type": ["null", {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}]},
              {"name": "day", "type": ["null", {"type": "int", "logicalType": "date"}]}]}
            """);

    private static final SpecificData MODEL$ = new SpecificData();

    static {
        MODEL$.addLogicalTypeConversion(new Conversions.DecimalConversion());
        MODEL$.addLogicalTypeConversion(new TimeConversions.DateConversion());
    }

    private ByteBuffer price;
    private ByteBuffer tip;
    private LocalDate day;

    @Override
    public SpecificData getSpecificData() {
        return MODEL$;
    }

    @Override
    public Schema getSchema() {
        return SCHEMA$;
    }

    @Override
    public Object get(int field) {
        return switch (field) {
            case 0 -> price;
            case 1 -> tip;
            default -> day;
        };
    }

    @Override
    public void put(int field, Object value) {
        switch (field) {
            case 0 -> price = (ByteBuffer) value;
            case 1 -> tip = (ByteBuffer) value;
            default -> day = (LocalDate) value;
        }
    }
}
