package dev.tidewater.node;

import static dev.tidewater.node.http.Request.get;
import static dev.tidewater.node.http.Request.post;

import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.model.UsersText;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.http.ApiClient;
import java.time.Duration;
import java.util.function.Consumer;

/// The API's calls about resizes.
public record ResizeCalls(ApiClient client) {
    private static final Duration POLL = Duration.ofMillis(200);

    /// A size of 0 stays as it is.
    public ResizeRun begin(Sizes sizes) {
        return client.call(
                post("/api/resize")
                        .with("lanes", sizes.lanes())
                        .with("bins", sizes.bins())
                        .with("exchangeLanes", sizes.exchangeLanes())
                        .with("exchangeBins", sizes.exchangeBins()),
                ResizeRun.class);
    }

    /// The last one that was asked for, or else the job's sizes.
    public ResizeRun last() {
        return client.call(get("/api/resize"), ResizeRun.class);
    }

    public ResizeRun cancel() {
        return client.call(post("/api/resize/cancel"), ResizeRun.class);
    }

    /// Returns once it is done, and throws if it has failed.
    public ResizeRun await(ResizeRun begun, Consumer<ResizeRun> onProgress) {
        ResizeRun run = begun;
        while (run.incarnation() <= begun.incarnation() + begun.spares()) {
            if (run.incarnation() > begun.incarnation() && !run.sizes().equals(begun.sizes())) {
                break;
            }
            if (run.incarnation() >= begun.incarnation()) {
                switch (run.state()) {
                    case DONE -> {
                        return run;
                    }
                    case FAILED ->
                        throw new UserError(UsersText.line(
                                "The resize has failed: " + run.reason() + ". The job goes on as it was."));
                    case SAVING, DIVIDING, FOLLOWING, DECIDED -> onProgress.accept(run);
                }
            }
            Waits.sleep(POLL);
            run = SavepointCalls.acrossElections(
                    this::last, "The resize goes on when the cluster does; see `tidewater resize`.");
        }
        throw new UserError("A later resize has been asked for; see `tidewater resize`.");
    }
}
