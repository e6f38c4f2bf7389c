package dev.tidewater.sim;

import static dev.tidewater.sim.Shop.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Flow;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.TableTime;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.restore.Allowances;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Resizer;
import dev.tidewater.sim.world.Scheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// During a resize, the ferries of both layouts copy a keyed table, and either one's copy of a change may come first.
class ResizedTableTest {
    private final List<String> right = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyChangeCountsThroughTwoResizes(boolean wasRestored) throws IOException {
        try (Shop shop = new Shop(1, ResizedTableTest::joined)) {
            if (wasRestored) {
                shop.restore(shop.stop(), shop.kafka(), Allowances.NONE);
            }
            resizeWhileTheRowChanges(shop, 2);
            resizeWhileTheRowChanges(shop, 4);
            shop.pass(20);

            assertThat(Shop.read(shop.kafka(), "out").stream().distinct()).containsExactlyElementsOf(right);
        }
    }

    private void resizeWhileTheRowChanges(Shop shop, int bins) {
        List<Cluster> layouts = new ArrayList<>(List.of(shop.cluster));
        Resizer resizer = new Resizer(shop.cluster, layouts::add);
        shop.await(shop.leader().resizes().begin(new Sizes(1, bins, 1, bins))::isDone);
        for (int round = 0; round < 30; round++) {
            // The layouts take turns at being the later one.
            layouts.get(round % layouts.size())
                    .workers()
                    .forEach(node -> node.machine().stall(200 * Scheduler.MS));
            int number = right.size() + 1;
            shop.send(shop.kafka(), "rows", "row" + number);
            shop.pass(2);
            shop.send(shop.kafka(), "in", "event");
            right.add("row" + number + " " + number);
        }
        shop.cluster = resizer.result().orElseThrow();
    }

    private static KeyedStream<String, String> joined(Flow flow) {
        var events = flow.source("in", TEXT, TEXT).byKey(TEXT);
        var rows = flow.keyedTable("rows", TEXT, TEXT, TableTime.loadedFirst());
        return flow.leftJoin("join", events, rows, (_, row) -> String.valueOf(row));
    }
}
