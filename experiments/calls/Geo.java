import dev.tidewater.api.*;
import java.io.IOException;
import java.net.URI;
import java.net.http.*;
import java.time.Duration;

/** Looks up each record of "in" at an HTTP service, and writes "NUMBER OUTCOME" to the topic that `out` names. With no `url`, it only waits. */
public final class Geo implements Job {
    public record Address(long number, long serial) {}

    static final class Geocoder implements Service.Client<String, Address> {
        private final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        private final String url;

        Geocoder(String url) {
            this.url = url;
        }

        public Address call(String number, String id) throws Exception {
            if (url.isEmpty()) {
                Thread.sleep(10);
                return new Address(Long.parseLong(number), ~Long.parseLong(number));
            }
            var request = HttpRequest.newBuilder(URI.create(url + "/" + number)).header("Idempotency-Key", id).build();
            var response = http.send(request, HttpResponse.BodyHandlers.ofString());
            if (response.statusCode() != 200) {
                throw new IOException("the geocoder said " + response.statusCode());
            }
            return new Address(Long.parseLong(number), Long.parseLong(response.body()));
        }

        public void close() {
            http.close();
        }
    }

    public String name() {
        return "geo";
    }

    public void define(Flow flow, Params params) {
        String url = params.text("url", "");
        var geocoder = Service.of(() -> new Geocoder(url), Codecs.json(Address.class), Duration.ofSeconds(2))
                .inFlight((int) params.integer("in-flight", 100))
                .retries((int) params.integer("retries", 1), Duration.ofMillis(50));
        flow.source("in", Codecs.strings(), Codecs.strings(), Partitioning.JAVA)
                .call("geocode", Codecs.strings(), geocoder)
                .map(called -> called.value() + " " + switch (called.outcome()) {
                    case Called.Answered<Address>(Address address) -> "answered " + address.serial();
                    case Called.Failed<Address> _ -> "failed";
                    case Called.TimedOut<Address> _ -> "timed-out";
                })
                .sink(params.text("out", "out"), Codecs.strings());
    }
}
