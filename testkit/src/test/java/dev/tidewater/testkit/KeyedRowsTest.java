package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.TableTime;
import dev.tidewater.api.Windows;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.TableJoin;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/// A join with a keyed table gives only the row that the topic held at the time.
class KeyedRowsTest {
    private static final Codec<String> TEXT = Codecs.strings();

    record Narrow(long seconds) {}

    record Wide(long seconds, int nanos) {}

    record Noted(long seconds, Optional<String> note) {}

    private static Supplier<Job> joining(Codec<?> rows) {
        return () -> Jobs.job(flow -> {
            var table = flow.keyedTable("rows", TEXT, rows, TableTime.loadedFirst());
            flow.join("look", flow.source("in", TEXT, TEXT).byKey(TEXT), table, (_, row) -> row.toString())
                    .sink("out", TEXT);
        });
    }

    @Test
    void anUpgradeCannotReadAFieldThatTheRowsWereStoredWithout() {
        var message = com.google.protobuf.Duration.getDefaultInstance();

        assertThatThrownBy(() -> new JobTester(joining(Codecs.protobuf(message, Narrow.class)))
                        .upgrade(joining(Codecs.protobuf(message, Wide.class))))
                .hasMessageContainingAll("without [nanos]", "--drop-state look");
    }

    @Test
    void aRestoreCanReadOneOnlyIfItDropsTheRows() {
        Graph old = Flow.graphOf(joining(Codecs.json(Narrow.class)).get(), Map.of());
        Graph next = Flow.graphOf(joining(Codecs.json(Noted.class)).get(), Map.of());

        assertThat(TableJoin.lackingFields(old, next, Set.of()))
                .singleElement()
                .asString()
                .contains("without [note]");
        assertThat(TableJoin.lackingFields(old, next, Set.of("look"))).isEmpty();
        assertThat(TableJoin.lackingFields(next, next, Set.of())).isEmpty();
    }

    @Test
    void aChangeComesBeforeAWindowsResultOfItsMillisecond() {
        JobTester tester = Defined.tester(flow -> {
            var tariffs =
                    flow.keyedTable("rows", TEXT, TEXT, TableTime.withHistory().withoutDelay(Duration.ofSeconds(1)));
            var counts = flow.source("in", TEXT, TEXT)
                    .window("counts", Windows.tumbling(Duration.ofSeconds(10)), Aggregate.count())
                    .map(_ -> "count");
            flow.join("look", counts.byKey(TEXT), tariffs, (_, row) -> row).sink("out", TEXT);
        });
        tester.send("rows", "k", "old", 1_000);
        tester.send("in", "k", "ride");
        tester.send("rows", "k", "new", 10_000);
        tester.send("rows", "k", "too late", 10_001);
        tester.advanceTo(30_000);

        assertThat(Defined.output(tester)).containsExactly("new");
    }
}
