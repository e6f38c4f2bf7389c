package dev.tidewater.sim.whole;

import static dev.tidewater.sim.world.Scheduler.MS;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.schema.SchemaCatalog;
import dev.tidewater.core.schema.SchemaFact;
import dev.tidewater.core.schema.SchemaWant;
import dev.tidewater.internal.registry.SchemaAwaited;
import dev.tidewater.internal.registry.SchemaSource;
import dev.tidewater.internal.registry.SchemaText;
import dev.tidewater.internal.registry.SinkSchema;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;

/// A schema registry as [WholeJob]'s workers meet it. Producers keep changing their schema, each new one takes a while
/// to fetch, and a few ids are garbage until the operator gives them up.
///
/// All workers share the job's codecs, so their own copies of the schemas are played by moments in which nobody has
/// some. Owners, standbys and replays thus wait at different records.
final class SimRegistry implements SchemaSource {
    private static final Schema NUMBER = Schema.createFixed("Number", null, null, Long.BYTES);
    private static final Schema VALUE = schemaWith(0);

    static final Codec<Long> VALUES =
            Codecs.mapped(Codecs.registry(Codecs.avro(VALUE)), SimRegistry::numberIn, SimRegistry::recordOf);

    private static final int SINKS_ID = 0;
    private static final int FIRST_GARBAGE = 1 << 20;
    private static final long SCHEMA_LIFE_MS = 2_000;
    private static final int KINDS = 3;

    private final Scheduler scheduler;
    private final Dice dice;
    private final SchemaCatalog catalog = new SchemaCatalog(List.of());
    private final SchemaSource settled = catalog.sourceOf(JobVersion.FIRST_ID, this::fetch);
    private final Set<SchemaWant> asked = new HashSet<>();

    /// By an id's remainder.
    private final long[] lackedUntilNs = new long[KINDS];

    SimRegistry(Scheduler scheduler, Dice dice) {
        this.scheduler = scheduler;
        this.dice = dice;
        scheduler.every(300 * MS, () -> {
            if (dice.chance(0.3)) {
                lackedUntilNs[dice.below(KINDS)] = scheduler.nowNs() + dice.scale(1, 600) * MS;
            }
        });
    }

    /// The number comes last, after some fields that the job does not read.
    private static Schema schemaWith(int paddings) {
        SchemaBuilder.FieldAssembler<Schema> fields =
                SchemaBuilder.record("Value").fields();
        for (int i = 0; i < paddings; i++) {
            fields = fields.requiredBoolean("padding" + i);
        }
        return fields.name("number").type(NUMBER).noDefault().endRecord();
    }

    private static long numberIn(GenericRecord record) {
        return ByteBuffer.wrap(((GenericFixed) record.get(0)).bytes()).getLong();
    }

    private static GenericRecord recordOf(long number) {
        GenericRecord record = new GenericData.Record(VALUE);
        record.put(0, new GenericData.Fixed(NUMBER, Codecs.encode(Codecs.longs(), number)));
        return record;
    }

    /// What a producer writes now. Some of the values that the job would reject anyway get an id that is garbage.
    byte[] frame(long value) {
        int id = 1 + (int) ((scheduler.wallMs() - Scheduler.EPOCH_MS) / SCHEMA_LIFE_MS);
        id += value == WholeJob.THROWS && dice.chance(0.1) ? FIRST_GARBAGE : 0;
        int at = 1 + Integer.BYTES + id % KINDS;
        return ByteBuffer.allocate(at + Long.BYTES)
                .putInt(1, id)
                .putLong(at, value)
                .array();
    }

    private void fetch(SchemaWant want) {
        if (want instanceof SchemaWant.Id(int id, String version) && asked.add(want)) {
            SchemaFact fact = id >= FIRST_GARBAGE
                    ? new SchemaFact.GivenUp(id, version)
                    : new SchemaFact.Known(
                            id,
                            SchemaText.of(
                                    SchemaText.AVRO, schemaWith(id % KINDS).toString()));
            boolean isSlow = id >= FIRST_GARBAGE || dice.chance(0.03);
            scheduler.after((isSlow ? dice.scale(500, 6_000) : dice.scale(5, 300)) * MS, () -> {
                scheduler.note(() -> "the job learns " + fact.name());
                catalog.add(fact);
            });
        }
    }

    @Override
    public SchemaText schemaOf(int id) {
        demandAtHand(id);
        return settled.schemaOf(id);
    }

    @Override
    public int idOf(SinkSchema schema) {
        demandAtHand(schema.subject().length());
        return SINKS_ID;
    }

    private void demandAtHand(int id) {
        if (scheduler.nowNs() < lackedUntilNs[id % KINDS]) {
            throw new SchemaAwaited("schema " + id);
        }
    }
}
