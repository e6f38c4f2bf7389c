import dev.tidewater.api.*;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;

/// [Relay], which also asks a service about one number in eight, and chains each key's answers.
/// With `drift`, a worker that is marked as odd sends other values to one more stage.
/// With `padding`, each key keeps so many bytes, so that some keys are cold.
public final class Asking implements Job {
    private static String ask(String value, String id) throws Exception {
        var uri = new URI("http", null, "127.0.0.1", 7099, "/" + Relay.number(value), id, null);
        try (var body = ((HttpURLConnection) uri.toURL().openConnection()).getInputStream()) {
            return new String(body.readAllBytes());
        }
    }

    private static final class Chain implements KeyedFunction<String, Called<String, String>, String> {
        private static final ValueState<Long> SUM = new ValueState<>("sum", Codecs.longs());

        @Override
        public List<State> states() {
            return List.of(SUM);
        }

        @Override
        public void onEvent(Called<String, String> called, Context<String, String> context) {
            Long before = context.get(SUM);
            long answer = Long.parseLong(called.answerOr("0"));
            long sum = ((before == null ? 1 : before) * 31 + answer) % 1_000_003;
            context.put(SUM, sum);
            context.emit(Relay.number(called.value()) + " " + called.askedMs() + " " + answer + " " + sum + " " + context.timeMs());
        }
    }

    private record Pad(int bytes) implements KeyedFunction<String, String, String> {
        private static final ValueState<String> PADDING = new ValueState<>("padding", Relay.TEXT);

        @Override
        public List<State> states() {
            return List.of(PADDING);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            if (context.get(PADDING) == null) {
                byte[] noise = new byte[bytes];
                new Random(Relay.number(value)).nextBytes(noise);
                context.put(PADDING, Base64.getEncoder().encodeToString(noise));
            }
        }
    }

    @Override
    public String name() {
        return "relay";
    }

    @Override
    public void define(Flow flow, Params params) {
        var first = Relay.stages(flow, params);
        Service<String, String> service = Service.of(() -> Asking::ask, Relay.TEXT, Duration.ofSeconds(2));
        first.filter(value -> Relay.number(value) % 8 == 1)
                .call("ask", Relay.TEXT, service.retries(1, Duration.ofMillis(100)))
                .process("chain", new Chain())
                .sink("asked", Relay.TEXT);
        if (!params.text("padding", "").isEmpty()) {
            first.process("pad", new Pad(Integer.parseInt(params.text("padding", "")))).sink("unused", Relay.TEXT);
        }
        if (!params.text("drift", "").isEmpty()) {
            first.map(value -> Relay.number(value) + " " + Files.exists(Path.of(System.getenv("CLOCK_FILE") + ".odd")))
                    .keyBy("drifting", value -> "d" + Relay.number(value) % 7, Relay.TEXT, Relay.TEXT)
                    .sink("drifted", Relay.TEXT);
        }
    }
}
