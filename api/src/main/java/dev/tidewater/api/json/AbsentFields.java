package dev.tidewater.api.json;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.impl.PropertyValueBuffer;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.tidewater.api.Default;
import dev.tidewater.api.fields.Defaults;
import dev.tidewater.api.fields.Instances;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/// Starts each `Optional` field of a new object as empty, as Jackson does only for a creator's arguments. In stored
/// JSON, it also gives each field that is missing its [Default].
final class AbsentFields extends ValueInstantiator.Delegating {
    /// By the names of their properties.
    private final Map<String, AnnotatedField> defaults;

    private final List<AnnotatedField> optionals;

    private AbsentFields(
            ValueInstantiator standard, Map<String, AnnotatedField> defaults, List<AnnotatedField> optionals) {
        super(standard);
        this.defaults = defaults;
        this.optionals = optionals;
    }

    static Module module(boolean isStored) {
        return new SimpleModule("absent fields").setDeserializerModifier(new BeanDeserializerModifier() {
            @Override
            public BeanDeserializerBuilder updateBuilder(
                    DeserializationConfig config, BeanDescription type, BeanDeserializerBuilder builder) {
                if (!JsonFlaws.isLibrary(type.getBeanClass())) {
                    builder.setValueInstantiator(around(builder.getValueInstantiator(), type, isStored));
                }
                return builder;
            }
        });
    }

    private static ValueInstantiator around(ValueInstantiator standard, BeanDescription type, boolean isStored) {
        Map<String, AnnotatedField> defaults = new TreeMap<>();
        for (AnnotatedField field : type.getClassInfo().fields()) {
            if (isStored && field.hasAnnotation(Default.class)) {
                defaults.put(nameOf(field, type), field);
            }
        }
        List<AnnotatedField> optionals = new ArrayList<>();
        for (AnnotatedField field : type.getClassInfo().fields()) {
            if (Instances.isOptional(field.getRawType())
                    && !type.isRecordType()
                    && !field.isTransient()
                    && !field.hasAnnotation(JsonIgnore.class)) {
                optionals.add(field);
            }
        }
        Stream.concat(defaults.values().stream(), optionals.stream()).forEach(field -> field.fixAccess(true));
        return defaults.isEmpty() && optionals.isEmpty() ? standard : new AbsentFields(standard, defaults, optionals);
    }

    private static String nameOf(AnnotatedField field, BeanDescription type) {
        return type.findProperties().stream()
                .filter(property -> property.getInternalName().equals(field.getName()))
                .map(BeanPropertyDefinition::getName)
                .findFirst()
                .orElse(field.getName());
    }

    @Override
    public Object createUsingDefault(DeserializationContext context) throws IOException {
        return started(super.createUsingDefault(context), defaults);
    }

    @Override
    public Object createFromObjectWith(
            DeserializationContext context, SettableBeanProperty[] parameters, PropertyValueBuffer given)
            throws IOException {
        Map<String, AnnotatedField> left = new TreeMap<>(defaults);
        for (SettableBeanProperty parameter : parameters) {
            AnnotatedField field = left.remove(parameter.getName());
            if (field != null && !given.hasParameter(parameter)) {
                given.assignParameter(parameter, Defaults.valueOf(field.getAnnotated(), parameter.getType()));
            }
        }
        return started(super.createFromObjectWith(context, parameters, given), left);
    }

    /// Jackson sets the properties that the JSON has afterwards.
    private Object started(Object made, Map<String, AnnotatedField> withDefaults) {
        if (!(made instanceof Record)) {
            withDefaults
                    .values()
                    .forEach(field -> field.setValue(made, Defaults.valueOf(field.getAnnotated(), field.getType())));
        }
        for (AnnotatedField field : optionals) {
            if (field.getValue(made) == null) {
                field.setValue(made, Instances.absent(field.getRawType()));
            }
        }
        return made;
    }
}
