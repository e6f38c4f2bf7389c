package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.Value;
import dev.tidewater.api.json.ShownJson;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;

class ShownJsonTest {
    static class Model {
        final float[] speeds = {0.1f, Float.NaN};
        final transient int cache = 1;
    }

    static final class History extends Model {
        final Map<Cell, Optional<Instant>> seen = Map.of(new Cell(1), Optional.of(Instant.EPOCH));
        final byte[] hash = {10};
    }

    record Cell(int x) {}

    @Test
    void aClassIsShownByItsFields() {
        assertThat(ShownJson.of(new History())).hasToString("""
                {"speeds":[0.1,"NaN"],"seen":{"{\\"x\\":1}":"1970-01-01T00:00:00Z"},"hash":"0a"}""");
    }

    @Test
    void avroAndProtobufAreShownByTheirSchemas() {
        var fix = new GenericRecordBuilder(
                SchemaBuilder.record("Fix").fields().nullableLong("at", 7).endRecord());
        assertThat(ShownJson.of(List.of(
                        fix.build(), Value.newBuilder().setStringValue("a").build())))
                .hasToString("""
                [{"at":7},{"string_value":"a"}]""");
    }

    @Test
    void aValueThatContainsItselfIsRefused() {
        List<Object> outer = new ArrayList<>();
        outer.add(new Object[] {outer});
        assertThatIllegalArgumentException().isThrownBy(() -> ShownJson.of(outer));
    }
}
