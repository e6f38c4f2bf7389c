package curious;

import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.specific.SpecificData;
import org.apache.avro.specific.SpecificRecordBase;

/** Has the members that Avro's compiler gives a class. */
public class Speed extends SpecificRecordBase {
    public static final Schema SCHEMA$ =
            SchemaBuilder.record("curious.Speed").fields().requiredLong("kmh").endRecord();
    private static final SpecificData MODEL$ = new SpecificData();

    private Object kmh = 88L;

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
        return kmh;
    }

    @Override
    public void put(int field, Object value) {
        kmh = value;
    }
}
