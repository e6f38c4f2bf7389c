package dev.tidewater.node.schema;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.core.model.Json;
import dev.tidewater.internal.registry.SchemaText;
import dev.tidewater.internal.registry.SinkSchema;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/// Speaks the REST API of Confluent's Schema Registry. Its calls block, and it is for one thread.
final class RegistryClient implements AutoCloseable {
    private static final String MEDIA_TYPE = "application/vnd.schemaregistry.v1+json";

    private record Reference(String name, String subject, int version) {}

    /// The one that answered last comes first.
    private final List<URI> addresses;

    private final RegistryHttp http;
    private final RegistryLogin login;

    RegistryClient(Config config) {
        addresses = new ArrayList<>(config.get(Setting.REGISTRY));
        http = new RegistryHttp(config);
        login = new RegistryLogin(config, http);
    }

    /// Empty if the registry itself says that it has no such id. Only Avro's imports are fetched, since no other
    /// type's reader needs them.
    Optional<SchemaText> fetch(int id) throws RegistryException {
        Optional<JsonNode> found = call("/schemas/ids/" + id, null);
        if (found.isEmpty()) {
            return Optional.empty();
        }
        String type = found.get().path("schemaType").asText(SchemaText.AVRO);
        List<SchemaText.File> files = new ArrayList<>();
        addFile("", found.get(), type.equals(SchemaText.AVRO), new HashSet<>(), files);
        return Optional.of(new SchemaText(type, List.copyOf(files)));
    }

    private void addFile(String name, JsonNode entry, boolean withImports, Set<String> seen, List<SchemaText.File> to)
            throws RegistryException {
        List<String> imports = new ArrayList<>();
        for (JsonNode reference : entry.path("references")) {
            String imported = reference.path("name").asText();
            imports.add(imported);
            if (withImports && seen.add(imported)) {
                String path = "%s/versions/%d?deleted=true"
                        .formatted(
                                pathOf(reference.path("subject").asText()),
                                reference.path("version").asInt());
                addFile(imported, demand(path, null), true, seen, to);
            }
        }
        if (!entry.path("schema").isTextual()) {
            throw new RegistryException("the registry's answer has no schema", true);
        }
        to.add(new SchemaText.File(name, entry.path("schema").asText(), List.copyOf(imports)));
    }

    /// Returns the schema's id. Each import has its own name as its subject. What the registry has already is only
    /// looked up, which needs no right to write.
    int register(SinkSchema sink) throws RegistryException {
        SchemaText schema = sink.schema();
        Map<String, Reference> registered = new HashMap<>();
        for (SchemaText.File file : schema.files().subList(0, schema.files().size() - 1)) {
            Map<String, Object> body = bodyOf(schema.type(), file, registered);
            ensure(file.name(), body);
            int version = numberIn(demand(pathOf(file.name()), body), "version");
            registered.put(file.name(), new Reference(file.name(), file.name(), version));
        }
        return numberIn(ensure(sink.subject(), bodyOf(schema.type(), schema.main(), registered)), "id");
    }

    private JsonNode ensure(String subject, Map<String, Object> body) throws RegistryException {
        Optional<JsonNode> found = call(pathOf(subject), body);
        return found.isPresent() ? found.get() : demand(pathOf(subject) + "/versions", body);
    }

    private static Map<String, Object> bodyOf(String type, SchemaText.File file, Map<String, Reference> registered) {
        if (type.equals(SchemaText.AVRO)) {
            return Map.of("schema", file.text());
        }
        List<Reference> references = file.imports().stream()
                .map(name -> requireNonNull(registered.get(name)))
                .toList();
        return Map.of("schema", file.text(), "schemaType", type, "references", references);
    }

    private static int numberIn(JsonNode answer, String field) throws RegistryException {
        if (!answer.path(field).isInt() || answer.path(field).intValue() < 0) {
            throw new RegistryException("the registry's answer has no " + field, true);
        }
        return answer.path(field).intValue();
    }

    private static String pathOf(String subject) {
        return "/subjects/" + URLEncoder.encode(subject, UTF_8).replace("+", "%20");
    }

    private JsonNode demand(String path, @Nullable Object body) throws RegistryException {
        return call(path, body).orElseThrow(() -> new RegistryException("the registry lacks " + path, true));
    }

    /// Asks each address in turn, until one answers.
    private Optional<JsonNode> call(String path, @Nullable Object body) throws RegistryException {
        StringJoiner failures = new StringJoiner("; ");
        for (int tried = 0; tried < addresses.size(); tried++) {
            try {
                return callAt(addresses.getFirst(), path, body);
            } catch (RegistryException e) {
                if (e.isAboutRequest) {
                    throw e;
                }
                failures.add(e.phrase());
                Collections.rotate(addresses, -1);
            }
        }
        throw new RegistryException(failures.toString(), false);
    }

    private Optional<JsonNode> callAt(URI address, String path, @Nullable Object body) throws RegistryException {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(address + path)).header("Accept", MEDIA_TYPE + ", application/json");
        if (body != null) {
            request.header("Content-Type", MEDIA_TYPE).POST(HttpRequest.BodyPublishers.ofByteArray(Json.write(body)));
        }
        RegistryHttp.Answer answer = http.send(login.sign(request));
        if (answer.status() == HTTP_UNAUTHORIZED && login.forgetToken()) {
            answer = http.send(login.sign(request));
        }
        if (answer.status() == HTTP_OK && answer.body().isObject()) {
            return Optional.of(answer.body());
        }
        // A proxy or a wrong path gives 404 too, but none of the API's own codes.
        int code = answer.body().path("error_code").asInt();
        if (answer.status() == HTTP_NOT_FOUND && code / 100 == HTTP_NOT_FOUND) {
            return Optional.empty();
        }
        // Apicurio gives some of its refusals the code 0.
        throw refusal(address, answer, answer.body().has("error_code"));
    }

    /// The text that comes with a refused login is left out, since it may quote that.
    private static RegistryException refusal(URI url, RegistryHttp.Answer answer, boolean isOwn) {
        int status = answer.status();
        if (status == HTTP_UNAUTHORIZED || status == HTTP_FORBIDDEN) {
            return new RegistryException(
                    "%s refuses this login (HTTP %d)".formatted(url, status), status == HTTP_FORBIDDEN);
        }
        return isOwn
                ? new RegistryException(
                        "%s answers HTTP %d: %.500s"
                                .formatted(
                                        url,
                                        status,
                                        answer.body().path("message").asText().replaceFirst("\\.$", "")),
                        status < HTTP_INTERNAL_ERROR)
                : new RegistryException("%s answers HTTP %d, and not as a registry does".formatted(url, status), false);
    }

    @Override
    public void close() {
        http.close();
    }
}
