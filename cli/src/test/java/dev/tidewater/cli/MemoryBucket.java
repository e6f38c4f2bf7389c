package dev.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/// As much of an S3 server as a job uses, on loopback. It checks no signature.
final class MemoryBucket implements AutoCloseable {
    private static final String ROOT = "/bucket/";
    private static final Pattern PREFIX = Pattern.compile("prefix=([^&]*)");
    private static final Pattern KEY = Pattern.compile("<Key>(.*?)</Key>");
    private static final Pattern RANGE = Pattern.compile("bytes=(\\d+)-(\\d+)");

    /// The method, address and headers of each.
    final List<String> requests = new CopyOnWriteArrayList<>();

    volatile boolean refuses;

    private final Map<String, byte[]> objects = new ConcurrentSkipListMap<>();
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    MemoryBucket() throws IOException {
        server.createContext("/", exchange -> {
            try (exchange) {
                serve(exchange);
            }
        });
        server.start();
    }

    String url() {
        return "s3://bucket/job?endpoint=http://127.0.0.1:"
                + server.getAddress().getPort();
    }

    private void serve(HttpExchange exchange) throws IOException {
        String method = exchange.getRequestMethod();
        requests.add(method + " " + exchange.getRequestURI()
                + exchange.getRequestHeaders().entrySet());
        byte[] body = exchange.getRequestBody().readAllBytes();
        String key = exchange.getRequestURI().getPath().replace(ROOT, "");
        Matcher prefix = PREFIX.matcher(exchange.getRequestURI().toString());
        if (refuses) {
            answer(exchange, 403, "<Error><Code>SignatureDoesNotMatch</Code></Error>");
        } else if (method.equals("PUT")) {
            objects.put(key, body);
            answer(exchange, 200, "");
        } else if (method.equals("DELETE")) {
            objects.remove(key);
            answer(exchange, 204, "");
        } else if (method.equals("POST")) {
            KEY.matcher(new String(body, UTF_8)).results().forEach(found -> objects.remove(found.group(1)));
            answer(exchange, 200, "<DeleteResult/>");
        } else if (prefix.find()) {
            answer(exchange, 200, listing(URLDecoder.decode(prefix.group(1), UTF_8)));
        } else {
            get(exchange, key);
        }
    }

    private String listing(String prefix) {
        return objects.keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .map(key -> "<Contents><Key>" + key + "</Key></Contents>")
                .collect(Collectors.joining("", "<ListBucketResult>", "</ListBucketResult>"));
    }

    private void get(HttpExchange exchange, String key) throws IOException {
        byte[] object = objects.get(key);
        Matcher range =
                RANGE.matcher(String.valueOf(exchange.getRequestHeaders().getFirst("Range")));
        if (object == null) {
            answer(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
        } else if (range.matches()) {
            int end = Math.min(object.length, Integer.parseInt(range.group(2)) + 1);
            answer(exchange, 206, Arrays.copyOfRange(object, Integer.parseInt(range.group(1)), end));
        } else {
            answer(exchange, 200, object);
        }
    }

    private static void answer(HttpExchange exchange, int status, String body) throws IOException {
        answer(exchange, status, body.getBytes(UTF_8));
    }

    private static void answer(HttpExchange exchange, int status, byte[] body) throws IOException {
        exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
        if (body.length > 0) {
            exchange.getResponseBody().write(body);
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
