package dev.tidewater.examples.nexmark;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.examples.nexmark.proto.Event;
import dev.tidewater.examples.nexmark.proto.Person;
import dev.tidewater.testkit.JobTester;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// Compares each query with a direct search of the same events.
class NexmarkJobTest {
    private static final long STEP_MS = 10;

    private final List<Event> events =
            Stream.generate(new Generator(7)::next).limit(4_000).toList();

    @Test
    void query3() {
        List<String> expected = new ArrayList<>();
        forEachSale((person, auction) -> {
            Person seller = events.get(person).getPerson();
            if (Set.of("OR", "ID", "CA").contains(seller.getState())
                    && events.get(auction).getAuction().getCategory() == 10
                    && Math.abs(auction - person) * STEP_MS < 20_000) {
                expected.add(seller.getName() + " "
                        + events.get(auction).getAuction().getId());
            }
        });
        assertThat(run(Map.of("query", "3", "within", "20s"))
                        .output("nexmark.local-items", NexmarkJob.ID, NexmarkJob.LOCAL_ITEM))
                .map(item ->
                        item.value().getSeller().getName() + " " + item.value().getAuction())
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void query5() {
        var windows = run(Map.of("query", "5")).output("nexmark.hot-items", NexmarkJob.ID, NexmarkJob.HOT_ITEMS);
        assertThat(windows).hasSize(24).allSatisfy(window -> {
            int from = Math.clamp(window.key() / STEP_MS, 0, events.size());
            int to = Math.clamp((window.key() + 10_000) / STEP_MS, 0, events.size());
            Map<Long, Long> bids = events.subList(from, to).stream()
                    .filter(Event::hasBid)
                    .collect(groupingBy(event -> event.getBid().getAuction(), counting()));
            long most = Collections.max(bids.values());
            bids.values().removeIf(count -> count < most);
            assertThat(window.value().getBids()).isEqualTo(most);
            assertThat(window.value().getAuctionsList()).containsExactlyInAnyOrderElementsOf(bids.keySet());
        });
    }

    @Test
    void query8() {
        List<Long> sales = new ArrayList<>();
        forEachSale((person, auction) -> {
            if (person * STEP_MS / 10_000 == auction * STEP_MS / 10_000) {
                sales.add(events.get(person).getPerson().getId());
            }
        });
        assertThat(run(Map.of("query", "8")).output("nexmark.new-sellers", NexmarkJob.ID, NexmarkJob.NEW_SELLER))
                .map(seller -> Map.entry(seller.key(), seller.value().getAuctions()))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(
                        sales.stream().collect(groupingBy(id -> id, counting())).entrySet());
    }

    /// Visits the indexes of each person and each auction that the person sells in.
    private void forEachSale(BiConsumer<Integer, Integer> visitor) {
        for (int person = 0; person < events.size(); person++) {
            for (int auction = 0; events.get(person).hasPerson() && auction < events.size(); auction++) {
                Event event = events.get(auction);
                if (event.hasAuction()
                        && event.getAuction().getSeller()
                                == events.get(person).getPerson().getId()) {
                    visitor.accept(person, auction);
                }
            }
        }
    }

    private JobTester run(Map<String, String> params) {
        JobTester tester = new JobTester(NexmarkJob::new, params);
        for (Event event : events) {
            tester.send(NexmarkJob.EVENTS, Generator.keyOf(event), event);
            tester.advance(Duration.ofMillis(STEP_MS));
        }
        tester.advance(Duration.ofHours(1));
        assertThat(tester.rejects()).isEmpty();
        assertThat(tester.stateSize()).isZero();
        return tester;
    }
}
