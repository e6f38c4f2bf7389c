package dev.tidewater.core.bin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Side;
import dev.tidewater.api.TableTime;
import dev.tidewater.core.input.Intake;
import dev.tidewater.core.input.LaneInput;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.schema.SchemaCatalog;
import dev.tidewater.core.schema.SchemaFact;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.registry.SchemaText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;

class AwaitedSchemaTest {
    private static final Schema KEY =
            SchemaBuilder.record("Key").fields().nullableInt("n", 0).endRecord();

    private static final class Joining implements Job {
        @Override
        public String name() {
            return "job";
        }

        @Override
        public void define(Flow flow, Params params) {
            var text = Codecs.strings();
            var rows = flow.keyedTable("rows", Codecs.registry(Codecs.avro(KEY)), text, TableTime.loadedFirst());
            Side<GenericRecord, String> events =
                    flow.source("in", text, text).by(_ -> new GenericRecordBuilder(KEY).build(), text);
            flow.join("join", events, rows, String::concat);
        }
    }

    /// The change is rejected with no call of a codec, but its key is read to tell the join.
    @Test
    void aTablesRejectedChangeWaitsForTheSchemaOfItsKey() {
        Graph graph = Flow.graphOf(new Joining(), Map.of());
        SchemaCatalog catalog = new SchemaCatalog(List.of());
        graph.schemas().readFrom(catalog.sourceOf("", _ -> {}));
        Layout layout = new Layout(graph, new JobSpec(1, 1, 1, 1, "secret", Map.of("rows", List.of(0L))));
        Stage rows = layout.stage(layout.stageOf(0));
        LaneInput input = new LaneInput(layout, new LaneId(rows.index(), 0), new Signer(layout.spec()));
        List<Integer> channels = new ArrayList<>();
        Bin bin = new Bin(new MapCells(), rows, new AgendaBudget(1 << 20), output -> channels.add(output.channel));
        OneBin.Event tooLarge = new OneBin.Event(
                0, 5, Slice.of(new byte[] {0, 0, 0, 0, 7, 0, 2}), Slice.of(new byte[Graph.MAX_RECORD_BYTES]));
        Supplier<Intake.Outcome> apply = () -> input.intake.apply(bin, input.classify(tooLarge, input.newRecord()), 5);

        assertThat(apply.get()).isEqualTo(Intake.Outcome.COLD);
        assertThat(channels).isEmpty();

        catalog.add(new SchemaFact.Known(7, SchemaText.of(SchemaText.AVRO, KEY.toString())));
        assertThat(apply.get()).isNotEqualTo(Intake.Outcome.COLD);
        assertThat(channels).containsExactly(Stage.REJECTS, Stage.REJECTS + 1);
    }
}
