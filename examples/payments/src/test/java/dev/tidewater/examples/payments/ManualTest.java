package dev.tidewater.examples.payments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Measure;
import dev.tidewater.api.Params;
import dev.tidewater.api.Service;
import dev.tidewater.api.SortedMapState;
import dev.tidewater.api.State;
import dev.tidewater.api.Timeouts;
import dev.tidewater.api.Windowed;
import dev.tidewater.api.Windows;
import dev.tidewater.examples.payments.SpendingJob.Payment;
import dev.tidewater.testkit.Emitted;
import dev.tidewater.testkit.JobTester;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/// Runs every Java example in the pages of the manual that `PAGES` lists.
class ManualTest {
    private static final String PACKAGE = "java/dev/tidewater/examples/payments/";

    private static final List<String> PAGES =
            List.of("concepts", "first-job", "jobs", "codecs", "bridges", "device-time", "calls", "../README");

    record Charge(String id, long cents) {}

    record Visit(String page, long atMs) {}

    record Fix(String vehicle, long atMs) {}

    record Geocoder(HttpClient http, String url) implements Service.Client<String, String> {
        Geocoder(String url) {
            this(HttpClient.newHttpClient(), url);
        }

        @Override
        public String call(String position, String id) throws Exception {
            var request = HttpRequest.newBuilder(URI.create(url + "?at=" + URLEncoder.encode(position, UTF_8)))
                    .header("Idempotency-Key", id);
            var response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
            if (response.statusCode() != 200) {
                throw new IOException("the geocoder said " + response.statusCode());
            }
            return response.body();
        }
    }

    static final class Uploads implements KeyedFunction<String, Fix, Fix> {
        static final SortedMapState<Long, Fix> HELD =
                new SortedMapState<>("held", Codecs.longs(), Codecs.json(Fix.class));

        @Override
        public List<State> states() {
            return List.of(HELD, Timeouts.STATE);
        }

        @Override
        public void onEvent(Fix fix, Context<String, Fix> context) {
            context.map(HELD).put(fix.atMs(), fix);
            context.setTimeout(context.timeMs() + 10_000, 0);
        }

        @Override
        public void onTimer(long tag, Context<String, Fix> context) {
            int sent = 0;
            for (var entry : context.map(HELD)) {
                if (sent++ == 1_000) {
                    context.setTimeout(context.timeMs() + 1, 0);
                    return;
                }
                context.emit(entry.getValue());
                context.map(HELD).remove(entry.getKey());
            }
        }
    }

    static final class FirstVisits implements KeyedFunction<String, Payment, String> {
        static final MapState<String, Long> SEEN = new MapState<>("seen", Codecs.strings(), Codecs.longs());

        @Override
        public List<State> states() {
            return List.of(SEEN);
        }

        @Override
        public void onEvent(Payment payment, Context<String, String> context) {
            if (context.get(SEEN, payment.shop()) == null) {
                context.emit(payment.shop());
            }
            context.put(SEEN, payment.shop(), context.timeMs());
        }
    }

    @Test
    void everyExampleIsTestedCode() throws IOException {
        String code = squeeze(Files.readString(Path.of("src/main", PACKAGE, "SpendingJob.java"))
                + Files.readString(Path.of("src/test", PACKAGE, "SpendingJobTest.java"))
                + Files.readString(Path.of("src/test", PACKAGE, "ManualTest.java")));
        for (String page : PAGES) {
            assertThat(Pattern.compile("(?s)```java\n(.*?)```")
                            .matcher(Files.readString(Path.of("../../docs", page + ".md")))
                            .results())
                    .isNotEmpty()
                    .allSatisfy(example -> assertThat(code).contains(squeeze(example.group(1))));
        }
    }

    @Test
    void history() {
        JobTester tester = testerOf(flow -> {
            var text = Codecs.strings();
            var time = BridgeTime.ownTimestamps(Duration.ofSeconds(5), BridgeTime.Late.REJECT);
            flow.bridge("shop.orders", text, text, time)
                    .window("hours", Windows.tumbling(Duration.ofHours(1)), Aggregate.count())
                    .map(hour -> hour.value() + " orders")
                    .sink("orders-by-hour", text);
        });
        tester.send("shop.orders", "ann", "a kettle", 7_000);
        tester.send("shop.orders", "ann", "tea", 2_000);
        tester.advance(Duration.ofHours(2));
        tester.send("shop.orders", "ann", "a cup", 3_000); // This one is late.
        tester.advance(Duration.ofHours(2));
        assertThat(texts(tester, "orders-by-hour")).containsExactly("2 orders");
        assertThat(tester.rejects()).hasSize(1);
    }

