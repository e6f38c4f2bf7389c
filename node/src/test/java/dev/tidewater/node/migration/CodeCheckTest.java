package dev.tidewater.node.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.JsonUses;
import dev.tidewater.internal.graph.StoredJson;
import dev.tidewater.node.job.OldJob;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CodeCheckTest {
    private static final Codec<String> TEXT = Codecs.strings();

    private record Defined(String name, Consumer<Flow> definition) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            definition.accept(flow);
        }
    }

    private record Keeping(List<State> states) implements KeyedFunction<String, String, String> {
        @Override
        public void onEvent(String value, Context<String, String> context) {}
    }

    record Plain(@JsonProperty("n") long count, Thread.State constant, List<Plain> parts, BigDecimal sum) {}

    static final class Cached {
        public long count;
        long sum = -1;
    }

    record Nested(List<Cached> all) {}

    record Graded(String code) {
        @JsonCreator
        static Graded of(@JsonProperty("code") String code) {
            return new Graded(code.intern());
        }
    }

    record Tags(Set<String> all) {}

    record Counts(Map<String, Long> byName) {}

    record Position(Map<String, Object> gps) {}

    record Linked(LinkedHashSet<Long> all) {}

    record Sorted(TreeSet<Long> all) {}

    record Ranks(LinkedHashMap<String, Long> all) {}

    record Numbers(Set<Long> all) {}

    @Test
    void aRecordOfPlainValuesPassesEverywhere() {
        assertThatCode(() -> check(inState(Plain.class).andThen(inSource(Plain.class))))
                .doesNotThrowAnyException();
        assertThatCode(() -> check(inKey(Plain.class))).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(classes = {Cached.class, Nested.class, Graded.class, Tags.class, Counts.class, Position.class})
    void stateThatWouldComeBackOtherwiseNeedsTheOperatorsWord(Class<?> type) {
        needsWord(type, inState(type));
    }

    @ParameterizedTest
    @ValueSource(classes = {Tags.class, Position.class})
    void soDoesInputThatWouldBeReadOtherwise(Class<?> type) {
        needsWord(type, inSource(type));
    }

    @ParameterizedTest
    @ValueSource(classes = {Linked.class, Sorted.class, Ranks.class})
    void noWordLetsAKeyChangeItsBytes(Class<?> type) {
        assertThatThrownBy(() -> check(inKey(type), type.getName())).hasMessageContaining("whose bytes would change");
    }

    @Test
    void suchAKeyIsMendedByASetAndNotByAList() {
        record Listed(List<Long> all) {}
        assertThat(StoredJson.obstacles(graph(inKey(Linked.class)), graph(inKey(Numbers.class))))
                .isEmpty();
        assertThat(StoredJson.obstacles(graph(inKey(Linked.class)), graph(inKey(Listed.class))))
                .isNotEmpty();
        needsWord(Numbers.class, inKey(Numbers.class));
    }

    @Test
    void aCodecThatTheJobCallsItselfMustNotBeginToReject() {
        assertThatThrownBy(() ->
                        check(inSource(Plain.class).andThen(_ -> Codecs.json(Cached.class)), Cached.class.getName()))
                .hasMessageContaining("JSON would drop [sum]");
    }

    @Test
    void aCallWithAVariableNeedsTheOperatorsWord() {
        CodeCheck check = new CodeCheck(
                new OldJob.Contents(
                        graph(inSource(Plain.class)), new JsonUses(), Optional.empty(), Set.of("shop.Helper")),
                List.of());

        assertThatThrownBy(() -> check.demand(Set.of())).hasMessageEndingWith("--convert codecs:shop.Helper");
        check.demand(Set.of("codecs:shop.Helper"));
    }

    @Test
    void aBridgeChangesItsTimeOnlyOnTheOperatorsWordOrTheJobs() {
        Consumer<Flow> undeclared = flow -> flow.bridge("feed", TEXT, TEXT);
        assertThatThrownBy(() -> check(undeclared)).hasMessageEndingWith("--convert bridge:feed");
        assertThatCode(() -> check(undeclared, "bridge:feed")).doesNotThrowAnyException();
        assertThatCode(() -> check(flow -> flow.bridge("feed", TEXT, TEXT, BridgeTime.arrival())))
                .doesNotThrowAnyException();
    }

    static final class Uncached {
        public long count;
        transient long sum;
    }

    @Test
    void anUpgradeThatIsStillToBeReplayedMustSuitTheFieldsToo() {
        Graph cached = graph(inState(Cached.class));
        Graph uncached = graph(inState(Uncached.class));

        assertThat(StoredJson.obstacles(cached, uncached)).isEmpty();
        assertThatThrownBy(() -> CodeCheck.demandSuccession(List.of(cached, uncached)))
                .hasMessageContaining("has lost sum");
        assertThatCode(() -> CodeCheck.demandSuccession(List.of(cached, cached)))
                .doesNotThrowAnyException();
    }

    private static void needsWord(Class<?> type, Consumer<Flow> definition) {
        assertThatThrownBy(() -> check(definition)).hasMessageEndingWith("--convert " + type.getCanonicalName());
        assertThatCode(() -> check(definition, type.getCanonicalName())).doesNotThrowAnyException();
    }

    private static Consumer<Flow> inSource(Class<?> type) {
        return flow -> flow.source("json", TEXT, Codecs.json(type));
    }

    private static Consumer<Flow> inState(Class<?> type) {
        return flow -> keep(flow, new ValueState<>("s", Codecs.json(type)));
    }

    private static Consumer<Flow> inKey(Class<?> type) {
        return flow -> keep(flow, new MapState<>("s", Codecs.json(type), TEXT));
    }

    private static void keep(Flow flow, State state) {
        flow.source("in", TEXT, TEXT).process("p", new Keeping(List.of(state)));
    }

    private static Graph graph(Consumer<Flow> definition) {
        return Flow.graphOfFirstFormat(new Defined("job", definition), Map.of());
    }

    private static void check(Consumer<Flow> definition, String... converted) {
        JsonUses uses = new JsonUses();
        Graph graph = uses.during(() -> graph(definition));
        new CodeCheck(new OldJob.Contents(graph, uses, Optional.empty(), Set.of()), List.of())
                .demand(Set.of(converted));
    }
}
