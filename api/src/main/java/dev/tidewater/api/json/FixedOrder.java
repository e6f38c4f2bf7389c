package dev.tidewater.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.ContainerSerializer;
import com.fasterxml.jackson.databind.ser.Serializers;
import com.fasterxml.jackson.databind.ser.std.CollectionSerializer;
import com.fasterxml.jackson.databind.type.CollectionType;
import dev.tidewater.api.Nesting;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Keeps hashes out of the order of sets and maps, since they differ between processes. One is read in the order of the
/// JSON. It is written sorted, unless it is declared with an order of its own, as a `LinkedHashSet` or a `TreeMap` is.
final class FixedOrder extends SimpleModule {
    /// An attribute for a writer; see [dev.tidewater.internal.graph.StoredJson#keepSetsPlain].
    static final Object PLAIN_SETS = new Object();

    private static final JsonFormat.Feature SORTED = JsonFormat.Feature.WRITE_SORTED_MAP_ENTRIES;

    @Override
    public void setupModule(SetupContext context) {
        context.addAbstractTypeResolver(new LinkedContainers());
        context.configOverride(Map.class).setFormat(JsonFormat.Value.empty().withFeature(SORTED));
        context.appendAnnotationIntrospector(new NopAnnotationIntrospector() {
            @Override
            public JsonFormat.@Nullable Value findFormat(Annotated member) {
                return member instanceof AnnotatedMember
                                && isDeclaredInOrder(member.getType(), Map.class, SequencedMap.class)
                        ? JsonFormat.Value.empty().withoutFeature(SORTED)
                        : null;
            }
        });
        context.addSerializers(new Serializers.Base() {
            @Override
            public @Nullable JsonSerializer<?> findCollectionSerializer(
                    SerializationConfig config,
                    CollectionType type,
                    BeanDescription description,
                    TypeSerializer ofElementTypes,
                    JsonSerializer<Object> ofElements) {
                return type.isTypeOrSubTypeOf(Set.class)
                        ? new SortedSets(type.getContentType(), ofElementTypes, ofElements)
                        : null;
            }
        });
    }

    /// Whether a property's type has sets or maps at some depth, and declares an order for all of them.
    static boolean isDeclaredInOrder(JavaType type, Class<?> kind, Class<?> ordered) {
        boolean found = false;
        JavaType part = type;
        for (int depth = 0; part != null && depth < Nesting.LIMIT; depth++, part = part.getContentType()) {
            if (part.isTypeOrSubTypeOf(kind) || part.isTypeOrSuperTypeOf(kind)) {
                if (!part.isTypeOrSubTypeOf(ordered)) {
                    return false;
                }
                found = true;
            }
        }
        return found;
    }

    /// Writes each element apart, and sorts the texts.
    private static final class SortedSets extends CollectionSerializer {
        SortedSets(JavaType elementType, TypeSerializer ofElementTypes, JsonSerializer<Object> ofElements) {
            super(elementType, false, ofElementTypes, ofElements);
        }

        SortedSets(
                SortedSets from,
                BeanProperty property,
                TypeSerializer types,
                JsonSerializer<?> elements,
                Boolean unwrap) {
            super(from, property, types, elements, unwrap);
        }

        @Override
        public ContainerSerializer<?> _withValueTypeSerializer(TypeSerializer types) {
            return withResolved(_property, types, _elementSerializer, _unwrapSingle);
        }

        @Override
        public CollectionSerializer withResolved(
                BeanProperty property, TypeSerializer types, JsonSerializer<?> elements, Boolean unwrap) {
            return new SortedSets(this, property, types, elements, unwrap);
        }

        @Override
        public void serializeContents(Collection<?> set, JsonGenerator json, SerializerProvider provider)
                throws IOException {
            if (_property != null && isDeclaredInOrder(_property.getType(), Set.class, SequencedSet.class)) {
                super.serializeContents(set, json, provider);
                return;
            }
            int outer = provider.getAttribute(SortedSets.class) instanceof Integer depth ? depth : 0;
            provider.setAttribute(
                    SortedSets.class,
                    Nesting.inside(outer + json.getOutputContext().getNestingDepth() - 1));
            List<String> texts = new ArrayList<>();
            for (Object element : set) {
                ByteArrayOutputStream bytes = new ByteArrayOutputStream();
                Class<?> owner = element == null ? Object.class : element.getClass();
                try (JsonGenerator apart = Mappers.SECOND.get(owner).createGenerator(bytes)) {
                    apart.configure(
                            JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8.mappedFeature(),
                            provider.getAttribute(PLAIN_SETS) != null);
                    super.serializeContents(Collections.singletonList(element), apart, provider);
                }
                texts.add(bytes.toString(UTF_8));
            }
            provider.setAttribute(SortedSets.class, outer);
            Collections.sort(texts);
            for (String text : texts) {
                json.writeRawValue(text);
            }
        }
    }
}
