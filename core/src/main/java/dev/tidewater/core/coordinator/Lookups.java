package dev.tidewater.core.coordinator;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.planning.Plans;
import dev.tidewater.core.coordinator.runtime.Outbox;
import dev.tidewater.core.coordinator.view.KeyView;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.WorkerMessage.KeyState;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import java.util.Base64;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// Finds where a key lives, and asks its owner for its state.
final class Lookups {
    private static final long TIMEOUT_MS = 3_000;
    private static final JsonMapper EXACT = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    private record Asked(KeyView place, long timeMs, CompletableFuture<KeyView> answer) {}

    private final Layout layout;
    private final Function<LaneId, Lane> lanes;
    private final Outbox outbox;
    private final Clock clock;
    private final SortedMap<Long, Asked> asked = new TreeMap<>();
    private long lastRequest;

    Lookups(long term, Layout layout, Function<LaneId, Lane> lanes, Outbox outbox, Clock clock) {
        this.layout = layout;
        this.lanes = lanes;
        this.outbox = outbox;
        this.clock = clock;
        this.lastRequest = term << Integer.SIZE; // An answer meant for another leader then matches nothing.
    }

    CompletableFuture<KeyView> lookup(int stageIndex, byte[] key, boolean isJobOver) {
        Stage stage = Plans.stage(layout, stageIndex);
        if (key.length == 0 || stage.kind() == Stage.Kind.BRIDGE) {
            throw new RefusedException(RefusedException.Kind.INVALID, "give a key, and a stage that is not a bridge");
        }
        int hash = KeyHash.of(key, 0, key.length);
        int lane = stage.laneOf(hash);
        int bin = stage.binOf(hash);
        Tenure head =
                lanes.apply(new LaneId(stageIndex, lane)).ledger().status(bin).head();
        int number = stage.binNumber(lane, bin);
        if (head == null) {
            return CompletableFuture.completedFuture(new KeyView(stageIndex, lane, number, null, 0, null, 0));
        }
        KeyView place = new KeyView(stageIndex, lane, number, head.writer().worker(), head.generation(), null, 0);
        CompletableFuture<KeyView> answer = new CompletableFuture<>();
        asked.put(++lastRequest, new Asked(place, clock.nowMs(), answer));
        outbox.send(
                head.writer().id(),
                new CoordinatorMessage.Inspect(
                        lastRequest, stageIndex, Base64.getEncoder().encodeToString(key), isJobOver));
        return answer;
    }

    void onAnswer(KeyState state) {
        Asked request = asked.remove(state.request());
        if (request != null) {
            KeyView place = request.place();
            request.answer()
                    .complete(new KeyView(
                            place.stage(),
                            place.lane(),
                            place.bin(),
                            place.worker(),
                            place.generation(),
                            state.values() == null ? null : parsed(state.values()),
                            state.timeMs()));
        }
    }

    /// A value that was cut short is no JSON, and neither is an error. Those stay text.
    private static Map<String, JsonNode> parsed(Map<String, String> texts) {
        Map<String, JsonNode> values = new TreeMap<>();
        texts.forEach((name, text) -> {
            try {
                values.put(name, EXACT.readTree(text));
            } catch (JsonProcessingException _) {
                values.put(name, TextNode.valueOf(text));
            }
        });
        return values;
    }

    /// Answers without the state where the owner has been too slow.
    void expire() {
        giveUp(clock.nowMs() - TIMEOUT_MS);
    }

    void close() {
        giveUp(Long.MAX_VALUE);
    }

    private void giveUp(long beforeMs) {
        while (!asked.isEmpty() && asked.firstEntry().getValue().timeMs() < beforeMs) {
            Asked request = asked.pollFirstEntry().getValue();
            request.answer().complete(request.place());
        }
    }
}
