package dev.tidewater.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.tidewater.node.config.UserError;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// An API call. All of its arguments are in the query.
public record Request(String method, String path, Map<String, String> query) {
    public static Request get(String path) {
        return new Request("GET", path, Map.of());
    }

    public static Request post(String path) {
        return new Request("POST", path, Map.of());
    }

    static Request parse(String method, URI uri) {
        Map<String, String> query = new TreeMap<>();
        String raw = uri.getRawQuery();
        for (String pair : raw == null || raw.isEmpty() ? new String[0] : raw.split("&")) {
            String[] sides = pair.split("=", 2);
            String name = URLDecoder.decode(sides[0], UTF_8);
            if (query.put(name, sides.length < 2 ? "true" : URLDecoder.decode(sides[1], UTF_8)) != null) {
                throw new UserError("Give the argument '" + name + "' only once.");
            }
        }
        return new Request(method, uri.getPath(), query);
    }

    /// Adds an argument, unless it is null.
    public Request with(String name, @Nullable Object value) {
        Map<String, String> more = new TreeMap<>(query);
        if (value != null) {
            more.put(name, value.toString());
        }
        return new Request(method, path, more);
    }

    public <T> Optional<T> find(String name, Function<String, T> parser) {
        try {
            return Optional.ofNullable(query.get(name)).map(parser);
        } catch (IllegalArgumentException e) {
            throw new UserError(name + ": " + e.getMessage(), e);
        }
    }

    public <T> T need(String name, Function<String, T> parser) {
        return find(name, parser).orElseThrow(() -> new UserError(path + " needs the argument '" + name + "'."));
    }

    URI at(URI address) {
        String arguments = query.entrySet().stream()
                .map(pair -> URLEncoder.encode(pair.getKey(), UTF_8) + "=" + URLEncoder.encode(pair.getValue(), UTF_8))
                .collect(joining("&"));
        return address.resolve(arguments.isEmpty() ? path : path + "?" + arguments);
    }
}
