package dev.tidewater.testkit.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The four calls of Confluent's Schema Registry that Tidewater makes, on loopback and in memory, for tests and
/// `chaos`. It compares schemas by their text, and checks no compatibility. Thread-safe.
public final class MockRegistry implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();

    /// What a request is answered with.
    public record Answer(int status, String body) {
        public static Answer error(int code, String message) {
            int status = code < 1_000 ? code : code / 100;
            return new Answer(
                    status,
                    JSON.createObjectNode()
                            .put("error_code", code)
                            .put("message", message)
                            .toString());
        }
    }

    private final HttpServer server;
    private final Map<Integer, JsonNode> schemas = new TreeMap<>();
    private final Map<String, List<Integer>> subjects = new HashMap<>();
    private int lastId;
    private volatile Function<HttpExchange, @Nullable Answer> gate = _ -> null;

    /// Takes a server that is not yet bound.
    public MockRegistry(HttpServer server) throws IOException {
        this.server = server;
        server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::handle);
        server.start();
    }

    public static MockRegistry start() {
        try {
            return new MockRegistry(HttpServer.create());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    /// Has a function see each request first, and answer it unless it gives null.
    public void setGate(Function<HttpExchange, @Nullable Answer> given) {
        gate = given;
    }

    /// Has it answer every request as a proxy does whose registry is down, or stop that.
    public void setAway(boolean isAway) {
        setGate(_ -> isAway ? new Answer(503, "<html>No server is available.</html>") : null);
    }

    /// Registers a schema as a producer does, and returns its id.
    public synchronized int register(String subject, String type, String text) {
        return register(
                subject, entryOf(JSON.createObjectNode().put("schema", text).put("schemaType", type)));
    }

    /// Gives an id a schema, as an import or a new registry would.
    public synchronized void put(int id, String type, String text) {
        schemas.put(id, entryOf(JSON.createObjectNode().put("schema", text).put("schemaType", type)));
    }

    /// Null if it has no such id.
    public synchronized @Nullable JsonNode find(int id) {
        return schemas.get(id);
    }

    public synchronized List<Integer> idsOf(String subject) {
        return List.copyOf(subjects.getOrDefault(subject, List.of()));
    }

    private int register(String subject, JsonNode entry) {
        int id = schemas.entrySet().stream()
                .filter(each -> each.getValue().equals(entry))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElseGet(() -> ++lastId);
        schemas.put(id, entry);
        List<Integer> versions = subjects.computeIfAbsent(subject, _ -> new ArrayList<>());
        if (!versions.contains(id)) {
            versions.add(id);
        }
        return id;
    }

    /// The API leaves out the type of an Avro schema, and an empty list of references.
    private static JsonNode entryOf(JsonNode request) {
        ObjectNode entry =
                JSON.createObjectNode().put("schema", request.path("schema").asText());
        if (!request.path("schemaType").asText("AVRO").equals("AVRO")) {
            entry.set("schemaType", request.get("schemaType"));
        }
        return request.path("references").isEmpty() ? entry : entry.set("references", request.get("references"));
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            Answer answer = gate.apply(exchange);
            if (answer == null) {
                List<String> path = Stream.of(exchange.getRequestURI()
                                .getRawPath()
                                .substring(1)
                                .split("/"))
                        .map(part -> URLDecoder.decode(part, UTF_8))
                        .toList();
                answer = answer(exchange.getRequestMethod(), path, JSON.readTree(exchange.getRequestBody()));
            }
            byte[] body = answer.body().getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "application/vnd.schemaregistry.v1+json");
            exchange.sendResponseHeaders(answer.status(), body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private synchronized Answer answer(String method, List<String> path, JsonNode body) {
        return switch (method + " " + path.getFirst() + " " + path.size()) {
            case "GET schemas 3" -> {
                JsonNode entry = schemas.get(Integer.parseInt(path.get(2)));
                yield entry == null ? Answer.error(40403, "Schema not found") : new Answer(200, entry.toString());
            }
            case "GET subjects 4" -> versionOf(path.get(1), Integer.parseInt(path.get(3)));
            case "POST subjects 2" ->
                versionOf(
                        path.get(1),
                        1
                                + idsOf(path.get(1)).stream()
                                        .map(schemas::get)
                                        .toList()
                                        .indexOf(entryOf(body)));
            case "POST subjects 3" -> new Answer(200, "{\"id\":" + register(path.get(1), entryOf(body)) + "}");
            default -> Answer.error(404, "HTTP 404 Not Found");
        };
    }

    private Answer versionOf(String subject, int version) {
        List<Integer> ids = idsOf(subject);
        if (version < 1 || version > ids.size()) {
            return ids.isEmpty() ? Answer.error(40401, "Subject not found") : Answer.error(40403, "Schema not found");
        }
        int id = ids.get(version - 1);
        ObjectNode entry = requireNonNull(schemas.get(id)).deepCopy();
        return new Answer(
                200,
                entry.put("subject", subject)
                        .put("version", version)
                        .put("id", id)
                        .toString());
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
