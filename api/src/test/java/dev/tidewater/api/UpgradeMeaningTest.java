package dev.tidewater.api;

import static dev.tidewater.api.Jobs.TEXT;
import static dev.tidewater.api.Jobs.graph;
import static dev.tidewater.api.Jobs.holding;
import static dev.tidewater.api.Jobs.in;
import static dev.tidewater.api.Jobs.obstacles;
import static java.time.Duration.ofDays;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.OwnCodecs;
import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.JobCodecs;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.sql.Timestamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/// An upgrade is refused if keys, state, timers or values on their way would come to mean something else.
class UpgradeMeaningTest {
    enum Kind {
        SALE,
        OTHER
    }

    enum MoreKinds {
        SALE,
        OTHER,
        REFUND
    }

    enum TurnedKind {
        OTHER,
        SALE
    }

    sealed interface Entry {
        record Sale(long cents) implements Entry {}
    }

    sealed interface MoreEntries {
        @JsonTypeName("Sale")
        record Sold(long cents) implements MoreEntries {}

        record Refund(long cents) implements MoreEntries {}
    }

    @Test
    void whatTheOldVersionMayHaveToReadGainsNoConstantOrCase() throws DescriptorValidationException {
        Map.<Codec<?>, Codec<?>>of(
                        Codecs.json(Kind.class), Codecs.json(MoreKinds.class),
                        Codecs.json(Entry.class), Codecs.json(MoreEntries.class),
                        message(1, 1), message(2, 1),
                        message(3, 1), message(3, 2))
                .forEach((old, next) -> {
                    assertThat(obstacles(sending(TEXT, old), sending(TEXT, next)))
                            .singleElement()
                            .asString()
                            .contains("the old version could not read");
                    assertThat(obstacles(holding(old), holding(next))).isEmpty();
                });
        Codec<?> kind = Codecs.json(Kind.class);
        Codec<?> more = Codecs.json(MoreKinds.class);
        assertThat(obstacles(sending(kind, TEXT), sending(more, TEXT))).hasSize(1);
        assertThat(obstacles(keyedBy(Kind.class), keyedBy(MoreKinds.class))).isEmpty();
        assertThat(obstacles(
                        graph(flow -> flow.source("in", kind, TEXT)), graph(flow -> flow.source("in", more, TEXT))))
                .isEmpty();
    }

    record Route(String from, String to) {}

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Sparse(String from, String to) {}

    @JsonPropertyOrder({"to", "from"})
    record Turned(String from, String to) {}

    record Indexed(String from, @JsonProperty(index = 0) String to) {}

    record Raw(@JsonRawValue String from, String to) {}

    @JacksonAnnotationsInside
    @JsonInclude(JsonInclude.Include.NON_NULL)
    @Retention(RetentionPolicy.RUNTIME)
    @interface Bundle {}

    @Bundle
    interface Bundled {}

    record Heir(String from, String to) implements Bundled {}

    record Renamed(
            @JsonProperty("from") String start,
            @JsonAlias("end") String to) {}

    @Test
    void aKeysClassMayChangeExactlyIfItsBytesStay() {
        for (Object next : List.of(
                new Sparse("1", null),
                new Turned("1", null),
                new Indexed("1", null),
                new Raw("1", null),
                new Heir("1", null),
                new Renamed("1", null))) {
            sameBytesOrRefused(new Route("1", null), next);
        }
    }

    record Dated(Date day, List<Timestamp> visits, Calendar since) {}

    record InMilliseconds(
            @JsonFormat(shape = JsonFormat.Shape.NUMBER) Date day,
            @JsonFormat(shape = JsonFormat.Shape.NUMBER) List<Timestamp> visits,
            @JsonFormat(shape = JsonFormat.Shape.NUMBER) Calendar since) {}

    record AsText(
            @JsonFormat(shape = JsonFormat.Shape.STRING) Date day, List<Timestamp> visits, Calendar since) {}

    record Named(Kind kind) {}

