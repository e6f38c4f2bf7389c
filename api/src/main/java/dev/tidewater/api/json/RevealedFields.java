package dev.tidewater.api.json;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.introspect.VisibilityChecker;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import dev.tidewater.api.fields.Fields;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/// Writes [UnseenFields] under their own names, for [WholeKeys] to compare. That JSON must never leave the process.
final class RevealedFields extends SimpleModule {
    @Override
    public void setupModule(SetupContext context) {
        // Jackson can be shown all of a class's fields or none, so the modifier takes the others out again.
        context.insertAnnotationIntrospector(new NopAnnotationIntrospector() {
            @Override
            public VisibilityChecker<?> findAutoDetectVisibility(AnnotatedClass type, VisibilityChecker<?> usual) {
                return UnseenFields.of(type.getRawType()).isEmpty()
                        ? usual
                        : usual.withFieldVisibility(JsonAutoDetect.Visibility.ANY);
            }
        });
        context.addBeanSerializerModifier(new Writing());
    }

    private static Set<String> namesOf(BeanDescription type, Predicate<BeanPropertyDefinition> counts) {
        return type.findProperties().stream()
                .filter(counts)
                .map(BeanPropertyDefinition::getName)
                .collect(Collectors.toSet());
    }

    private static boolean isDataAmong(List<AnnotatedField> fields, AnnotatedMember member) {
        return fields.stream()
                .anyMatch(field -> field.getMember().equals(member.getMember())
                        && Fields.isData(member.getType(), field.getDeclaringClass()));
    }

    private static final class Writing extends BeanSerializerModifier {
        @Override
        public List<BeanPropertyWriter> changeProperties(
                SerializationConfig config, BeanDescription type, List<BeanPropertyWriter> all) {
            UnseenFields unseen = UnseenFields.of(type.getBeanClass());
            if (unseen.isEmpty()) {
                return all;
            }
            Set<String> usual = namesOf(
                    UnseenFields.PLAIN
                            .get(type.getBeanClass())
                            .getSerializationConfig()
                            .introspect(type.getType()),
                    BeanPropertyDefinition::couldSerialize);
            List<BeanPropertyWriter> kept = new ArrayList<>(all);
            kept.removeIf(property -> !usual.contains(property.getName())
                    && property.getMember() instanceof AnnotatedField field
                    && !isDataAmong(unseen.unwritten(), field));
            return kept;
        }
    }
}
