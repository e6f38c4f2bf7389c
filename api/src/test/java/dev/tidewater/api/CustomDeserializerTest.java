package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.tidewater.internal.graph.Rules;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/// A field's deserializer may read its part of a document through the parser's codec.
class CustomDeserializerTest {
    private static final String ORDER = "{\"buyer\":{\"name\":\"Ann\"},\"count\":2}";

    static final class Name extends JsonDeserializer<String> {
        @Override
        public String deserialize(JsonParser json, DeserializationContext context) throws IOException {
            JsonNode node = json.getCodec().readTree(json);
            return node.path("name").asText();
        }
    }

    record Order(@JsonDeserialize(using = Name.class) String buyer, int count) {}

    @Test
    void itReadsATree() {
        assertThat(read(Codecs.json(Order.class), ORDER)).isEqualTo(new Order("Ann", 2));
        assertThat(read(Codecs.json(Order.class), "{\"buyer\":7,\"count\":2}")).isEqualTo(new Order("", 2));
    }

    @Test
    void textAfterTheDocumentIsStillRejected() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> read(Codecs.json(Order.class), ORDER + " 1"))
                .withMessageContaining("Trailing token");
    }

    @Test
    void inputOfEarlierRulesIsRejectedAgainInAReplay() {
        Codec<Order> earlier = Rules.during(Rules.FOURTH, () -> Codecs.json(Order.class));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> read(earlier, ORDER))
                .withMessageContaining("Trailing token");
    }

    static final class Quoted extends JsonDeserializer<Long> {
        @Override
        public Long deserialize(JsonParser json, DeserializationContext context) throws IOException {
            return ((ObjectMapper) json.getCodec()).readValue(json.getText(), Long.class);
        }
    }

    record Price(@JsonDeserialize(using = Quoted.class) Long cents) {}

    @Test
    void aStringThatItHasParsedLosesNoTrailingText() {
        Codec<Price> codec = Codecs.json(Price.class).forUse(Use.SOURCE);
        assertThat(Codecs.decode(codec, "{\"cents\":\"1\"}".getBytes(UTF_8))).isEqualTo(new Price(1L));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Codecs.decode(codec, "{\"cents\":\"1 250 000\"}".getBytes(UTF_8)));
    }

    private static Order read(Codec<Order> codec, String json) {
        return Codecs.decode(codec.forUse(Use.SOURCE), json.getBytes(UTF_8));
    }
}
