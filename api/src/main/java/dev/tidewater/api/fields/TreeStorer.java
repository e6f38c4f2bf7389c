package dev.tidewater.api.fields;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Form;
import dev.tidewater.api.Nesting;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Stores a Jackson tree as the maps, lists and scalars that it stands for, so each number keeps its class.
record TreeStorer(Class<?> declared, Slot any) implements Storer {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    @Override
    public void write(Object value, ByteWriter out, int depth) {
        any.write(plain((JsonNode) value, depth), out, depth);
    }

    private @Nullable Object plain(JsonNode node, int depth) {
        return switch (node.getNodeType()) {
            case NULL -> null;
            case BOOLEAN -> node.booleanValue();
            case NUMBER -> node.numberValue();
            case STRING -> node.textValue();
            case BINARY -> ((BinaryNode) node).binaryValue();
            case ARRAY -> {
                int inside = Nesting.inside(depth);
                List<@Nullable Object> list = new ArrayList<>();
                node.forEach(element -> list.add(plain(element, inside)));
                yield list;
            }
            case OBJECT -> {
                int inside = Nesting.inside(depth);
                Map<String, @Nullable Object> map = new LinkedHashMap<>();
                node.properties().forEach(entry -> map.put(entry.getKey(), plain(entry.getValue(), inside)));
                yield map;
            }
            case POJO, MISSING -> throw Storers.notDeclared(node, declared);
        };
    }

    @Override
    public Object read(ByteBuffer in, int depth) {
        return tree(any.read(in, depth));
    }

    private static JsonNode tree(@Nullable Object plain) {
        return switch (plain) {
            case null -> NODES.nullNode();
            case Boolean flag -> NODES.booleanNode(flag);
            case Short number -> NODES.numberNode(number);
            case Integer number -> NODES.numberNode(number);
            case Long number -> NODES.numberNode(number);
            case Float number -> NODES.numberNode(number);
            case Double number -> NODES.numberNode(number);
            case BigInteger number -> NODES.numberNode(number);
            case BigDecimal number -> DecimalNode.valueOf(number);
            case byte[] bytes -> NODES.binaryNode(bytes);
            case List<?> list -> {
                ArrayNode array = NODES.arrayNode();
                list.forEach(element -> array.add(tree(element)));
                yield array;
            }
            case Map<?, ?> map -> {
                ObjectNode object = NODES.objectNode();
                map.forEach((name, value) -> object.set((String) name, tree(value)));
                yield object;
            }
            default -> NODES.textNode((String) plain);
        };
    }

    @Override
    public Form form(Set<String> seen) {
        return Form.of(declared.getSimpleName());
    }
}
