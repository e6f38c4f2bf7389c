package dev.tidewater.node.job;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.util.RawValue;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapState;
import dev.tidewater.api.SortedMapState;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.json.ShownJson;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.internal.graph.ExpiringStates;
import dev.tidewater.internal.graph.FixedWindows;
import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.registry.SchemaAwaited;
import dev.tidewater.node.config.UserError;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Shows a savepoint's items as the fields of JSON objects. Bytes are given in Base64, and also as the text of what the
/// job's codec makes of them, where it has one.
public final class SavepointDump {
    /// Which items to show.
    ///
    /// @param isRaw whether to do without the job's code
    /// @param shares by their places in the manifest
    public record Choice(@Nullable String stage, @Nullable String operator, IntPredicate shares, boolean isRaw) {}

    private final SavedJob job;
    private final @Nullable Layout layout;
    private final Map<String, Node.Keyed> operators = new HashMap<>();
    /// By their operators' names and their own.
    private final Map<List<String>, State> states = new HashMap<>();

    private SavepointDump(SavedJob job, @Nullable Layout layout) {
        this.job = job;
        this.layout = layout;
        for (Node node : layout == null ? List.<Node>of() : layout.graph().nodes()) {
            if (node instanceof Node.Keyed keyed) {
                operators.put(keyed.name(), keyed);
                Consumer<State> note = state -> states.put(List.of(keyed.name(), state.name()), state);
                keyed.function().states().forEach(note);
                if (keyed.function() instanceof ExpiringStates expiring) {
                    expiring.declared().forEach(note);
                }
            }
        }
    }

    public static void dump(String url, Choice choice, Consumer<Map<String, @Nullable Object>> lines)
            throws IOException {
        try (CheckpointStore store = CheckpointStore.attach(url)) {
            Savepoint savepoint = Savepoint.open(store);
            savepoint.requireFiles();
            JobRecord record =
                    choice.isRaw() ? null : SavedCode.recordOf(savepoint).orElse(null);
            SavepointDump dump = new SavepointDump(
                    savepoint.job(), record == null ? null : new SavedCode(savepoint, record, url).layout());
            requireAmong(
                    "stage",
                    choice.stage(),
                    savepoint.job().stages().stream().map(SavedStage::name).toList());
            if (record != null) {
                requireAmong("operator", choice.operator(), new TreeSet<>(dump.operators.keySet()));
            }
            for (Share share : sharesOf(savepoint, choice.shares())) {
                if (choice.stage() == null
                        || choice.stage()
                                .equals(savepoint
                                        .job()
                                        .stages()
                                        .get(share.stage())
                                        .name())) {
                    savepoint.read(share, item -> {
                        if (choice.operator() == null || choice.operator().equals(operatorOf(item))) {
                            lines.accept(dump.fieldsOf(share.stage(), item));
                        }
                    });
                }
            }
        }
    }

    /// Reads all of a savepoint, and returns what it holds if it is whole.
    public static SavedJob check(String url, IntPredicate wanted) throws IOException {
        try (CheckpointStore store = CheckpointStore.attach(url)) {
            Savepoint savepoint = Savepoint.open(store);
            savepoint.requireFiles();
            for (Share share : sharesOf(savepoint, wanted)) {
                savepoint.read(share, _ -> {});
            }
            return savepoint.job();
        }
    }

    private static List<Share> sharesOf(Savepoint savepoint, IntPredicate wanted) {
        List<Share> all = savepoint.job().shares();
        return IntStream.range(0, all.size()).filter(wanted).mapToObj(all::get).toList();
    }

    private static void requireAmong(String what, @Nullable String name, Collection<String> names) {
        if (name != null && !names.contains(name)) {
            throw new UserError("The savepoint has no %s '%s'. It has %s.".formatted(what, name, names));
        }
    }

    private static @Nullable String operatorOf(Item item) {
        return switch (item) {
            case Item.Value value -> value.operator();
            case Item.Timer timer -> timer.operator();
            case Item.Window window -> window.operator();
            case Item.Waiting _ -> null;
        };
    }

