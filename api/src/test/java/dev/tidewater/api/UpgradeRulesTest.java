package dev.tidewater.api;

import static dev.tidewater.api.Jobs.TEXT;
import static dev.tidewater.api.Jobs.graph;
import static dev.tidewater.api.Jobs.holding;
import static dev.tidewater.api.Jobs.in;
import static dev.tidewater.api.Jobs.obstacles;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.StoredJson;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.avro.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// An upgrade is refused exactly if stored state would read differently.
class UpgradeRulesTest {
    enum Tier {
        BASIC,
        GOLD
    }

    enum RenamedTier {
        BASIC,
        PREMIUM
    }

    enum MoreTiers {
        NONE,
        GOLD,
        BASIC
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    @JsonSubTypes(@JsonSubTypes.Type(value = Open.class, name = "open"))
    sealed interface Account {}

    record Open(BigDecimal balance, List<Account> linked) implements Account {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    @JsonSubTypes(@JsonSubTypes.Type(value = Credit.class, name = "open"))
    sealed interface RenamedAccount {}

    record Credit(BigDecimal credit, List<RenamedAccount> linked) implements RenamedAccount {}

    record Wallet(Tier tier, Map<String, Account> accounts) {}

    record NewField(Tier tier, Map<String, RenamedAccount> accounts) {}

    record NewConstant(RenamedTier tier, Map<String, Account> accounts) {}

    record SameBytes(@JsonProperty("tier") MoreTiers rank, Map<String, Account> accounts) {}

    record Visits(long visits) {}

    record WithShop(long visits, String shop) {}

    record WithNote(long visits, Optional<String> note) {}

    record WithCount(long visits, long count) {}

    record WithList(long visits, List<String> shops) {
        WithList {
            shops = List.copyOf(shops);
        }
    }

    record WithSet(long visits, Set<String> shops) {}

    record WithTime(long visits, Instant at) {}

