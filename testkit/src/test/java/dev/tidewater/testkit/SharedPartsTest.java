package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SharedPartsTest {
    static final class Item {
        int count;
    }

    static final class Visit {
        List<String> all = new ArrayList<>();
        List<String> current = new ArrayList<>();
        Map<String, Item> byName = new HashMap<>();
        List<Item> inOrder = new ArrayList<>();
    }

    /// Each event is the number of a change to its key's visit.
    private record Visits(String name, List<Consumer<Visit>> changes)
            implements Job, KeyedFunction<String, Long, String> {
        private static final ValueState<Visit> VISIT = new ValueState<>("visit", Codecs.json(Visit.class));

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.longs())
                    .process("visits", this)
                    .sink("out", Codecs.strings());
        }

        @Override
        public List<State> states() {
            return List.of(VISIT);
        }

        @Override
        public void onEvent(Long change, Context<String, String> context) {
            Visit stored = context.get(VISIT);
            Visit visit = stored == null ? new Visit() : stored;
            changes.get(change.intValue()).accept(visit);
            context.put(VISIT, visit);
            context.emit(visit.all + " " + visit.current);
        }
    }

    private static String lastOutputOf(List<Consumer<Visit>> changes) {
        JobTester tester = new JobTester(() -> new Visits("visits", changes));
        for (long change = 0; change < changes.size(); change++) {
            tester.send("in", "ann", change);
        }
        return tester.output("out", Codecs.strings(), Codecs.strings())
                .getLast()
                .value();
    }

    private static void share(Visit visit) {
        visit.current = visit.all;
    }

    private static void addItems(Visit visit) {
        for (String name : List.of("tea", "rum", "ale")) {
            visit.inOrder.add(new Item());
            visit.byName.put(name, visit.inOrder.getLast());
        }
    }

    @Test
    void aChangeToOneOfTwoFieldsThatSharedAListFailsTheTest() {
        assertThatThrownBy(() -> lastOutputOf(List.of(SharedPartsTest::share, visit -> visit.current.add("cart"))))
                .hasMessageContaining("'visit', value.current and value.all were one object");
    }

    @Test
    void soDoesOneThatComesSomeEventsLater() {
        assertThatThrownBy(() -> lastOutputOf(List.of(SharedPartsTest::share, _ -> {}, visit -> visit.all.add("cart"))))
                .hasMessageContaining("value.all and value.current were one object");
    }

    @Test
    void soDoesOneToAnElementOfBothAMapAndAList() {
        assertThatThrownBy(() -> lastOutputOf(List.of(
                        SharedPartsTest::addItems,
                        visit -> visit.byName.computeIfAbsent("ale", _ -> new Item()).count++)))
                .hasMessageContaining("value.byName[ale] and value.inOrder[2] were one object");
    }

    @Test
    void aSharedObjectMayBeReadAndReplaced() {
        assertThat(lastOutputOf(List.of(
                        SharedPartsTest::share,
                        SharedPartsTest::addItems,
                        visit -> visit.current = new ArrayList<>(visit.all),
                        visit -> visit.all.add("home"),
                        visit -> visit.current.add("cart"))))
                .isEqualTo("[home] [cart]");
    }

    @Test
    void aRejectedCallsSharingDoesNotCount() {
        Consumer<Visit> failing = visit -> {
            share(visit);
            throw new IllegalStateException();
        };

        assertThat(lastOutputOf(List.of(_ -> {}, failing, visit -> visit.current.add("cart"))))
                .isEqualTo("[] [cart]");
    }
}
