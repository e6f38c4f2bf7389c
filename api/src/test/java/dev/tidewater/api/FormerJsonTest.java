package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.internal.graph.FormerJson;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.HiddenFields;
import dev.tidewater.testing.KnownBug;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// An upgrade of Tidewater changes neither a job's keys nor what its sinks publish.
@SuppressWarnings({"unused", "NullableOptional", "EffectivelyPrivate"}) // Jackson uses them.
class FormerJsonTest {
    @TempDir
    Path folder;

    @JsonInclude(JsonInclude.Include.NON_NULL)
    static final class Account {
        public @Nullable Optional<String> branch;
    }

    static class Place {
        public @Nullable Optional<String> zip;

        @Override
        public boolean equals(Object other) {
            return other instanceof Place place && Objects.equals(zip, place.zip) && floor() == place.floor();
        }

        int floor() {
            return 0;
        }

        @Override
        public int hashCode() {
            return Objects.hashCode(zip);
        }
    }

    static final class Attic extends Place {
        public int floor = 3;

        @Override
        int floor() {
            return floor;
        }
    }

    record Route(Place from) {}

    record Aliased(@JsonAlias("old") String id) {}

    /// Runs the check as a call from a jar, and gives it a value of a subclass from that jar.
    private void inJar(FormerJson former, Consumer<Object> check) throws Exception {
        Path source = Files.writeString(folder.resolve("Customer.java"), """
                class Summary { public int id = 1; }
                public class Customer extends Summary implements java.util.concurrent.Executor {
                    public int card = 4111;
                    public void execute(Runnable code) { code.run(); }
                }
                """);
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", source.toString()))
                .isZero();
        try (URLClassLoader jar = new URLClassLoader(new URL[] {folder.toUri().toURL()})) {
            former.assignTo(jar);
            Executor customer =
                    (Executor) jar.loadClass("Customer").getConstructor().newInstance();
            customer.execute(() -> check.accept(customer));
        }
    }

    private static <T> String asParent(Class<T> parent, Object value) {
        return Jsons.written(parent, parent.cast(value));
    }

    private static <T> String inOwnCodec(Class<T> parent, Object value) {
        return new String(Codecs.encode(Codecs.json(parent), parent.cast(value)), UTF_8).replace('"', '\'');
    }

    @Test
    void keysKeepTheirBytesAlsoAfterTheOperatorsUpgrade() throws Exception {
        Consumer<Object> check = customer -> {
            assertThat(Jsons.written(Use.KEY, Account.class, Jsons.read(Account.class, "{}")))
                    .isEqualTo("{}");
            assertThat(inOwnCodec(customer.getClass().getSuperclass(), customer))
                    .isEqualTo("{'id':1}");
        };
        inJar(FormerJson.KEYS_AND_TOPICS, check);
        inJar(FormerJson.KEYS_AND_TOPICS.afterUpgrade(), check);
    }

    @Test
    void aSinkWithholdsAndNamesASubclassesFieldsUntilThatUpgrade() throws Exception {
        Graph plain = Jobs.graph(flow -> Jobs.in(flow).map(_ -> "").sink("out", Codecs.json(String.class)));
        inJar(FormerJson.KEYS_AND_TOPICS, customer -> {
            assertThat(asParent(customer.getClass().getSuperclass(), customer)).isEqualTo("{'id':1}");
            Graph graph = new Graph(
                    "job", plain.nodes(), Set.of(), customer.getClass().getClassLoader(), plain.rules());
            assertThat(new HiddenFields(graph).problems())
                    .singleElement()
                    .asString()
                    .contains("[card]", "upgrade");
        });
        inJar(
                FormerJson.KEYS,
                customer -> assertThat(asParent(customer.getClass().getSuperclass(), customer))
                        .isEqualTo("{'card':4111,'id':1}"));
    }

    @Test
    void datesStayMillisecondsUntilThatUpgrade() throws Exception {
        inJar(
                FormerJson.KEYS_AND_TOPICS,
                _ -> assertThat(Jsons.written(Date.class, Jsons.read(Date.class, "479001600000")))
                        .isEqualTo("479001600000"));
        inJar(
                FormerJson.KEYS,
                _ -> assertThatIllegalArgumentException().isThrownBy(() -> Jsons.read(Date.class, "1799366400")));
    }

    @Test
    void aKeyMayHaveANullOptional() {
        assertThat(Jsons.written(Use.KEY, Route.class, new Route(new Place()))).isEqualTo("{'from':{'zip':null}}");
        assertThat(Jsons.written(Use.KEY, Account.class, Jsons.read(Use.KEY, Account.class, "{}")))
                .isEqualTo("{}");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Jsons.written(Use.KEY, Route.class, new Route(new Attic())));
    }

    @Test
    void aNullGivesWayToTheValueUnderAnotherName() {
        assertThat(Jsons.read(Aliased.class, "{'old':null,'id':'a'}").id()).isEqualTo("a");
        assertThat(Jsons.read(Aliased.class, "{'id':'a','old':null}").id()).isEqualTo("a");
        assertThat(Jsons.read(Aliased.class, "{'id':null,'old':null}").id()).isNull();
    }

    record Stop(String name, @Nullable Optional<String> gate) {}

    record Tour(Place start, Stop last, Set<Stop> stops, Map<String, Place> places) {}

    @Test
    void alsoInARecordOrACollection() {
        Stop bare = new Stop("a", null);
        Set<Stop> stops = Set.of(bare, new Stop("b", Optional.of("1")));

        assertThat(Jsons.written(Use.KEY, Tour.class, new Tour(new Place(), bare, stops, Map.of("x", new Place()))))
                .contains("'last':{", "'gate':null", "'places':{'x':{'zip':null}}");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Jsons.written(
                        Use.KEY, Tour.class, new Tour(new Place(), bare, stops, Map.of("x", new Attic()))));
    }

    @Test
    void aSinksJsonInACodecOfTheJobKeepsItsBytesToo() throws Exception {
        inJar(FormerJson.KEYS, _ -> {
            Date day = Date.from(Instant.ofEpochMilli(1_799_366_400_000L));
            assertThat(Codecs.encode(Codecs.json(Date.class).forUse(Use.SINK), day))
                    .asString(UTF_8)
                    .isEqualTo("1799366400000");
            assertThat(Jsons.written(Date.class, day)).startsWith("'2027-01-08T00:00:00");
        });
    }

    @Test
    @KnownBug(id = "logic-4", failsWith = "the missing branch")
    void aMissingOptionalIsEmptyInAnOlderJobToo() throws Exception {
        inJar(
                FormerJson.KEYS,
                _ -> assertThat(Jsons.read(Account.class, "{}").branch)
                        .as("the missing branch")
                        .isEmpty());
    }
}
