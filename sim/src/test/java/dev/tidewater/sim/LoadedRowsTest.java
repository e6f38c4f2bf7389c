package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.TableTime;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Which of a key's records both kinds of table have once they are loaded. Every second key ends deleted.
@Tag("slow")
class LoadedRowsTest {
    private static final Codec<String> TEXT = Codecs.strings();
    private static final int KEYS = 40;
    private static final int LANES = 4;

    public record Id(int id) {}

    private record Reading(String name, boolean isShared) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            Codec<Id> ids = Codecs.json(Id.class);
            var probes = flow.source("probes", TEXT, TEXT);
            if (isShared) {
                probes.leftJoin(
                                "join",
                                flow.sharedTable("rows", ids, TEXT),
                                (_, id) -> new Id(Integer.parseInt(id)),
                                (id, row) -> id + "=" + row)
                        .sink("out", TEXT);
            } else {
                flow.leftJoin(
                                "join",
                                probes.by(id -> new Id(Integer.parseInt(id)), TEXT),
                                flow.keyedTable("rows", ids, TEXT, TableTime.loadedFirst()),
                                (id, row) -> id + "=" + row)
                        .sink("out", TEXT);
            }
        }
    }

    private record Written(
            int partition,
            int daysAgo,
            String key,
            @Nullable String value) {}

    private final List<Written> history = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeysLaterSpellingReplacesTheEarlierOne(boolean isShared) {
        IntStream.range(0, KEYS).forEach(id -> history.add(new Written(0, 9, "{\"id\": " + id + "}", "old")));
        IntStream.range(0, KEYS).forEach(id -> history.add(new Written(0, 5, plain(id), lastOf(id))));

        demandLastRows(isShared);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherKeysStrayDateBringsNoRowBack(boolean isShared) {
        history.add(new Written(0, 1, plain(KEYS), "stray"));
        IntStream.range(0, KEYS).forEach(id -> history.add(new Written(0, 9, plain(id), "old")));
        IntStream.range(0, KEYS).forEach(id -> history.add(new Written(1, 5, plain(id), lastOf(id))));

        demandLastRows(isShared);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRowWithAnEarlyDateStillReplacesThatOfItsOwnPartition(boolean isShared) {
        IntStream.range(0, KEYS).forEach(id -> history.add(new Written(1, 5, plain(id), "other")));
        IntStream.range(0, KEYS).forEach(id -> history.add(new Written(0, 2, plain(id), "old")));
        IntStream.range(0, KEYS).forEach(id -> history.add(new Written(0, 9, plain(id), lastOf(id))));

        demandLastRows(isShared);
    }

    private static String plain(int id) {
        return "{\"id\":" + id + "}";
    }

    private static @Nullable String lastOf(int id) {
        return id % 2 == 0 ? "last" : null;
    }

    private void demandLastRows(boolean isShared) {
        List<Long> ends = IntStream.range(0, 2)
                .mapToObj(index -> history.stream()
                        .filter(each -> each.partition() == index)
                        .count())
                .toList();
        Graph graph = Flow.graphOf(new Reading("job", isShared), Map.of());
        JobSpec spec = isShared
                ? new JobSpec(LANES, 8, LANES, 8, "secret", Map.of())
                : new JobSpec(LANES, 8, LANES, 8, "secret", Map.of("rows", List.of(0L, 0L)))
                        .loading(Map.of("rows", ends));
        World world = World.of(new Layout(graph, spec), Setup.standard(3, 1), new Scheduler(null), new Dice(1));
        for (Written each : history) {
            byte[] value = each.value() == null ? null : each.value().getBytes(UTF_8);
            world.brokers()
                    .partition(new Partition("rows", each.partition()))
                    .replay(
                            0,
                            world.scheduler().wallMs()
                                    - Duration.ofDays(each.daysAgo()).toMillis(),
                            new Stored.Payload(each.key().getBytes(UTF_8), value, Map.of()));
        }
        Cluster cluster = new Cluster(world);
        world.scheduler().runFor(15 * SECOND);
        for (int id = 0; id < KEYS; id++) {
            byte[] text = Integer.toString(id).getBytes(UTF_8);
            world.brokers().partition(new Partition("probes", 0)).produce(new Stored.Payload(text, text, Map.of()));
        }
        world.scheduler().runFor(15 * SECOND);

        assertThat(world.brokers().partitions("out").stream()
                        .flatMap(partition -> partition.records().stream())
                        .map(record ->
                                new String(requireNonNull(record.payload().value()), UTF_8)))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, KEYS)
                        .mapToObj(id -> id + "=" + lastOf(id))
                        .toList());
        cluster.nodes().forEach(Node::kill);
    }
}
