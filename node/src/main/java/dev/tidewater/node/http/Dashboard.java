package dev.tidewater.node.http;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.node.config.Token;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/// The dashboard's files. They say nothing about the cluster, so they need no token; the page sends it with each call.
public final class Dashboard {
    /// Where a page whose coordinator is frozen asks whether another one answers.
    static final String PEER_PATH = "/peer";

    private static final List<String> SCRIPTS = List.of(
            "main",
            "api",
            "commands",
            "dom",
            "format",
            "glance",
            "health",
            "overview",
            "chart",
            "workers",
            "load",
            "inputs",
            "plans",
            "schedules",
            "savepoints",
            "lookup");

    private Dashboard() {}

    /// Lets a page load only these files and call only the cluster's coordinators, and makes the browser refuse to turn
    /// text into markup.
    static String policy(List<String> origins) {
        return "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
                + " connect-src 'self' " + String.join(" ", origins)
                + "; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";
    }

    /// An address as a browser names it in the header `Origin`.
    static String originOf(URI api) {
        int usualPort = "https".equals(api.getScheme()) ? 443 : 80;
        return (api.getScheme() + "://" + api.getRawAuthority())
                .replaceFirst(":" + usualPort + "$", "")
                .toLowerCase(Locale.ROOT);
    }

    public static List<Route> routes() {
        return Stream.concat(
                        Stream.of(
                                new Route(
                                        "GET",
                                        PEER_PATH,
                                        Route.Access.OPEN,
                                        Set.of(),
                                        _ -> new Reply(HTTP_OK, "text/plain", "tidewater")),
                                file("/", "index.html", "text/html"),
                                file("/style.css", "style.css", "text/css"),
                                file("/icon.svg", "icon.svg", "image/svg+xml")),
                        SCRIPTS.stream().map(name -> file("/" + name + ".js", name + ".js", "text/javascript")))
                .toList();
    }

    /// An address that signs its opener in. Browsers send a fragment to no server, so no log holds the token.
    public static URI link(URI api, Token token) {
        return api.resolve("/#token=" + URLEncoder.encode(token.reveal(), UTF_8));
    }

    private static Route file(String path, String name, String type) {
        try (InputStream in = requireNonNull(Dashboard.class.getResourceAsStream("dashboard/" + name), name)) {
            Reply reply = new Reply(HTTP_OK, type + "; charset=utf-8", new String(in.readAllBytes(), UTF_8));
            return new Route("GET", path, Route.Access.OPEN, Set.of(), _ -> reply);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
