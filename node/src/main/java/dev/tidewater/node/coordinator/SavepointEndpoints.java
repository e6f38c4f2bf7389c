package dev.tidewater.node.coordinator;

import static dev.tidewater.node.coordinator.Endpoints.get;
import static dev.tidewater.node.coordinator.Endpoints.post;

import dev.tidewater.core.model.SavepointSchedule;
import dev.tidewater.node.config.Secrets;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.config.Values;
import dev.tidewater.node.http.Request;
import dev.tidewater.node.http.Route;
import java.util.stream.Stream;

/// The [Endpoints] for savepoints.
record SavepointEndpoints(CoordinatorLoop loop) {
    private static final long LEAST_EVERY_MS = 1_000;
    /// The cluster's ledger holds it once for each savepoint that is remembered.
    private static final int LONGEST_URL = 1_000;

    Stream<Route> routes() {
        return Stream.of(
                get(
                        "/api/savepoints",
                        _ -> loop.view(leader -> leader.savepoints().view())),
                post("/api/savepoint", this::take, "to", "final", "atMs"),
                post(
                        "/api/savepoint/cancel",
                        _ -> loop.command(leader -> leader.savepoints().cancel())),
                post("/api/savepoint/schedule", this::schedule, "to", "everyMs", "keep"),
                post(
                        "/api/savepoint/unschedule",
                        _ -> loop.command(leader -> leader.savepoints().unschedule())));
    }

    private Object take(Request request) {
        String url = request.need("to", SavepointEndpoints::url);
        boolean stops = Endpoints.flag(request, "final");
        long atMs = Endpoints.time(request, "atMs");
        return loop.command(leader -> leader.savepoints().take(url, stops, atMs));
    }

    private Object schedule(Request request) {
        String url = request.need("to", SavepointEndpoints::url);
        long everyMs = request.need("everyMs", Values::count);
        int keep = request.need("keep", Values.between(1, SavepointSchedule.MOST_KEPT));
        if (everyMs < LEAST_EVERY_MS) {
            throw new UserError("Savepoints can recur once a second at most.");
        }
        return loop.command(leader -> leader.savepoints().schedule(url, everyMs, keep));
    }

    /// A relative path would mean another folder to each process.
    private static String url(String text) {
        if (text.length() > LONGEST_URL || !text.matches("(/|file:/|s3://[^/?@]+(?=[/?]|$))\\P{Cntrl}*")) {
            throw new IllegalArgumentException("expected an absolute path, a file: URL or s3://bucket/prefix, of up to "
                    + LONGEST_URL + " characters");
        }
        return Secrets.plainStore(text);
    }
}