    private Map<String, @Nullable Object> fieldsOf(int stage, Item item) {
        Node root = layout == null
                ? null
                : layout.graph().nodes().get(layout.stage(stage).root());
        Map<String, @Nullable Object> line = new LinkedHashMap<>();
        line.put("kind", item.getClass().getSimpleName().toLowerCase(Locale.ROOT));
        line.put("stage", job.stage(stage).name());
        line.put("operator", operatorOf(item));
        put(
                line,
                "key",
                item.key(),
                switch (root) {
                    case Node.Source source -> source.keyCodec();
                    case Node.Exchange exchange -> exchange.keyCodec();
                    case null, default -> null;
                });
        switch (item) {
            case Item.Value value -> putValue(line, value);
            case Item.Timer timer -> {
                line.put("timeMs", timer.timeMs());
                line.put("tag", timer.tag());
            }
            case Item.Window window -> {
                line.put("startMs", window.startMs());
                line.put("closingMs", window.closingMs());
                Node.Keyed operator = operators.get(window.operator());
                put(
                        line,
                        "value",
                        window.total(),
                        operator == null ? null : ((FixedWindows<?, ?>) operator.function()).totalCodec());
            }
            case Item.Waiting waiting -> {
                line.put("timeMs", waiting.timeMs());
                line.put("partition", waiting.partition());
                line.put("offset", waiting.offset());
                if (waiting.envelope().headers() != null) {
                    line.put("timestampMs", waiting.envelope().timestampMs());
                    line.put("headers", waiting.envelope().headers().toString());
                }
                put(line, "value", waiting.value(), root instanceof Node.Source source ? source.valueCodec() : null);
            }
        }
        return line;
    }

    private void putValue(Map<String, @Nullable Object> line, Item.Value value) {
        State state = states.get(List.of(value.operator(), value.state()));
        line.put("state", value.state());
        Slice bytes = value.value();
        Node.Keyed operator = operators.get(value.operator());
        ExpiringStates.Unwrapped unwrapped = operator != null && operator.function() instanceof ExpiringStates expiring
                ? expiring.unwrap(value.state(), bytes.toArray())
                : null;
        if (unwrapped != null) {
            line.put("expiresMs", unwrapped.expiresMs() == Long.MAX_VALUE ? null : unwrapped.expiresMs());
            bytes = Slice.of(unwrapped.value());
        }
        switch (state) {
            case ValueState<?> single -> put(line, "value", bytes, single.codec());
            case MapState<?, ?> map -> putEntry(line, value.entry(), bytes, map.keyCodec(), map.codec());
            case SortedMapState<?, ?> sorted
            when sorted.isEntry(value.entry().toArray()) ->
                putEntry(
                        line,
                        value.entry(),
                        bytes,
                        sorted.stored().keyCodec(),
                        sorted.stored().codec());
            case ListState<?> list
            when value.entry().length() > 0 ->
                putEntry(
                        line,
                        value.entry(),
                        bytes,
                        list.stored().keyCodec(),
                        list.stored().codec());
            case null, default -> putEntry(line, value.entry(), bytes, null, null);
        }
    }

    private void putEntry(
            Map<String, @Nullable Object> line,
            Slice entry,
            Slice value,
            @Nullable Codec<?> keys,
            @Nullable Codec<?> values) {
        if (keys != null || entry.length() > 0) {
            put(line, "entry", entry, keys);
        }
        put(line, "value", value, values);
    }

    private void put(Map<String, @Nullable Object> line, String field, Slice bytes, @Nullable Codec<?> codec) {
        if (codec != null && !bytes.isNull()) {
            try {
                ClassLoader loader = requireNonNull(layout).graph().loader();
                JobEnvironment.callWith(loader, () -> {
                    Object value = Codecs.decode(codec, bytes.toArray());
                    line.put(field, textOf(value));
                    if (field.equals("value")) {
                        line.put("valueJson", new RawValue(ShownJson.inJob(loader, value)));
                    }
                    return value;
                });
            } catch (RuntimeException | SchemaAwaited e) {
                line.put(field + "Error", e.toString());
            }
        }
        line.put(field + "Base64", bytes.isNull() ? null : Base64.getEncoder().encodeToString(bytes.toArray()));
    }

    private static String textOf(Object value) {
        return value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value.toString();
    }
}
