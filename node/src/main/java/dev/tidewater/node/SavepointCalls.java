package dev.tidewater.node;

import static dev.tidewater.node.http.Request.get;
import static dev.tidewater.node.http.Request.post;

import dev.tidewater.core.coordinator.view.SavepointsView;
import dev.tidewater.core.model.UsersText;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.http.ApiClient;
import dev.tidewater.node.http.Request;
import dev.tidewater.node.http.Unavailable;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/// The part of the [Operator] that is for savepoints.
public final class SavepointCalls {
    private static final Duration POLL = Duration.ofMillis(200);
    /// Each takes some seconds, so together they outlast a restart of all coordinators.
    private static final int MOST_UNANSWERED = 12;

    private final ApiClient client;

    SavepointCalls(ApiClient client) {
        this.client = client;
    }

    public SavepointsView list() {
        return client.call(get("/api/savepoints"), SavepointsView.class);
    }

    /// Takes a savepoint at a logical time, or shortly if that is 0, and returns once it is whole.
    ///
    /// @param onProgress is shown the savepoints while this one is the last of their runs
    public SavepointRun take(String url, boolean stops, long atMs, Consumer<SavepointsView> onProgress) {
        Request request =
                post("/api/savepoint").with("to", url).with("final", stops).with("atMs", atMs);
        var _ = list(); // A cluster that is down from the start is not waited for.
        long id =
                acrossElections(() -> client.call(request, SavepointRun.class)).id();
        while (true) {
            SavepointsView all = acrossElections(this::list);
            SavepointRun run = all.runs().stream()
                    .filter(each -> each.id() == id)
                    .findFirst()
                    .orElseThrow(() -> new UserError("The cluster no longer knows of the savepoint. Take it again."));
            switch (run.state()) {
                case WHOLE -> {
                    return run;
                }
                case FAILED ->
                    throw new UserError(
                            UsersText.line(
                                    "The savepoint has failed: %s. %s"
                                            .formatted(
                                                    run.reason(),
                                                    all.stoppedMs() == 0
                                                            ? "The job goes on."
                                                            : "The job stays stopped, and `tidewater savepoint --final` can write it again.")));
                case PREPARING, SAVING, SEALING -> onProgress.accept(all);
            }
            Waits.sleep(POLL);
        }
    }

    private static <T> T acrossElections(Supplier<T> call) {
        return acrossElections(call, "The savepoint goes on when the cluster does; see `tidewater savepoint list`.");
    }

    static <T> T acrossElections(Supplier<T> call, String advice) {
        for (int unanswered = 1; ; unanswered++) {
            try {
                return call.get();
            } catch (Unavailable e) {
                if (unanswered == MOST_UNANSWERED) {
                    throw new UserError(e.getMessage() + " " + advice, e);
                }
                Retries.pause();
            }
        }
    }

    public SavepointsView cancel() {
        return client.call(post("/api/savepoint/cancel"), SavepointsView.class);
    }

    public SavepointsView schedule(String url, Duration every, int keep) {
        return client.call(
                post("/api/savepoint/schedule")
                        .with("to", url)
                        .with("everyMs", every.toMillis())
                        .with("keep", keep),
                SavepointsView.class);
    }

    public SavepointsView unschedule() {
        return client.call(post("/api/savepoint/unschedule"), SavepointsView.class);
    }
}
