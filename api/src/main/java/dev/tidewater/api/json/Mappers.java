package dev.tidewater.api.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.ContextAttributes;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.util.StdDateFormat;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import dev.tidewater.api.Nesting;
import dev.tidewater.api.Use;
import dev.tidewater.api.fields.OwnMappers;
import dev.tidewater.internal.graph.FormerJson;
import dev.tidewater.internal.graph.Rules;
import java.io.IOException;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Jackson's settings under each of the [Rules].
final class Mappers {
    /// Reads what Tidewater 0.1.0 stored, and is used for nothing else.
    static final OwnMappers FIRST =
            new OwnMappers(() -> common(new JsonMapper(factory().build())));

    /// The same from the sixth rules on.
    static final OwnMappers FIRST_WITH_DEFAULTS =
            new OwnMappers(() -> common(new JsonMapper(factory().build())).addModule(AbsentFields.module(true)));

    /// That of the rules before the fourth. Jobs replay their input with this, so what it does must never change.
    static final OwnMappers SECOND = new OwnMappers(() -> strict(JsonMapper::new)
            .addModule(new Times(Rules.FOURTH - 1))
            .addModule(new ExactInput(false))
            .addModule(PatternedDates.module(Rules.FOURTH - 1)));

    static final OwnMappers FOURTH = new OwnMappers(() -> exact(Rules.FOURTH, strict(JsonMapper::new)));

    static final OwnMappers FIFTH =
            new OwnMappers(() -> exact(Rules.FIFTH, strict(DocumentMapper::new)).addModule(WholeNumbers.module()));

    /// Gives each key the bytes that the fifth rules did, since its state is stored under them.
    private static final OwnMappers SIXTH_FOR_KEYS = new OwnMappers(() -> sixth(strict(DocumentMapper::new)));

    static final OwnMappers SIXTH = new OwnMappers(() -> withExactDates().addModule(AbsentFields.module(false)));

    private static final OwnMappers SIXTH_WITH_FORMER_KEYS = new OwnMappers(Mappers::withExactDates);

    private static final OwnMappers SIXTH_WITH_FORMER_TOPICS =
            new OwnMappers(() -> forValues(strict(DocumentMapper::new)));

    /// Only for comparing two keys.
    static final OwnMappers REVEALING =
            new OwnMappers(() -> sixth(strict(DocumentMapper::new).addModule(new RevealedFields())));

    private Mappers() {}

    static OwnMappers of(int rules, @Nullable Use use, FormerJson former) {
        if (rules >= Rules.SIXTH) {
            return use == Use.KEY
                    ? SIXTH_FOR_KEYS
                    : switch (former) {
                        case NONE -> SIXTH;
                        case KEYS -> SIXTH_WITH_FORMER_KEYS;
                        case KEYS_AND_TOPICS -> SIXTH_WITH_FORMER_TOPICS;
                    };
        }
        return rules == Rules.FIFTH ? FIFTH : rules == Rules.FOURTH ? FOURTH : SECOND;
    }

    private static JsonMapper.Builder withExactDates() {
        return forValues(strict(DocumentMapper::new).addModule(ExactDates.module()))
                .defaultDateFormat(new StdDateFormat().withLenient(false))
                .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS);
    }

    private static JsonMapper.Builder forValues(JsonMapper.Builder strict) {
        return sixth(strict.addModule(UnwrittenFields.module()).addModule(WrittenTraces.module()))
                .enable(DeserializationFeature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE);
    }

    /// The order of modules matters; see [Wrapping].
    private static JsonMapper.Builder sixth(JsonMapper.Builder strict) {
        strict.addModule(AgreeingAliases.module())
                .addModule(WholeNumbers.inWrappers())
                .addModule(OptionalNumbers.module())
                .defaultAttributes(ContextAttributes.getEmpty().withSharedAttribute(WholeMaps.BY_NAMES, true));
        return exact(Rules.SIXTH, strict).addModule(WholeNumbers.module());
    }

    private static JsonMapper.Builder exact(int rules, JsonMapper.Builder strict) {
        return strict.addModule(new Times(rules))
                .addModule(new ExactInput(true))
                .addModule(PatternedDates.module(rules))
                .addModule(WholeMaps.module())
                .addModule(WholeTimestamps.module());
    }

    private static JsonMapper.Builder strict(Function<JsonFactory, JsonMapper> kind) {
        return common(kind.apply(factory()
                        .streamReadConstraints(StreamReadConstraints.builder()
                                .maxNestingDepth(Nesting.LIMIT)
                                .build())
                        .streamWriteConstraints(StreamWriteConstraints.builder()
                                .maxNestingDepth(Nesting.LIMIT)
                                .build())
                        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                        .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                        .build()))
                .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
                .defaultLeniency(false)
                .withCoercionConfigDefaults(all -> all.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail))
                .addModule(new SimpleModule("names").addKeySerializer(String.class, new WholeNames()));
    }

    /// A factory has one table of the names that it has read. By default it fails when many of them have like hashes,
    /// so a record's fate would depend on all that the process has read before.
    private static JsonFactoryBuilder factory() {
        return new JsonFactoryBuilder().disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW);
    }

    /// Jackson writes half of a surrogate pair in a map's key, but does not read it back.
    private static final class WholeNames extends JsonSerializer<String> {
        @Override
        public void serialize(String name, JsonGenerator json, SerializerProvider provider) throws IOException {
            if (name.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
                provider.reportMappingProblem("a map's key has half of a surrogate pair");
            }
            json.writeFieldName(name);
        }
    }

    private static JsonMapper.Builder common(JsonMapper mapper) {
        return OwnMappers.builder(mapper)
                .defaultLocale(Locale.US)
                .enable(MapperFeature.SORT_PROPERTIES_ALPHABETICALLY)
                .disable(MapperFeature.SORT_CREATOR_PROPERTIES_FIRST)
                .enable(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .addModule(new Jdk8Module())
                .addModule(new FixedOrder());
    }
}
