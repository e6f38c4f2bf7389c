import com.google.protobuf.Int64Value;
import com.sun.management.ThreadMXBean;
import dev.tidewater.api.*;
import dev.tidewater.internal.registry.*;
import dev.tidewater.core.schema.*;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.*;
import java.util.function.IntToLongFunction;
import org.apache.avro.*;
import org.apache.avro.generic.*;

/// What a registry's codec adds to its plain one, in thread CPU time and bytes allocated for each record.
/// `java -cp 'LIB/*' Cost.java`
public class Cost {
    static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final int RECORDS = 1_024;

    record Case(String name, int times, long sum, IntToLongFunction call) {}

    static Schema schema(int fields, int edition) {
        var all = SchemaBuilder.record("Fix").fields();
        if (edition > 0) all = all.nullableInt("extra" + edition, 1);
        for (int i = 0; i < fields; i++) all = i % 5 == 4 ? all.nullableString("f" + i, "vehicle-7") : all.nullableLong("f" + i, 1234567);
        return all.endRecord();
    }

    static <T> Codec<T> framed(Codec<T> plain, SchemaCatalog catalog) {
        Schemas schemas = new Schemas();
        schemas.readFrom(catalog.sourceOf("", _ -> {}));
        Codec<T> codec = schemas.during(() -> Schemas.underSubject("s", () -> Codecs.registry(plain).forUse(Use.SINK)));
        catalog.add(new SchemaFact.Registered(schemas.written().getFirst().name(), "s", 1_000_000));
        catalog.add(new SchemaFact.Known(1_000_000, schemas.written().getFirst().schema()));
        return codec;
    }

    static byte[] frame(int id, byte[] body) {
        return ByteBuffer.allocate(5 + body.length).put((byte) 0).putInt(id).put(body).array();
    }

    static void avro(List<Case> cases, int fields) {
        Schema own = schema(fields, 0);
        Codec<GenericRecord> plain = Codecs.avro(own).forUse(Use.SOURCE);
        SchemaCatalog catalog = new SchemaCatalog(List.of());
        Codec<GenericRecord> framed = framed(plain, catalog);
        GenericRecord value = new GenericRecordBuilder(own).build();
        byte[] bare = Codecs.encode(plain, value), same = Codecs.encode(framed, value);
        int times = 2_000_000 / fields;
        String name = "Avro, " + fields + " fields: ";
        cases.add(new Case(name + "read, plain", times, 1234567, _ -> (Long) Codecs.decode(plain, bare).get(0)));
        cases.add(new Case(name + "read, its own schema", times, 1234567, _ -> (Long) Codecs.decode(framed, same).get(0)));
        for (int ids : new int[] {10, 100, 1000}) {
            byte[][] records = new byte[RECORDS][];
            for (int i = 0; i < RECORDS; i++) {
                int id = 1 + i % ids;
                Schema other = schema(fields, id);
                catalog.add(new SchemaFact.Known(id, SchemaText.of("AVRO", other.toString())));
                records[i] = frame(id, Codecs.encode(Codecs.avro(other), new GenericRecordBuilder(other).build()));
            }
            cases.add(new Case(name + "read, " + ids + " others in turn", times, 1234567, i -> (Long) Codecs.decode(framed, records[i % RECORDS]).get(0)));
        }
        cases.add(writing(name + "write, plain", times, plain, value, bare.length));
        cases.add(writing(name + "write, with id", times, framed, value, bare.length + 5));
    }

    static <T> Case writing(String name, int times, Codec<T> codec, T value, int length) {
        ByteWriter out = new ByteWriter();
        return new Case(name, times, length, _ -> { out.truncate(0); codec.encode(value, out); return out.length(); });
    }

    public static void main(String[] args) {
        List<Case> cases = new ArrayList<>();
        avro(cases, 10);
        avro(cases, 100);
        Codec<Int64Value> plain = Codecs.protobuf(Int64Value.of(0)), framed = framed(plain, new SchemaCatalog(List.of()));
        byte[] bare = Codecs.encode(plain, Int64Value.of(42)), headed = Codecs.encode(framed, Int64Value.of(42));
        cases.add(new Case("Protobuf: read, plain", 2_000_000, 42, _ -> Codecs.decode(plain, bare).getValue()));
        cases.add(new Case("Protobuf: read, with id", 2_000_000, 42, _ -> Codecs.decode(framed, headed).getValue()));
        Map<String, String> rows = new LinkedHashMap<>();
        for (int round = -2; round < 3; round++) {
            for (Case each : cases) {
                long ns = THREAD.getCurrentThreadCpuTime(), bytes = THREAD.getCurrentThreadAllocatedBytes(), sum = 0;
                for (int i = 0; i < each.times; i++) sum += each.call.applyAsLong(i);
                if (sum != each.sum * each.times) throw new AssertionError(each.name);
                String figures = "%7d ns %6d B".formatted(
                        (THREAD.getCurrentThreadCpuTime() - ns) / each.times, (THREAD.getCurrentThreadAllocatedBytes() - bytes) / each.times);
                if (round >= 0) rows.merge(each.name, figures, String::concat);
            }
        }
        rows.forEach((name, figures) -> System.out.printf("%-46s%s%n", name, figures));
    }
}