    @Test
    void calls() {
        var text = Codecs.strings();
        String url = "http://127.0.0.1/geocode";
        JobTester tester = testerOf(flow -> {
            var geocoder = Service.of(() -> new Geocoder(url), text, Duration.ofSeconds(2))
                    .inFlight(200)
                    .retries(2, Duration.ofMillis(100));
            flow.source("alerts", text, text)
                    .call("geocode", text, geocoder)
                    .map(called -> called.value() + " is in " + called.answerOr("an unknown street"))
                    .sink("located", text);
        });
        tester.send("alerts", "van", "52.2,0.1");
        tester.advance(Duration.ofMillis(1));
        tester.calls("geocode", text).getFirst().answer(text, "Mill Road");
        tester.advance(Duration.ofMillis(2));
        assertThat(texts(tester, "located")).containsExactly("52.2,0.1 is in Mill Road");
    }

    @Test
    void noKeys() {

        var fixes = Codecs.json(Fix.class);
        JobTester tester = testerOf(flow -> flow.keylessBridge("raw.fixes", fixes, BridgeTime.arrival())
                .keyBy("vehicles", Fix::vehicle, Codecs.strings(), fixes)
                .sink("keyed", fixes));
        tester.sendBytes("raw.fixes", null, "{\"vehicle\":\"van\",\"atMs\":0}".getBytes(UTF_8));
        tester.advance(Duration.ofSeconds(1));
        assertThat(tester.output("keyed", Codecs.strings(), fixes))
                .map(Emitted::key)
                .containsExactly("van");
    }

    @Test
    void twoStages() {
        JobTester tester = testerOf(flow -> {
            var text = Codecs.strings();
            var codec = Codecs.json(Payment.class);
            var payments = flow.source("payments", text, codec);
            payments.map(payment -> "paid " + payment.cents()).sink("receipts", text);
            payments.keyBy("by-shop", Payment::shop, text, codec)
                    .window("minutes", Windows.tumbling(Duration.ofMinutes(1)), Aggregate.sum(Payment::cents))
                    .map(total -> total.value() + " cents")
                    .sink("takings", text);
        });
        tester.send("payments", "ana", new Payment("bakery", 450));
        tester.send("payments", "ben", new Payment("bakery", 120));
        tester.advance(Duration.ofMinutes(2));
        assertThat(texts(tester, "receipts")).containsExactlyInAnyOrder("paid 450", "paid 120");
        assertThat(texts(tester, "takings")).containsExactly("570 cents");
    }

    @Test
    void typedText() {
        JobTester tester = new JobTester(SpendingJob::new);
        tester.sendBytes("payments", "ana".getBytes(UTF_8), "{\"shop\":\"bakery\",\"cents\":450}".getBytes(UTF_8));
        tester.sendBytes("payments", "ana".getBytes(UTF_8), "{\"shop\":\"bakery\"}".getBytes(UTF_8));
        tester.advance(Duration.ofSeconds(10));
        assertThat(texts(tester, "spent")).containsExactly("{\"cents\":450,\"fromMs\":0}");
        assertThat(tester.rejects())
                .singleElement()
                .satisfies(reject -> assertThat(reject.reason()).contains("cents"));
    }

    @Test
    void expiringState() {
        JobTester tester = testerOf(flow -> {
            flow.source("payments", Codecs.strings(), Codecs.json(Payment.class))
                    .process("first-visits", new FirstVisits(), FirstVisits.SEEN.expiresAfter(Duration.ofDays(30)))
                    .sink("new-shops", Codecs.strings());
        });
        for (int days : new int[] {29, 30, 0}) {
            tester.send("payments", "ana", new Payment("bakery", 450));
            tester.advance(Duration.ofDays(days));
        }
        assertThat(tester.output("new-shops", Codecs.strings(), Codecs.strings()))
                .map(emitted -> Duration.ofMillis(emitted.timeMs()).toDays())
                .containsExactly(0L, 59L);
    }

    static final class Reminders implements KeyedFunction<String, String, String> {
        @Override
        public List<State> states() {
            return List.of();
        }

        @Override
        public void onEvent(String invoice, Context<String, String> context) {
            context.emit("we have " + invoice);
            context.setTimer((context.timeMs() / 60_000 + 1) * 60_000, 0);
        }

        @Override
        public void onTimer(long tag, Context<String, String> context) {
            context.emit("please pay");
        }
    }

    @Test
    void manyTimers() {
        JobTester tester = testerOf(flow -> {
            var text = Codecs.strings();
            var notices = flow.source("invoices", text, text).process("remind", new Reminders());
            notices.fromEvents().sink("receipts", text);
            notices.fromTimers().sink("reminders", text);
        });
        tester.send("invoices", "ana", "17");
        tester.advance(Duration.ofMinutes(1));
        assertThat(texts(tester, "receipts")).containsExactly("we have 17");
        assertThat(texts(tester, "reminders")).containsExactly("please pay");
    }

