package dev.tidewater.api.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BuilderBasedDeserializer;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.impl.BeanAsArrayBuilderDeserializer;
import com.fasterxml.jackson.databind.deser.impl.BeanAsArrayDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedWithParams;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.NameTransformer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.tidewater.api.fields.Instances;
import java.io.IOException;
import java.lang.reflect.Executable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// Refuses an object that lacks a primitive property of its class, as Jackson does only for a constructor's arguments.
/// A misspelled amount would read as 0. A property is exempt if the class gives it another default, or leaves defaults
/// out.
final class PresentPrimitives extends DelegatingDeserializer {
    private final PrimitiveFields fields;
    /// The properties' names, as they come in a class that has the shape of an array.
    private final List<String> order;

    private PresentPrimitives(JsonDeserializer<?> standard, PrimitiveFields fields, List<String> order) {
        super(standard);
        this.fields = fields;
        this.order = order;
    }

    static JsonDeserializer<?> around(JsonDeserializer<?> standard, BeanDescription type) {
        if (!(standard instanceof BeanDeserializerBase bean)
                || bean.getValueInstantiator().canCreateUsingDelegate()) {
            return standard;
        }
        AnnotatedWithParams creator = bean.getValueInstantiator().getWithArgsCreator();
        List<SettableBeanProperty> declared = new ArrayList<>();
        bean.properties().forEachRemaining(declared::add);
        PrimitiveFields fields = new PrimitiveFields(
                bean.handledType(), declared, creator == null ? null : (Executable) creator.getMember());
        List<String> order = type.findProperties().stream()
                .map(BeanPropertyDefinition::getName)
                .toList();
        return fields.isEmpty() ? standard : new PresentPrimitives(standard, fields, order);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
        return new PresentPrimitives(standard, fields, order);
    }

    @Override
    public JsonDeserializer<Object> unwrappingDeserializer(NameTransformer names) {
        return new PresentPrimitives(getDelegatee().unwrappingDeserializer(names), fields, order);
    }

    @Override
    public Object deserialize(JsonParser json, DeserializationContext context) throws IOException {
        if (json.isExpectedStartArrayToken() && isArrayShaped()) {
            return fromArray(json, context);
        } else if (!json.hasToken(JsonToken.START_OBJECT)
                && !json.hasToken(JsonToken.FIELD_NAME)
                && !json.hasToken(JsonToken.END_OBJECT)) {
            return super.deserialize(json, context);
        }
        BeanDeserializerBase bean = (BeanDeserializerBase) getDelegatee();
        Set<String> given = new HashSet<>();
        TokenBuffer copy = context.bufferForInputBuffering(json);
        copy.writeStartObject();
        JsonToken token = json.hasToken(JsonToken.START_OBJECT) ? json.nextToken() : json.currentToken();
        for (; token == JsonToken.FIELD_NAME; token = json.nextToken()) {
            SettableBeanProperty property = bean.findProperty(json.currentName());
            given.add(property == null ? json.currentName() : property.getName());
            copy.copyCurrentStructure(json);
        }
        copy.writeEndObject();
        return read(copy, given, context);
    }

    private boolean isArrayShaped() {
        return getDelegatee() instanceof BeanAsArrayDeserializer
                || getDelegatee() instanceof BeanAsArrayBuilderDeserializer;
    }

    private Object fromArray(JsonParser json, DeserializationContext context) throws IOException {
        BeanDeserializerBase bean = (BeanDeserializerBase) getDelegatee();
        TokenBuffer copy = context.bufferForInputBuffering(json);
        copy.writeStartArray();
        int length = 0;
        for (; json.nextToken() != JsonToken.END_ARRAY; length++) {
            copy.copyCurrentStructure(json);
        }
        copy.writeEndArray();
        return read(copy, order.stream().filter(bean::hasProperty).limit(length).toList(), context);
    }

    private Object read(TokenBuffer copy, Collection<String> given, DeserializationContext context) throws IOException {
        BeanDeserializerBase bean = (BeanDeserializerBase) getDelegatee();
        Object value = super.deserialize(copy.asParserOnFirstToken(), context);
        for (SettableBeanProperty property : (Iterable<SettableBeanProperty>) bean::properties) {
            if (fields.has(property) && !given.contains(property.getName()) && !isExempt(property, value, context)) {
                context.reportInputMismatch(
                        this, "%s is missing, which a primitive field cannot be", property.getName());
            }
        }
        return value;
    }

    private boolean isExempt(SettableBeanProperty property, Object value, DeserializationContext context) {
        boolean isBuilt = getDelegatee() instanceof BuilderBasedDeserializer
                || getDelegatee() instanceof BeanAsArrayBuilderDeserializer;
        Object holder = isBuilt ? Instances.spare(handledType()) : value;
        if (fields.hasDefault(property, holder)) {
            return true;
        }
        JsonInclude.Value inclusion = context.getConfig()
                .introspectClassAnnotations(value.getClass())
                .findPropertyInclusion(JsonInclude.Value.empty())
                .withOverrides(context.getAnnotationIntrospector().findPropertyInclusion(property.getMember()));
        return inclusion.getValueInclusion() == JsonInclude.Include.NON_DEFAULT;
    }
}
