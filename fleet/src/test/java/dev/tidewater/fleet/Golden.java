package dev.tidewater.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.fleet.proto.Alert;
import dev.tidewater.fleet.proto.FleetWindow;
import dev.tidewater.fleet.proto.Score;
import dev.tidewater.fleet.proto.VehicleWindow;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.testkit.Input;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/// The fleet job's golden vectors: one input, and a check of its exact outputs.
public final class Golden {
    public static final int LANES = 3;
    public static final Map<String, String> PARAMS = Map.of("window", "10s", "grace", "2s");

    private static final Map<String, Message> SINKS = Map.of(
            FleetJob.SCORES, Score.getDefaultInstance(),
            FleetJob.VEHICLE_WINDOWS, VehicleWindow.getDefaultInstance(),
            FleetJob.ALERTS, Alert.getDefaultInstance(),
            FleetJob.FLEET_WINDOWS, FleetWindow.getDefaultInstance());

    /// A record that a run wrote. Either part may be null in a reject.
    @SuppressWarnings("ArrayRecordComponent") // Carries bytes, and is never compared.
    public record Written(byte[] key, byte[] value) {}

    private Golden() {}

    public static Graph graph() {
        return Flow.graphOf(new FleetJob(), PARAMS);
    }

    /// One lane of `fleet.telemetry`, in offset order. Offsets have gaps, and timestamps sometimes step back.
    public static List<Input> input(int lane) {
        return lines("telemetry").stream()
                .filter(line -> line.get("partition").asInt() == lane)
                .map(line -> new Input(
                        line.get("offset").asLong(),
                        line.get("timestamp_ms").asLong(),
                        bytes(line.get("key_hex")),
                        bytes(line.get("value_hex")),
                        line.path("control").asBoolean(),
                        null))
                .toList();
    }

    /// Fails unless all five output topics hold exactly the expected records, each key's in order.
    public static void check(Function<String, List<Written>> recordsOfTopic) {
        SINKS.forEach((topic, prototype) -> {
            Map<String, List<Message>> expected = new TreeMap<>();
            for (JsonNode line : lines(topic.substring("fleet.".length()))) {
                expected.computeIfAbsent(line.get("key").asText(), _ -> new ArrayList<>())
                        .add(message(prototype, line.get("value")));
            }
            Map<String, List<Message>> actual = new TreeMap<>();
            for (Written record : recordsOfTopic.apply(topic)) {
                actual.computeIfAbsent(new String(record.key(), UTF_8), _ -> new ArrayList<>())
                        .add(Codecs.decode(Codecs.protobuf(prototype), record.value()));
            }
            assertThat(actual.keySet()).as("keys of %s", topic).isEqualTo(expected.keySet());
            expected.forEach((key, values) ->
                    assertThat(actual.get(key)).as("%s, key %s", topic, key).containsExactlyElementsOf(values));
        });
        assertThat(recordsOfTopic.apply(FleetJob.REJECTS))
                .map(record -> hex(record.key()) + "=" + hex(record.value()))
                .containsExactlyInAnyOrderElementsOf(lines("rejects").stream()
                        .map(line -> line.get("key_hex").asText() + "="
                                + line.get("value_hex").asText())
                        .toList());
    }

    private static Message message(Message prototype, JsonNode json) {
        Message.Builder builder = prototype.newBuilderForType();
        for (FieldDescriptor field : prototype.getDescriptorForType().getFields()) {
            JsonNode value = json.required(field.getName());
            builder.setField(
                    field,
                    switch (field.getJavaType()) {
                        case INT -> (int) value.asLong();
                        case LONG -> value.asLong();
                        case BOOLEAN -> value.asBoolean();
                        default -> value.asText();
                    });
        }
        return builder.build();
    }

    private static List<JsonNode> lines(String name) {
        try (InputStream in = Golden.class.getResourceAsStream("/golden/" + name + ".jsonl")) {
            return new ObjectMapper()
                    .readerFor(JsonNode.class)
                    .<JsonNode>readValues(in)
                    .readAll();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] bytes(JsonNode hex) {
        return hex.isNull() ? null : HexFormat.of().parseHex(hex.asText());
    }

    private static String hex(byte[] bytes) {
        return bytes == null ? "null" : HexFormat.of().formatHex(bytes);
    }
}