    /// A source's reject asks for that, if a key has a date before 2001.
    @Test
    @SuppressWarnings("JavaUtilDate") // Users' classes have them.
    void aKeysDatesMayBeDeclaredAsTheMillisecondsThatTheyAre() {
        Date day = new Date(641_520_000_000L);
        List<Timestamp> visits = List.of(new Timestamp(day.getTime()));
        Calendar since = new Calendar.Builder().setInstant(day).build();
        Function<Class<?>, Graph> reading =
                key -> graph(flow -> flow.source("in", Codecs.json(key), TEXT).sink("out", TEXT));

        assertThat(obstacles(reading.apply(Dated.class), reading.apply(InMilliseconds.class)))
                .isEmpty();
        sameBytesOrRefused(new Dated(day, visits, since), new InMilliseconds(day, visits, since));
        sameBytesOrRefused(new Dated(day, visits, since), new AsText(day, visits, since));
        sameBytesOrRefused(new Named(Kind.SALE), new Numbered(Kind.SALE));
    }

    record Numbered(
            @JsonFormat(shape = JsonFormat.Shape.NUMBER) Kind kind) {}

    record TurnedNumbers(
            @JsonFormat(shape = JsonFormat.Shape.NUMBER) TurnedKind kind) {}

    record Counted(Map<Kind, Long> counts) {}

    record TurnedCounts(Map<TurnedKind, Long> counts) {}

    @JsonFormat(shape = JsonFormat.Shape.NUMBER)
    enum Digit {
        ONE,
        TWO
    }

    @JsonFormat(shape = JsonFormat.Shape.NUMBER)
    enum TurnedDigit {
        TWO,
        ONE
    }

    @Test
    void aKeysConstantsKeepTheirPlacesWhereTheBytesShowThem() {
        sameBytesOrRefused(new Numbered(Kind.SALE), new TurnedNumbers(TurnedKind.SALE));
        sameBytesOrRefused(Digit.ONE, TurnedDigit.ONE);
        sameBytesOrRefused(
                new Counted(Map.of(Kind.SALE, 1L, Kind.OTHER, 2L)),
                new TurnedCounts(Map.of(TurnedKind.SALE, 1L, TurnedKind.OTHER, 2L)));
        sameBytesOrRefused(Kind.SALE, TurnedKind.SALE);
    }

    @Test
    void aProtobufKeysFieldsAreWrittenAsBefore() throws DescriptorValidationException {
        for (var label :
                List.of(FieldDescriptorProto.Label.LABEL_OPTIONAL, FieldDescriptorProto.Label.LABEL_REPEATED)) {
            Graph old = holding(new MapState<>("s", floors("proto3", label), TEXT));
            assertThat(obstacles(old, holding(new MapState<>("s", floors("proto3", label), TEXT))))
                    .isEmpty();
            assertThat(obstacles(old, holding(new MapState<>("s", floors("proto2", label), TEXT))))
                    .hasSize(1);
        }
    }

    @Test
    void aProtobufKeyGainsOnlyFieldsThatWereWrittenInTheirPlace() throws DescriptorValidationException {
        Graph second = holding(new MapState<>("s", numbered(2), TEXT));
        Graph first = holding(new MapState<>("s", numbered(1), TEXT));
        Graph both = holding(new MapState<>("s", numbered(1, 2), TEXT));

        assertThat(obstacles(second, both)).singleElement().asString().contains("unknown field");
        assertThat(obstacles(first, holding(new MapState<>("s", numbered(1, 3), TEXT))))
                .hasSize(1);
        assertThat(obstacles(first, both)).isEmpty();
        assertThat(obstacles(
                        holding(new MapState<>("s", TEXT, numbered(2))),
                        holding(new MapState<>("s", TEXT, numbered(1, 2)))))
                .as("the same change in a value")
                .isEmpty();
    }

    private static Codec<?> numbered(int... numbers) throws DescriptorValidationException {
        DescriptorProto.Builder id = DescriptorProto.newBuilder().setName("Id");
        for (int number : numbers) {
            id.addFieldBuilder()
                    .setName("part" + number)
                    .setNumber(number)
                    .setType(FieldDescriptorProto.Type.TYPE_STRING);
        }
        return codecOf(FileDescriptorProto.newBuilder()
                .setSyntax("proto3")
                .addMessageType(id)
                .build());
    }

