import dev.tidewater.api.*;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;

/// The job of every stored copy, with each kind of state that its release has. A line that begins with `//2-4` is
/// compiled for the formats 2 to 4, and one with `//5-` for all from the fifth on.
public final class Shop implements Job {
    /// @param held whether it goes to the operators that keep it for an hour, and so until the copy is opened
    public record Sale(long id, String item, long cents, boolean held) {}

    public record Account(long sales, List<String> lastItem) {}

    static final Duration HOUR = Duration.ofHours(1);
    static final Duration EVER = Duration.ofDays(100_000);
    static final Codec<String> TEXT = Codecs.strings();
    static final Codec<Sale> SALE = Codecs.json(Sale.class);
    static final Schema SUM = SchemaBuilder.record("Sum").fields().requiredLong("cents").endRecord();
    static final ValueState<Account> ACCOUNT = new ValueState<>("account", Codecs.json(Account.class));
    static final ValueState<GenericRecord> SPENT = new ValueState<>("spent", Codecs.avro(SUM));
    static final MapState<String, Long> ITEMS = new MapState<>("items", TEXT, Codecs.longs());
    static final ValueState<Long> RECENT = new ValueState<>("recent", Codecs.longs());
    static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());

    record Accounts(String label) implements KeyedFunction<String, Sale, String> {
        public List<State> states() {
            return List.of(ACCOUNT, SPENT, ITEMS, RECENT);
        }

        public void onEvent(Sale sale, Context<String, String> context) {
            Account old = Objects.requireNonNullElse(context.get(ACCOUNT), new Account(0, List.of("none")));
            context.put(ACCOUNT, new Account(old.sales + 1, List.of(sale.item)));
            GenericRecord spent = new GenericData.Record(SUM);
            spent.put("cents", sale.cents + (context.get(SPENT) == null ? 0 : (Long) context.get(SPENT).get("cents")));
            context.put(SPENT, spent);
            long same = Objects.requireNonNullElse(context.get(ITEMS, sale.item), 0L) + 1;
            context.put(ITEMS, sale.item, same);
            long recent = Objects.requireNonNullElse(context.get(RECENT), 0L);
            if (sale.held) {
                context.put(RECENT, recent + 1);
            }
            context.emit("%s %d %s %s %d %d".formatted(
                    label, old.sales + 1, old.lastItem.getFirst(), spent.get("cents"), same, recent));
        }
    }

    record Reminders() implements KeyedFunction<String, Sale, String> {
        public List<State> states() {
            return List.of();
        }

        public void onEvent(Sale sale, Context<String, String> context) {
            context.setTimer(context.timeMs() + HOUR.toMillis(), sale.id);
        }

        public void onTimer(long id, Context<String, String> context) {
            context.emit("" + id);
        }
    }

    record Numbering() implements KeyedFunction<String, String, String> {
        public List<State> states() {
            return List.of(COUNT);
        }

        public void onEvent(String value, Context<String, String> context) {
            context.put(COUNT, Objects.requireNonNullElse(context.get(COUNT), 0L) + 1);
            context.emit(context.get(COUNT) + " " + value);
        }
    }

    public String name() {
        return "shop";
    }

    public void define(Flow flow, Params params) {
        var sales = flow.source("sales", TEXT, SALE);
        //1-4 var returns = flow.bridge("returns", TEXT, TEXT);
        //5- var time = BridgeTime.ownTimestamps(Duration.ofSeconds(1), BridgeTime.Late.COUNT_ON_ARRIVAL);
        //5- var returns = flow.bridge("returns", TEXT, TEXT, time);
        var held = sales.filter(Sale::held);
        var cents = Aggregate.sum(Sale::cents);
        var basket = Aggregate.reduce(SALE, (a, b) -> new Sale(0, "all", a.cents + b.cents, true));

        var accounts = new Accounts(params.text("label", "first"));
        sales.process("accounts", accounts, ITEMS.expiresAfter(EVER), RECENT.expiresAfter(HOUR)).sink("accounts", TEXT);
        held.process("reminders", new Reminders()).sink("reminders", TEXT);
        held.sessions("visits", HOUR, basket).map(visit -> "" + visit.value().cents).sink("visits", TEXT);
        held.window("hours", Windows.sliding(HOUR.multipliedBy(2), HOUR), cents)
                .map(window -> window.startMs() + " " + window.value())
                .sink("hours", TEXT);
        held.keyBy("held-by-item", Sale::item, TEXT, SALE)
                .window("item-hours", Windows.tumbling(HOUR), basket)
                .map(window -> window.startMs() + " " + window.value().cents)
                .sink("item-hours", TEXT);
        sales.keyBy("by-item", Sale::item, TEXT, SALE)
                .window("item-seconds", Windows.tumbling(Duration.ofSeconds(1)), cents)
                .map(window -> "" + window.value())
                .sink("item-seconds", TEXT);

        returns.process("returned", new Numbering()).sink("returned", TEXT);
        flow.join("refunds", TEXT, sales.by(sale -> "" + sale.id, SALE), returns.by(id -> id, TEXT), EVER)
                .map(pair -> pair.left().item)
                .sink("refunds", TEXT);
        //2- sales.dropRepeats("firsts", Sale::item, TEXT, EVER).map(sale -> "" + sale.id).sink("firsts", TEXT);

        //5- flow.bridge("notes", TEXT, TEXT, BridgeTime.arrival()).process("noted", new Numbering()).sink("noted", TEXT);
        //5- var prices = flow.sharedTable("prices", TEXT, TEXT);
        //5- sales.join("priced", prices, (key, sale) -> sale.item, (sale, price) -> sale.id + " " + price).sink("priced", TEXT);
        //5- var tiers = flow.keyedTable("tiers", TEXT, TEXT, TableTime.loadedFirst());
        //5- flow.join("tiered", sales.byKey(SALE), tiers, (sale, tier) -> sale.id + " " + tier).sink("tiered", TEXT);
    }
}