    @Test
    void droppingRepeats() {
        JobTester tester = testerOf(flow -> {
            var codec = Codecs.json(Charge.class);
            flow.source("charges", Codecs.strings(), codec)
                    .dropRepeats("once", Charge::id, Codecs.strings(), Duration.ofMinutes(10))
                    .sink("booked", codec);
        });
        for (String id : List.of("a", "a", "b", "a")) {
            tester.send("charges", "ana", new Charge(id, 450));
            tester.advance(Duration.ofMinutes(3));
        }
        assertThat(tester.output("booked", Codecs.strings(), Codecs.json(Charge.class)))
                .map(booked -> booked.value().id())
                .containsExactly("a", "b");
    }

    @Test
    void ordering() {
        JobTester tester = testerOf(flow -> {
            var codec = Codecs.json(Visit.class);
            var visits = flow.source("visits", Codecs.strings(), codec)
                    .orderBy("by-time", Visit::atMs, Duration.ofSeconds(5), codec);
            visits.late().sink("late-visits", codec);
            visits.inOrder()
                    .sessions("sessions", Duration.ofMinutes(30), Aggregate.count())
                    .map(session -> session.value() + " pages")
                    .sink("session-lengths", Codecs.strings());
        });
        tester.advanceTo(10_000);
        List.of(9_000, 8_000, 1_000).forEach(atMs -> tester.send("visits", "ana", new Visit("/", atMs)));
        tester.advance(Duration.ofHours(1));
        assertThat(texts(tester, "session-lengths")).containsExactly("2 pages");
        assertThat(texts(tester, "late-visits")).containsExactly("{\"atMs\":1000,\"page\":\"/\"}");
    }

    @Test
    void severalTotals() {
        Duration minute = Duration.ofMinutes(1);
        JobTester tester = testerOf(flow -> {
            flow.source("payments", Codecs.strings(), Codecs.json(Payment.class))
                    .window(
                            "spending",
                            Windows.tumbling(minute),
                            Aggregate.measuring(
                                    Measure.count("payments"),
                                    Measure.sum("cents", Payment::cents),
                                    Measure.max("largest", Payment::cents)))
                    .map(Windowed::value)
                    .map(total -> total.get("cents") / total.get("payments") + " on average, and at most "
                            + total.get("largest"))
                    .sink("spending", Codecs.strings());
        });
        List.of(450, 120, 30).forEach(cents -> tester.send("payments", "ana", new Payment("kiosk", cents)));
        tester.advance(minute);
        assertThat(texts(tester, "spending")).containsExactly("200 on average, and at most 450");
    }

    @Test
    void totals() {
        Duration minute = Duration.ofMinutes(1);
        JobTester tester = testerOf(flow -> {
            var pings = flow.source("pings", Codecs.strings(), Codecs.strings());
            pings.window("per-driver", Windows.tumbling(minute), Aggregate.count())
                    .map(Windowed::value)
                    .keyBy("everyone", _ -> "all", Codecs.strings(), Codecs.longs())
                    .window(
                            "per-minute",
                            Windows.tumbling(minute),
                            Aggregate.measuring(Measure.count("drivers"), Measure.sum("pings", Long::longValue)))
                    .map(total -> total.value().get("pings") + " pings from "
                            + total.value().get("drivers") + " drivers")
                    .sink("traffic", Codecs.strings());
            pings.window("pings-per-driver", Windows.tumbling(minute), Aggregate.count())
                    .map(Windowed::value)
                    .keyBy("all-pings", _ -> "all", Codecs.strings(), Codecs.longs())
                    .window("sum", Windows.tumbling(minute), Aggregate.merging(Codecs.longs(), n -> n, Long::sum))
                    .map(total -> total.value() + " pings")
                    .sink("load", Codecs.strings());
        });
        List.of("ana", "ben", "ana").forEach(driver -> tester.send("pings", driver, "here"));
        tester.advance(Duration.ofMinutes(3));
        assertThat(texts(tester, "traffic")).containsExactly("3 pings from 2 drivers");
        assertThat(tester.combines("everyone")).isTrue();
        assertThat(texts(tester, "load")).containsExactly("3 pings");
        assertThat(tester.combines("all-pings")).isFalse();
    }

    @Test
    void joining() {
        JobTester tester = testerOf(flow -> {
            var text = Codecs.strings();
            var orders = flow.source("orders", text, text);
            var parcels = flow.bridge("warehouse.parcels", text, text, BridgeTime.arrival());
            flow.join("shipping", text, orders.byKey(text), parcels.byKey(text), Duration.ofDays(2))
                    .map(pair -> pair.left() + " left in " + pair.right())
                    .sink("shipped", text);
        });
        tester.send("orders", "17", "a kettle");
        tester.advance(Duration.ofDays(1));
        tester.send("warehouse.parcels", "17", "box 4");
        tester.advance(Duration.ofMillis(1));
        assertThat(texts(tester, "shipped")).containsExactly("a kettle left in box 4");
    }