    /// In proto2 a 0 is written, and a list is not packed.
    private static Codec<?> floors(String syntax, FieldDescriptorProto.Label label)
            throws DescriptorValidationException {
        DescriptorProto.Builder bay = DescriptorProto.newBuilder().setName("Bay");
        bay.addFieldBuilder()
                .setName("floor")
                .setNumber(1)
                .setLabel(label)
                .setType(FieldDescriptorProto.Type.TYPE_INT32);
        return codecOf(FileDescriptorProto.newBuilder()
                .setSyntax(syntax)
                .addMessageType(bay)
                .build());
    }

    record Account(String id) {}

    @SuppressWarnings("UnusedVariable")
    static class WithDeposits {
        final String id;
        final List<Long> deposits = new ArrayList<>();

        WithDeposits(String id) {
            this.id = id;
        }
    }

    static final class Initialized extends WithDeposits {
        Initialized() {
            super("");
        }
    }

    record Checked(String id, List<Long> deposits) {
        Checked {
            checkId(id);
            deposits = List.copyOf(deposits);
        }
    }

    record CheckedWithNote(String id, Optional<String> note) {
        CheckedWithNote {
            checkId(id);
        }
    }

    private static void checkId(String id) {
        if (id.length() != 4) {
            throw new IllegalArgumentException("an id has four letters");
        }
    }

    @Test
    void stateGainsAFieldOnlyIfStoredValuesAreKnownToGetItsStart() {
        Graph old = holding(Codecs.json(Account.class));
        for (Class<?> next : List.of(WithDeposits.class, Checked.class)) {
            assertThat(obstacles(old, holding(Codecs.json(next))))
                    .singleElement()
                    .asString()
                    .contains("has gained deposits");
        }
        for (Class<?> next : List.of(Initialized.class, CheckedWithNote.class)) {
            assertThat(obstacles(old, holding(Codecs.json(next)))).isEmpty();
        }
        byte[] stored = Codecs.encode(Codecs.json(Account.class).forUse(Use.STORED), new Account("abcd"));
        assertThat(Codecs.decode(Codecs.json(Initialized.class).forUse(Use.STORED), stored).deposits)
                .isEmpty();
        assertThat(Codecs.decode(Codecs.json(CheckedWithNote.class).forUse(Use.STORED), stored).note)
                .isEmpty();
    }

    private record Reminding(List<State> states) implements KeyedFunction<String, String, String> {
        @Override
        public void onEvent(String value, Context<String, String> context) {}

        @Override
        public void onTimer(long tag, Context<String, String> context) {}
    }

    @Test
    void aFunctionsTimersStayItsOwn() {
        State last = new ValueState<>("last", TEXT);
        Graph old = graph(flow -> in(flow).process("p", new Reminding(List.of())));
        Graph expiring =
                graph(flow -> in(flow).process("p", new Reminding(List.of(last)), last.expiresAfter(ofDays(1))));
        Graph builtIn = graph(flow -> in(flow).dropRepeats("p", id -> id, TEXT, ofDays(1)));
        for (Graph next : List.of(expiring, builtIn)) {
            assertThat(obstacles(old, next)).singleElement().asString().contains("the timers of operator 'p'");
        }
        assertThat(obstacles(old, graph(flow -> in(flow).process("p", new Reminding(List.of(last))))))
                .isEmpty();
        assertThat(obstacles(holding(last), graph(flow -> in(flow).process("p", new Reminding(List.of(last))))))
                .isEmpty();
    }

    @Test
    void functionsOfTheJobsOwnAreNamedInEitherVersionAndAtAnyDepth() {
        Codec<Long> plain = Codecs.longs();
        Codec<Long> capped = OwnCodecs.CAPPED;
        assertThat(JobCodecs.between(holding(plain), holding(capped))).containsExactly("p/s");
        assertThat(JobCodecs.between(holding(capped), holding(plain))).containsExactly("p/s");
        assertThat(JobCodecs.between(holding(capped), holding(capped))).containsExactly("p/s");
        assertThat(JobCodecs.between(holding(Codecs.listOf(plain)), holding(Codecs.listOf(capped))))
                .containsExactly("p/s");
        assertThat(JobCodecs.between(sending(TEXT, capped), sending(TEXT, plain)))
                .containsExactly("x");
        assertThat(JobCodecs.between(sending(plain, TEXT), sending(capped, TEXT)))
                .containsExactly("x");
        State byAmount = new MapState<>("s", capped, TEXT);
        Graph expiring = holding(byAmount, byAmount.expiresAfter(ofDays(1)));
        assertThat(JobCodecs.between(expiring, expiring)).containsExactly("p/s");
        Graph keyed = graph(flow -> flow.source("in", capped, TEXT));
        assertThat(JobCodecs.between(keyed, keyed)).containsExactly("in");
        assertThat(obstacles(holding(plain), holding(capped))).isEmpty();
    }

