package dev.tidewater.node.http;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.model.Json;

/// An answer of the API.
public record Reply(int status, String contentType, String body) {
    static final String JSON = "application/json";

    /// The body of every answer but a 200.
    record Failure(String error) {}

    public static Reply json(Object value) {
        return new Reply(HTTP_OK, JSON, new String(Json.write(value), UTF_8));
    }

    public static Reply text(String text) {
        return new Reply(HTTP_OK, "text/plain; charset=utf-8", text);
    }

    public static Reply failure(int status, String error) {
        return new Reply(status, JSON, json(new Failure(error)).body);
    }

    Reply withStatus(int other) {
        return new Reply(other, contentType, body);
    }

    public <T> T as(Class<T> type) {
        return Json.read(body.getBytes(UTF_8), type);
    }
}