    @Test
    void longestWords() {
        JobTester tester = testerOf(flow -> {
            var text = Codecs.strings();
            var posts = flow.source("posts", text, text);
            var replies = flow.source("replies", text, text);
            flow.union("written", text, text, List.of(posts, replies))
                    .flatMap("words", post -> List.of(post.split(" ")))
                    .aggregate("longest", Aggregate.top(3, Comparator.comparingInt(String::length), text))
                    .map(words -> String.join(", ", words))
                    .sink("longest-words", text);
        });
        tester.send("posts", "ana", "a quiet harbour");
        tester.advance(Duration.ofMillis(1));
        tester.send("replies", "ana", "low tide");
        tester.advance(Duration.ofMillis(1));
        assertThat(texts(tester, "longest-words")).hasSize(5).endsWith("harbour, quiet, tide");
    }

    @Test
    void deviceTime() {
        JobTester tester = testerOf(flow -> {
            var fixes = flow.source("fixes", Codecs.strings(), Codecs.json(Fix.class));
            var trips = fixes.sessionsByOwnTime(
                    "trips", Fix::atMs, Duration.ofMinutes(5), Duration.ofDays(1), Aggregate.count());
            trips.late().sink("late-fixes", Codecs.json(Fix.class));
            trips.results()
                    .mapWithKey((vehicle, trip) ->
                            Map.entry(vehicle + "/" + trip.session().startMs(), trip))
                    .sink("trips", row -> row.getValue().session().value() + " fixes", Codecs.strings())
                    .key(Map.Entry::getKey, Codecs.strings())
                    .tombstoneIf(row -> row.getValue().isWithdrawal())
                    .compacted();
            Windows<Fix> minutes = Windows.tumbling(Duration.ofMinutes(1)).byOwnTime(Fix::atMs, Duration.ofSeconds(2));
            var counts = fixes.runningWindow("counts", minutes, Duration.ofHours(1), Aggregate.count());
            counts.results().map(count -> count.value() + " fixes so far").sink("counts", Codecs.strings());
            fixes.process("uploads", new Uploads())
                    .map(fix -> "at " + fix.atMs())
                    .sink("sorted", Codecs.strings());
        });
        tester.advance(Duration.ofMinutes(10));
        tester.send("fixes", "van", new Fix("van", 320_000));
        tester.send("fixes", "van", new Fix("van", 0));
        tester.advance(Duration.ofMinutes(10));
        tester.send("fixes", "van", new Fix("van", 50_000));
        tester.advance(Duration.ofMinutes(10));
        assertThat(tester.records("trips", Codecs.strings(), Codecs.strings()))
                .map(row -> row.key() + " " + row.value())
                .containsExactlyInAnyOrder(
                        "van/0 1 fixes", "van/320000 1 fixes", "van/0 null", "van/320000 null", "van/0 3 fixes")
                .endsWith("van/0 3 fixes");
        assertThat(texts(tester, "counts")).containsExactly("1 fixes so far", "1 fixes so far", "2 fixes so far");
        assertThat(texts(tester, "sorted")).containsExactly("at 0", "at 320000", "at 50000");
    }

    @Test
    void aLongUploadComesWholeAndInPortions() {
        JobTester tester = testerOf(flow -> flow.source("fixes", Codecs.strings(), Codecs.json(Fix.class))
                .process("uploads", new Uploads())
                .map(Fix::atMs)
                .sink("sorted", Codecs.longs()));
        LongStream.range(0, 2_500).forEach(back -> tester.send("fixes", "van", new Fix("van", 2_499 - back)));
        tester.advance(Duration.ofMinutes(1));

        var sorted = tester.output("sorted", Codecs.strings(), Codecs.longs());
        assertThat(sorted)
                .map(Emitted::value)
                .isEqualTo(LongStream.range(0, 2_500).boxed().toList());
        assertThat(sorted.stream()
                        .collect(groupingBy(Emitted::timeMs, counting()))
                        .values())
                .containsExactlyInAnyOrder(1_000L, 1_000L, 500L);
    }

    private static List<String> texts(JobTester tester, String topic) {
        return tester.output(topic, Codecs.strings(), Codecs.strings()).stream()
                .map(Emitted::value)
                .toList();
    }

    private static JobTester testerOf(Consumer<Flow> definition) {
        return new JobTester(() -> new Job() {
            @Override
            public String name() {
                return "manual";
            }

            @Override
            public void define(Flow flow, Params params) {
                definition.accept(flow);
            }
        });
    }

    static String squeeze(String code) {
        return code.replaceAll("\\s+", "");
    }
}
