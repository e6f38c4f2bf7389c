package dev.tidewater.api.json;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// Refuses an object that gives a property two values, under its name and an alias or in two spellings. Jackson would
/// keep the later. A producer may well send the same value under an old and a new name, or null under one.
final class AgreeingAliases extends DelegatingDeserializer {
    /// The property that each name stands for.
    private final Map<String, String> properties;

    private AgreeingAliases(JsonDeserializer<?> standard, Map<String, String> properties) {
        super(standard);
        this.properties = properties;
    }

    static Module module() {
        return Wrapping.ofReaders("agreeing aliases", (standard, type) -> {
            Map<String, String> properties = Wrapping.beanIn(standard) == null ? Map.of() : namesIn(type);
            return properties.isEmpty() ? standard : new AgreeingAliases(standard, properties);
        });
    }

    private static Map<String, String> namesIn(BeanDescription type) {
        boolean ignoresCase = Boolean.TRUE.equals(
                type.findExpectedFormat().getFeature(JsonFormat.Feature.ACCEPT_CASE_INSENSITIVE_PROPERTIES));
        Map<String, String> names = ignoresCase ? new TreeMap<>(String.CASE_INSENSITIVE_ORDER) : new HashMap<>();
        for (BeanPropertyDefinition property : type.findProperties()) {
            JsonAlias aliases =
                    property.getMutator() == null ? null : property.getMutator().getAnnotation(JsonAlias.class);
            if (aliases != null) {
                List.of(aliases.value()).forEach(alias -> names.put(alias, property.getName()));
            }
        }
        for (BeanPropertyDefinition property : type.findProperties()) {
            String name = property.getName();
            if (ignoresCase || names.containsValue(name) || names.containsKey(name)) {
                names.put(name, name);
            }
        }
        return names;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
        return new AgreeingAliases(standard, properties);
    }

    @Override
    public Object deserialize(JsonParser json, DeserializationContext context) throws IOException {
        if (!json.hasToken(JsonToken.START_OBJECT) && !json.hasToken(JsonToken.FIELD_NAME)) {
            return super.deserialize(json, context);
        }
        Map<String, JsonNode> values = new HashMap<>();
        Map<String, String> nulls = new TreeMap<>();
        TokenBuffer object = context.bufferForInputBuffering(json);
        object.writeStartObject();
        String name = json.hasToken(JsonToken.FIELD_NAME) ? json.currentName() : json.nextFieldName();
        for (; name != null; name = json.nextFieldName()) {
            String property = properties.get(name);
            if (property == null) {
                object.copyCurrentStructure(json);
                continue;
            }
            json.nextToken();
            TokenBuffer tokens = context.bufferAsCopyOfValue(json);
            JsonNode value = context.readTree(tokens.asParserOnFirstToken());
            JsonNode earlier = values.get(property);
            if (value.isNull()) {
                nulls.putIfAbsent(property, name);
            } else if (earlier == null) {
                values.put(property, value);
                object.writeFieldName(name);
                object.append(tokens);
            } else if (!earlier.equals(value)) {
                context.reportInputMismatch(this, "%s comes twice, under two names and with two values", property);
            }
        }
        for (Map.Entry<String, String> unset : nulls.entrySet()) {
            if (!values.containsKey(unset.getKey())) {
                object.writeNullField(unset.getValue());
            }
        }
        object.writeEndObject();
        return super.deserialize(object.asParserOnFirstToken(), context);
    }
}
