package dev.tidewater.cli;

import dev.tidewater.core.model.Formats;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// The input of the stored jobs, and the output that it must give, which is worked out without the engine.
///
/// The stored copies hold the sales before [#STORED], so none of that input may change.
final class ShopHistory {
    static final int KEYS = 12;

    /// The first sale after the upgrade of the job's label and the change of its tables' rows.
    static final int UPGRADED = 120;

    /// The first sale that was sent after the job had ended, and the first that is not in the copy.
    static final int ENDED = 360;

    static final int STORED = 420;
    static final int END = 600;

    /// The copies were made in this hour, by a clock that was set back to it. So it has passed on any machine.
    static final Instant HOUR = Instant.parse("2024-01-01T00:00:00Z");

    private static final long HOUR_MS = Duration.ofHours(1).toMillis();

    /// A key's other outputs may come in any order, since it depends on when their inputs were copied or sent.
    private static final Set<String> ORDERED = Set.of("accounts", "firsts", "returned", "noted", "priced");

    private ShopHistory() {}

    record Sale(int id) {
        String key() {
            return "key-" + id % KEYS;
        }

        String item() {
            return "item-" + id % 7;
        }

        long cents() {
            return 1L + id % 5;
        }

        boolean isMisplaced() {
            return id % KEYS < 2;
        }

        /// The earliest releases date a misplaced record by its copy, which may be made after the job is opened.
        boolean isHeld() {
            return id < STORED && !isMisplaced();
        }

        boolean bringsReturn() {
            return id % 5 == 0;
        }

        /// That of an earlier or a later sale.
        int returnedId() {
            return id * 7 % END;
        }

        boolean bringsRejects() {
            return id % 24 == 23;
        }

        String label() {
            return id < UPGRADED ? "first" : "second";
        }

        String json() {
            return "{\"id\":%d,\"item\":\"%s\",\"cents\":%d,\"held\":%b}".formatted(id, item(), cents(), isHeld());
        }
    }

    static List<Sale> sales(int from, int to) {
        return IntStream.range(from, to).mapToObj(Sale::new).toList();
    }

    /// What each sink must hold for each key, once some sales have been sent and the hour's windows have closed.
    static Map<String, Map<String, List<String>>> outputs(int format, int count) {
        Sinks sinks = new Sinks();
        for (Sale sale : sales(0, count)) {
            List<Sale> past = sales(0, sale.id()).stream()
                    .filter(each -> each.key().equals(sale.key()))
                    .toList();
            addSale(sinks, format, sale, past);
            if (sale.bringsReturn()) {
                addReturn(sinks, format, sale, past, count);
            }
            if (sale.bringsRejects()) {
                sinks.add("shop.rejects", sale.key(), "not JSON " + sale.id());
                sinks.add("shop.rejects", "", "keyless " + sale.id());
                sinks.add("shop.rejects", "", "keyless return " + sale.id());
            }
        }
        long startMs = HOUR.toEpochMilli();
        heldCents(count, Sale::key).forEach((key, cents) -> {
            sinks.add("visits", key, "" + cents);
            sinks.add("hours", key, (startMs - HOUR_MS) + " " + cents);
            sinks.add("hours", key, startMs + " " + cents);
        });
        heldCents(count, Sale::item).forEach((item, cents) -> sinks.add("item-hours", item, startMs + " " + cents));
        sinks.all.replaceAll(ShopHistory::comparable);
        return sinks.all;
    }

    /// @param past the key's earlier sales
    private static void addSale(Sinks sinks, int format, Sale sale, List<Sale> past) {
        long same =
                past.stream().filter(each -> each.item().equals(sale.item())).count();
        String account = "%s %d %s %d %d %d"
                .formatted(
                        sale.label(),
                        past.size() + 1,
                        past.isEmpty() ? "none" : past.getLast().item(),
                        past.stream().mapToLong(Sale::cents).sum() + sale.cents(),
                        same + 1,
                        sale.isHeld() ? past.size() : 0);
        sinks.add("accounts", sale.key(), account);
        sinks.add("item-seconds", sale.item(), "" + sale.cents());
        if (sale.isHeld()) {
            sinks.add("reminders", sale.key(), "" + sale.id());
        }
        if (format >= Formats.SECOND && same == 0) {
            sinks.add("firsts", sale.key(), "" + sale.id());
        }
        if (format >= Formats.FIFTH) {
            sinks.add("priced", sale.key(), "%d %s-%s".formatted(sale.id(), sale.label(), sale.item()));
            sinks.add("tiered", sale.key(), "%d %s-%s".formatted(sale.id(), sale.label(), sale.key()));
        }
    }

    private static void addReturn(Sinks sinks, int format, Sale sale, List<Sale> past, int count) {
        long number = past.stream().filter(Sale::bringsReturn).count() + 1;
        sinks.add("returned", sale.key(), number + " " + sale.returnedId());
        if (sale.returnedId() < count) {
            sinks.add("refunds", "" + sale.returnedId(), new Sale(sale.returnedId()).item());
        }
        if (format >= Formats.FIFTH) {
            sinks.add("noted", sale.key(), number + " " + sale.id());
        }
    }

    private static Map<String, Long> heldCents(int count, Function<Sale, String> key) {
        return sales(0, count).stream()
                .filter(Sale::isHeld)
                .collect(Collectors.groupingBy(key, Collectors.summingLong(Sale::cents)));
    }

    /// Removes what depends on timing from a sink's values: their order, or how seconds divide a sum.
    static Map<String, List<String>> comparable(String sink, Map<String, List<String>> values) {
        if (sink.equals("item-seconds")) {
            values.replaceAll((_, sums) ->
                    List.of("" + sums.stream().mapToLong(Long::parseLong).sum()));
        } else if (!ORDERED.contains(sink)) {
            values.replaceAll((_, each) -> each.stream().sorted().toList());
        }
        return values;
    }

    private static final class Sinks {
        final Map<String, Map<String, List<String>>> all = new TreeMap<>();

        void add(String sink, String key, String value) {
            all.computeIfAbsent(sink, _ -> new TreeMap<>())
                    .computeIfAbsent(key, _ -> new ArrayList<>())
                    .add(value);
        }
    }
}