    @Test
    void aCodecOfTheJobsOwnIsNamedEvenIfItPassesOnABuiltInForm() {
        assertThat(JobCodecs.between(holding(Codecs.longs()), holding(OwnCodecs.DOUBLING)))
                .containsExactly("p/s");
    }

    @Test
    void builtInCodecsAndThoseThatStoreNothingAreNotNamed() {
        Codec<Long> own = OwnCodecs.DOUBLING;
        Graph graph = graph(flow -> flow.source("in", TEXT, own)
                .dropRepeats("once", value -> new Account("" + value), Codecs.json(Account.class), ofDays(1))
                .sessions("visits", ofDays(1), Aggregate.count())
                .map(Windowed::value)
                .sink("out", own));
        assertThat(JobCodecs.between(graph, graph)).isEmpty();
    }

    @Test
    void theEnginesOwnCodecsAreNotNamed() {
        Service<String, String> service = Service.of(() -> (value, _) -> value, TEXT, Duration.ofSeconds(1));
        Graph graph = graph(flow -> flow.source("in", TEXT, TEXT)
                .call("ask", TEXT, service)
                .map(Object::toString)
                .sink("out", TEXT));
        assertThat(JobCodecs.between(graph, graph)).isEmpty();
    }

    private static void sameBytesOrRefused(Object old, Object next) {
        assertThat(obstacles(keyedBy(old.getClass()), keyedBy(next.getClass())).isEmpty())
                .as("%s is accepted after %s", next.getClass().getSimpleName(), old)
                .isEqualTo(keyOf(old).equals(keyOf(next)));
    }

    private static String keyOf(Object value) {
        Codec<Object> codec = Erasure.erase(Codecs.json(value.getClass()).forUse(Use.KEY));
        return Codecs.decode(TEXT, Codecs.encode(codec, value));
    }

    private static Graph keyedBy(Class<?> type) {
        return holding(new MapState<>("s", Codecs.json(type), TEXT));
    }

    private static Graph sending(Codec<?> keys, Codec<?> values) {
        return graph(flow -> in(flow).keyBy("x", v -> v, Erasure.<Codec<String>>erase(keys), Erasure.erase(values)));
    }

    /// A message with an enum of some constants, and a `oneof` of some fields.
    private static Codec<?> message(int constants, int choices) throws DescriptorValidationException {
        EnumDescriptorProto.Builder kind = EnumDescriptorProto.newBuilder().setName("Kind");
        for (int i = 0; i < constants; i++) {
            kind.addValueBuilder().setName("K" + i).setNumber(i);
        }
        DescriptorProto.Builder entry = DescriptorProto.newBuilder().setName("Entry");
        entry.addFieldBuilder().setName("kind").setNumber(1).setTypeName("Kind");
        entry.addOneofDeclBuilder().setName("choice");
        for (int i = 0; i < choices; i++) {
            entry.addFieldBuilder()
                    .setName("c" + i)
                    .setNumber(2 + i)
                    .setType(FieldDescriptorProto.Type.TYPE_INT64)
                    .setOneofIndex(0);
        }
        FileDescriptorProto file = FileDescriptorProto.newBuilder()
                .addMessageType(entry)
                .addEnumType(kind)
                .build();
        return codecOf(file);
    }

    private static Codec<?> codecOf(FileDescriptorProto file) throws DescriptorValidationException {
        return Codecs.protobuf(DynamicMessage.getDefaultInstance(FileDescriptor.buildFrom(file, new FileDescriptor[0])
                .getMessageTypes()
                .getFirst()));
    }
}