    record Narrow(int visits) {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void jsonIsComparedAtEveryDepth(boolean first) {
        assertThat(between(first, Wallet.class, NewField.class))
                .singleElement()
                .asString()
                .contains("has lost accounts.value.open.balance");
        assertThat(between(first, Wallet.class, NewConstant.class))
                .singleElement()
                .asString()
                .contains("has lost tier.GOLD");
        assertThat(between(first, Visits.class, Narrow.class))
                .singleElement()
                .asString()
                .contains("from long to int at visits");
        assertThat(between(first, WithList.class, WithSet.class))
                .singleElement()
                .asString()
                .contains("List<String> to Set<String>");
        assertThat(between(first, WithShop.class, Visits.class))
                .singleElement()
                .asString()
                .contains("has lost shop");
        assertThat(between(first, Wallet.class, SameBytes.class)).isEmpty();
        assertThat(upgraded(first, new Wallet(Tier.GOLD, Map.of()), SameBytes.class).rank)
                .isEqualTo(MoreTiers.GOLD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stateMayGainAFieldThatCanBeAbsent(boolean first) {
        assertThat(between(first, Visits.class, WithShop.class)).isEmpty();
        assertThat(upgraded(first, new Visits(3), WithShop.class)).isEqualTo(new WithShop(3, null));
        assertThat(between(first, Visits.class, WithCount.class))
                .singleElement()
                .asString()
                .contains("has gained count");
        assertThat(between(first, Visits.class, WithList.class))
                .singleElement()
                .asString()
                .contains("has gained shops");
    }

    @Test
    void aNewOptionalIsEmpty() {
        assertThat(upgraded(false, new Visits(3), WithNote.class)).isEqualTo(new WithNote(3, Optional.empty()));
    }

    @Test
    void keysAndValuesBetweenStagesGainNoField() {
        List<Function<Codec<String>, Graph>> places = List.of(
                codec -> holding(new MapState<>("s", codec, TEXT)),
                codec -> graph(flow -> in(flow).keyBy("x", v -> v, codec, TEXT)),
                codec -> graph(flow -> in(flow).keyBy("x", v -> v, TEXT, codec)));
        places.forEach(place -> assertThat(obstacles(
                        place.apply(Erasure.erase(Codecs.json(Visits.class))),
                        place.apply(Erasure.erase(Codecs.json(WithShop.class)))))
                .singleElement()
                .asString()
                .contains("must keep their fields"));
    }

    @Test
    void aMigratedJobMayGainWhatItsJsonCouldNotHold() {
        assertThat(between(true, Visits.class, WithTime.class)).isEmpty();
        assertThat(upgraded(true, new Visits(3), WithTime.class)).isEqualTo(new WithTime(3, null));
        assertThat(upgraded(true, new Visits(3), WithNote.class)).isEqualTo(new WithNote(3, Optional.empty()));
        assertThat(between(false, Visits.class, WithTime.class)).isEmpty();
    }

    @Test
    void protobufIsComparedByNumberAndType() throws DescriptorValidationException {
        Graph old = holding(message("cents 1 int64", "count 2 int64"));
        assertThat(obstacles(old, holding(message("amount 1 int64", "count 2 int64", "shop 3 string"))))
                .isEmpty();
        assertThat(obstacles(old, holding(message("cents 1 sint64", "count 2 int64"))))
                .singleElement()
                .asString()
                .contains("from int64 to sint64 at inner.cents");
        assertThat(obstacles(old, holding(message("cents 3 int64", "count 2 int64"))))
                .singleElement()
                .asString()
                .contains("has lost inner.cents");
        assertThat(obstacles(old, holding(message("cents 2 int64", "count 1 int64"))))
                .hasSize(2);
        Graph recursive = holding(Codecs.protobuf(FileDescriptorProto.getDefaultInstance()));
        assertThat(obstacles(recursive, recursive)).isEmpty();
    }

    @Test
    void aProtobufGroupIsNoNestedMessage() throws DescriptorValidationException {
        Graph group = holding(message(FieldDescriptorProto.Type.TYPE_GROUP, "cents 1 int64"));
        Graph nested = holding(message("cents 1 int64"));
        assertThat(obstacles(group, nested)).singleElement().asString().contains("group");
        assertThat(obstacles(nested, group)).singleElement().asString().contains("group");
        assertThat(obstacles(
                        group,
                        holding(message(FieldDescriptorProto.Type.TYPE_GROUP, "cents 1 int64", "note 2 string"))))
                .isEmpty();
    }

    @Test
    void avroIsComparedWithItsLogicalTypes() {
        IntFunction<Graph> withScale = scale -> holding(Codecs.avro(new Schema.Parser().parse("""
                {"type": "record", "name": "R", "fields": [{"name": "sum", "type": ["null",
                  {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": %d}]}]}""".formatted(scale))));
        assertThat(obstacles(withScale.apply(2), withScale.apply(2))).isEmpty();
        assertThat(obstacles(withScale.apply(2), withScale.apply(3)))
                .singleElement()
                .asString()
                .contains("scale=2", "scale=3");
    }

    @Test
    void aSettingThatCannotApplyToStateMustStay() {
        Map.<String, IntFunction<Graph>>of(
                        "size",
                                n -> graph(flow -> in(flow).window(
                                                "w", Windows.sliding(ofSeconds(n), ofSeconds(1)), Aggregate.count())),
                        "closing",
                                n -> graph(flow -> in(flow).window(
                                                "w",
                                                Windows.tumbling(ofSeconds(1)).byOwnTime(String::length, ofSeconds(n)),
                                                Aggregate.count())),
                        "delay", n -> graph(flow -> in(flow).orderBy("w", String::length, ofSeconds(n), TEXT)),
                        "interval",
                                n -> graph(flow -> flow.join(
                                        "w",
                                        TEXT,
                                        in(flow).byKey(TEXT),
                                        flow.source("b", TEXT, TEXT).byKey(TEXT),
                                        ofSeconds(n))))
                .forEach((setting, job) -> {
                    assertThat(obstacles(job.apply(1), job.apply(1))).isEmpty();
                    assertThat(obstacles(job.apply(1), job.apply(2)))
                            .singleElement()
                            .asString()
                            .contains("the " + setting + " of operator 'w' changed");
                });
    }

    @Test
    void aGapOrATimeToLiveMayChangeExceptInTheFirstFormat() {
        State state = new ValueState<>("s", TEXT);
        List.<IntFunction<Consumer<Flow>>>of(
                        n -> flow -> in(flow).sessions("w", ofSeconds(n), Aggregate.count()),
                        n -> Jobs.keeping(state, state.expiresAfter(ofSeconds(n))))
                .forEach(job -> {
                    assertThat(obstacles(graph(job.apply(1)), graph(job.apply(2))))
                            .isEmpty();
                    assertThat(obstacles(Jobs.ofFirstFormat(job.apply(1)), Jobs.ofFirstFormat(job.apply(2))))
                            .singleElement()
                            .asString()
                            .contains("1000 ms", "2000 ms");
                });
    }

    @Test
    void stateNeitherGainsNorLosesATimeToLive() {
        State state = new ValueState<>("s", TEXT);
        Graph expiring = holding(state, state.expiresAfter(ofSeconds(1)));
        assertThat(obstacles(holding(state), expiring))
                .singleElement()
                .asString()
                .contains("add a new state that expires");
        assertThat(obstacles(expiring, holding(state)))
                .anyMatch(obstacle -> obstacle.contains("has lost its time to live"));
    }

    private static List<String> between(boolean first, Class<?> old, Class<?> next) {
        Graph before = holding(Codecs.json(old));
        Graph after = holding(Codecs.json(next));
        return first ? StoredJson.obstacles(before, after) : obstacles(before, after);
    }

    /// @param first whether the value was stored as JSON
    private static <T> T upgraded(boolean first, Object value, Class<T> next) {
        Codec<Object> old = Erasure.erase(Codecs.json(value.getClass()).forUse(first ? Use.SINK : Use.STORED));
        return Codecs.decode(Codecs.json(next).forUse(Use.STORED), Codecs.encode(old, value));
    }

    /// A message whose field `inner` is a message of these fields, each given as name, number and type.
    private static Codec<?> message(String... fields) throws DescriptorValidationException {
        return message(FieldDescriptorProto.Type.TYPE_MESSAGE, fields);
    }

    private static Codec<?> message(FieldDescriptorProto.Type encoding, String... fields)
            throws DescriptorValidationException {
        DescriptorProto.Builder inner = DescriptorProto.newBuilder().setName("Inner");
        for (String field : fields) {
            String[] words = field.split(" ", -1);
            inner.addFieldBuilder()
                    .setName(words[0])
                    .setNumber(Integer.parseInt(words[1]))
                    .setType(FieldDescriptorProto.Type.valueOf("TYPE_" + words[2].toUpperCase(Locale.ROOT)));
        }
        DescriptorProto.Builder outer = DescriptorProto.newBuilder().setName("Outer");
        outer.addFieldBuilder().setName("inner").setNumber(1).setType(encoding).setTypeName("Inner");
        FileDescriptorProto file = FileDescriptorProto.newBuilder()
                .addMessageType(outer)
                .addMessageType(inner)
                .build();
        return Codecs.protobuf(DynamicMessage.getDefaultInstance(FileDescriptor.buildFrom(file, new FileDescriptor[0])
                .getMessageTypes()
                .getFirst()));
    }
}
