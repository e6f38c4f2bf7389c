package dev.tidewater.api.json;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.ClassUtil;
import com.fasterxml.jackson.databind.util.NameTransformer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.tidewater.api.fields.Instances;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.List;

/// What the second and third rules have for [PresentPrimitives]. It misses several kinds of class, and a replay must
/// too.
final class EarlierPrimitives extends DelegatingDeserializer {
    private final List<String> required;

    private EarlierPrimitives(JsonDeserializer<?> standard, List<String> required) {
        super(standard);
        this.required = required;
    }

    static JsonDeserializer<?> around(JsonDeserializer<?> standard, BeanDescription type) {
        Constructor<?> constructor =
                type.getBeanClass().isRecord() ? null : Instances.constructorOf(type.getBeanClass());
        if (!(standard instanceof BeanDeserializer bean)
                || constructor == null
                || type.getType().isAbstract()) {
            return standard;
        }
        Object blank = Instances.make(constructor);
        JsonInclude.Value ofClass = type.findPropertyInclusion(JsonInclude.Value.empty());
        List<String> required = new ArrayList<>();
        for (BeanPropertyDefinition property : type.findProperties()) {
            AnnotatedField field = property.getField();
            if (field != null
                    && field.getRawType().isPrimitive()
                    && bean.hasProperty(property.getName())
                    && !property.getPrimaryMember().hasAnnotation(JsonAlias.class)
                    && ofClass.withOverrides(property.findInclusion()).getValueInclusion()
                            != JsonInclude.Include.NON_DEFAULT) {
                field.fixAccess(true);
                if (field.getValue(blank).equals(ClassUtil.defaultValue(field.getRawType()))) {
                    required.add(property.getName());
                }
            }
        }
        return required.isEmpty() ? standard : new EarlierPrimitives(standard, required);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
        return new EarlierPrimitives(standard, required);
    }

    /// Its fields then lie among those of another object.
    @Override
    @SuppressWarnings("unchecked")
    public JsonDeserializer<Object> unwrappingDeserializer(NameTransformer names) {
        return (JsonDeserializer<Object>) getDelegatee().unwrappingDeserializer(names);
    }

    @Override
    public Object deserialize(JsonParser json, DeserializationContext context) throws IOException {
        if (!json.hasToken(JsonToken.START_OBJECT)
                && !json.hasToken(JsonToken.FIELD_NAME)
                && !json.hasToken(JsonToken.END_OBJECT)) {
            return super.deserialize(json, context);
        }
        List<String> missing = new ArrayList<>(required);
        TokenBuffer copy = context.bufferForInputBuffering(json);
        copy.writeStartObject();
        JsonToken token = json.hasToken(JsonToken.START_OBJECT) ? json.nextToken() : json.currentToken();
        for (; token == JsonToken.FIELD_NAME; token = json.nextToken()) {
            missing.remove(json.currentName());
            copy.copyCurrentStructure(json);
        }
        copy.writeEndObject();
        if (!missing.isEmpty()) {
            context.reportInputMismatch(this, "%s is missing, which a primitive field cannot be", missing.getFirst());
        }
        return super.deserialize(copy.asParserOnFirstToken(), context);
    }
}
