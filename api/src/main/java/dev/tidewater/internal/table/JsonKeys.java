package dev.tidewater.internal.table;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/// Tells which keys of a shared table are spellings of one JSON value.
///
/// It does not go by the job's class. All versions of a job share the rows, and a class that leaves out a property
/// would
/// merge keys that a later version tells apart.
public final class JsonKeys {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private JsonKeys() {}

    /// The one spelling with sorted properties, of which none is null, and with no spaces, needless escapes or trailing
    /// zeros. What is not JSON stays as it is.
    public static byte[] plain(byte[] key) {
        try {
            JsonNode tree = JSON.readTree(key);
            return tree.isMissingNode() ? key : JSON.writeValueAsBytes(plain(tree));
        } catch (IOException | NumberFormatException | ArithmeticException _) {
            return key;
        }
    }

    private static JsonNode plain(JsonNode node) {
        if (node.isObject()) {
            Map<String, JsonNode> sorted = new TreeMap<>();
            node.properties().forEach(each -> sorted.put(each.getKey(), plain(each.getValue())));
            sorted.values().removeIf(JsonNode::isNull);
            return JSON.createObjectNode().setAll(sorted);
        }
        if (node.isArray()) {
            var elements = JSON.createArrayNode();
            node.forEach(element -> elements.add(plain(element)));
            return elements;
        }
        return node.isNumber()
                ? JSON.getNodeFactory().numberNode(node.decimalValue().stripTrailingZeros())
                : node;
    }
}
