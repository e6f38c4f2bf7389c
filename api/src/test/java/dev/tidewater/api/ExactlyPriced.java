package dev.tidewater.api;

import java.math.BigDecimal;
import org.apache.avro.Conversions;
import org.apache.avro.Schema;
import org.apache.avro.specific.SpecificData;
import org.apache.avro.specific.SpecificRecordBase;

/// What Avro's compiler would generate with `enableDecimalLogicalType`, in short.
public final class ExactlyPriced extends SpecificRecordBase {
    public static final Schema SCHEMA$ = new Schema.Parser().parse("""
            {"type": "record", "name": "ExactlyPriced", "namespace": "dev.tidewater.api", "fields": [
              {"name": "tip", "type": ["null", {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}]}]}
            """);

    private static final SpecificData MODEL$ = new SpecificData();

    static {
        MODEL$.addLogicalTypeConversion(new Conversions.DecimalConversion());
    }

    private BigDecimal tip;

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
        return tip;
    }

    @Override
    public void put(int field, Object value) {
        tip = (BigDecimal) value;
    }
}
