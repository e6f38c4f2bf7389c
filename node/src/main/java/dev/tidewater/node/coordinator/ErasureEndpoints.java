package dev.tidewater.node.coordinator;

import static dev.tidewater.node.coordinator.Endpoints.get;
import static dev.tidewater.node.coordinator.Endpoints.post;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.lanes.Upgrader;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.KeyDigests;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.config.Values;
import dev.tidewater.node.http.Request;
import dev.tidewater.node.http.Route;
import dev.tidewater.node.job.VersionStore;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// The [Endpoints] for erasing keys.
record ErasureEndpoints(Cluster cluster, Supplier<VersionStore> versions, CoordinatorLoop loop) {
    /// A worker searches its bins' files several times as fast when it has nothing else to do.
    private static final long SEARCHED_BYTES_PER_MS = 50_000;

    /// An erasure is put off for so long at most, to follow a version that has yet to begin.
    private static final long LONGEST_DELAY_MS = 5 * 60_000;

    Stream<Route> routes() {
        return Stream.of(
                get("/api/erasures", _ -> loop.view(Coordinator::erasures)),
                post("/api/erase", this::erase, "key", "keyBase64", "storedKeys", "stages"));
    }

    /// Two at once would both ask for the next number.
    private synchronized Object erase(Request request) {
        KeyDigests keys = keysOf(request);
        Layout layout = cluster.layout();
        List<String> stages =
                request
                        .find(
                                "stages",
                                Values.listOf(Values.between(0, layout.stages().size() - 1)))
                        .orElse(List.of())
                        .stream()
                        .map(index -> nameOf(layout, layout.stage(index)))
                        .toList();
        StatusView status = loop.view(Coordinator::status);
        JobVersion newest = JobVersion.newestOf(status.upgrades().versions());
        long nowMs = loop.view(Coordinator::round).at().wallMs();
        if (newest.fromMs() > nowMs + LONGEST_DELAY_MS) {
            throw new UserError(
                    "Version %d begins only at %s, and keys can be erased only after that. To erase many, give them in one file."
                            .formatted(newest.number(), Instant.ofEpochMilli(newest.fromMs())));
        }
        long timeMs = Math.max(nowMs, newest.fromMs()) + Upgrader.NOTICE_MS + searchMs(status, keys);
        Erasure.Ref stored = versions.get()
                .store(new Erasure(timeMs, stages, keys, layout.revision(), newest.erasure()), newest.number() + 1);
        return loop.command(leader -> leader.erase(stored, timeMs));
    }

    private KeyDigests keysOf(Request request) {
        if (Stream.of("key", "keyBase64", "storedKeys")
                        .filter(request.query()::containsKey)
                        .count()
                != 1) {
            throw new UserError("Give one of the arguments 'key', 'keyBase64' and 'storedKeys'.");
        }
        KeyDigests keys = request.find("storedKeys", versions.get()::keys).orElseGet(() -> {
            byte[] key = request.find("keyBase64", Base64.getDecoder()::decode)
                    .orElseGet(() -> request.need("key", text -> text.getBytes(UTF_8)));
            return KeyDigests.of(key.length == 0 ? List.of() : List.of(key));
        });
        if (keys.size() == 0 || keys.size() > Erasure.MOST_KEYS) {
            throw new UserError("Give from 1 to %d keys, none of them empty.".formatted(Erasure.MOST_KEYS));
        }
        return keys;
    }

    private static String nameOf(Layout layout, Stage stage) {
        if (stage.kind() == Stage.Kind.BRIDGE) {
            throw new UserError("Stage %d is a bridge, which has no state. Name the topic that it reads instead."
                    .formatted(stage.index()));
        }
        return SavedStage.nameOf(layout, stage);
    }

    /// How long the workers may need to search the bins of these keys.
    private static long searchMs(StatusView status, KeyDigests keys) {
        return status.workers().stream()
                        .filter(worker -> worker.bins() > 0)
                        .mapToLong(worker -> worker.stateBytes() / worker.bins() * Math.min(keys.size(), worker.bins()))
                        .reduce(0, Math::max)
                / SEARCHED_BYTES_PER_MS;
    }
}
