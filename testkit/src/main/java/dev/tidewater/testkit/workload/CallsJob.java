package dev.tidewater.testkit.workload;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Called;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.Service;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/// Calls the HTTP service at the parameter `url` with each question, which must be fit for a URL's path.
///
/// ```
/// questions ─ call ─┬─► replies, each "QUESTION ANSWER", "QUESTION failed" or "QUESTION timed-out"
///                   └─ a digest of each key's replies ─► digests
/// ```
public final class CallsJob implements Job {
    public static final String NAME = "calls";
    public static final String QUESTIONS = "questions";
    public static final String REPLIES = "replies";
    public static final String DIGESTS = "digests";
    public static final String FAILED = "failed";
    public static final String TIMED_OUT = "timed-out";
    public static final String ID_HEADER = "Idempotency-Key";

    private static final Codec<String> TEXT = Codecs.strings();

    @Override
    public String name() {
        return NAME;
    }

    @Override
    public void define(Flow flow, Params params) {
        String url = params.text("url", "");
        Service<String, String> service = Service.<String, String>of(
                        () -> new Asking(url), TEXT, Duration.ofMillis(500))
                .inFlight(500)
                .retries(1, Duration.ofMillis(20));
        KeyedStream<String, String> replies =
                flow.source(QUESTIONS, TEXT, TEXT).call("ask", TEXT, service).map(CallsJob::replyOf);
        replies.sink(REPLIES, TEXT);
        replies.map(reply -> (long) reply.hashCode())
                .aggregate("digest", Aggregate.reduce(Codecs.longs(), (digest, more) -> digest * 31 + more))
                .sink(DIGESTS, Codecs.longs());
    }

    private static String replyOf(Called<String, String> called) {
        return called.value() + " " + called.answerOr(called.outcome() instanceof Called.Failed ? FAILED : TIMED_OUT);
    }

    private static final class Asking implements Service.Client<String, String> {
        private final HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        private final String url;

        Asking(String url) {
            this.url = url;
        }

        @Override
        public String call(String question, String id) throws IOException, InterruptedException {
            HttpRequest request = HttpRequest.newBuilder(URI.create(url + "/" + question))
                    .header(ID_HEADER, id)
                    .build();
            HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
            if (response.statusCode() != 200) {
                throw new IOException("the service has said " + response.statusCode());
            }
            return response.body();
        }

        @Override
        public void close() {
            http.close();
        }
    }
}
