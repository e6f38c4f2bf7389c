package dev.tidewater.node.job;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.StateWriter;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.OwnTimers;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.savepoint.ShareWriter;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Writes one share of each stage, from what a [dev.tidewater.api.StateTable] gives and from the rest of a savepoint.
final class TableShares implements StateWriter {
    private static final String NAME = "table";

    private record Taken(String operator, ByteBuffer key) {}

    private final Layout layout;

    private final @Nullable Savepoint base;
    private final CheckpointStore target;
    private final List<Stage> stages;
    private final List<ShareWriter> shares;

    /// When each stage will begin. The inputs of an offline savepoint have their own times, and no timer may precede
    /// those.
    private final List<Long> startsMs;

    private final Map<String, Node.Keyed> operators = new TreeMap<>();
    private final Set<Taken> taken = new HashSet<>();

    /// The `timeMs` is the new savepoint's.
    TableShares(Layout layout, long timeMs, @Nullable Savepoint base, CheckpointStore target) {
        this.layout = layout;

        this.base = base;
        this.target = target;
        this.stages = layout.stages().stream()
                .filter(stage -> stage.kind() != Stage.Kind.BRIDGE)
                .toList();
        this.startsMs = stages.stream()
                .map(stage -> Math.max(
                                timeMs,
                                inBase(stage).stream()
                                        .filter(saved -> saved.kind() == Stage.Kind.SOURCE)
                                        .flatMap(saved -> saved.lanes().stream())
                                        .mapToLong(LanePlace::timeMs)
                                        .min()
                                        .orElse(0))
                        - 1)
                .toList();
        this.shares = stages.stream()
                .map(stage -> new ShareWriter(target, NAME + stage.index(), stage.index(), 0))
                .toList();
        for (Node node : layout.graph().nodes()) {
            if (node instanceof Node.Keyed keyed
                    && !(keyed.function() instanceof OwnTimers own && !own.wrapsJobsFunction())) {
                operators.put(keyed.name(), keyed);
            }
        }
    }

    @Override
    public <K> void write(String operator, K key, Consumer<Context<K, Void>> writer) {
        Node.Keyed node = operator(operator);
        Slice bytes = Slice.of(Codecs.encode(keyCodecOf(node), key));
        if (bytes.length() == 0) {
            throw new IllegalArgumentException("a key is empty");
        }
        KeyState<K> state = new KeyState<>(node, key, startsMs.get(stages.indexOf(stageOf(node))));
        writer.accept(state.view());
        try {
            state.showTo(bytes, shares.get(stages.indexOf(stageOf(node))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public <K> List<Saved<K>> take(String operator, Predicate<K> which) {
        if (base == null) {
            throw new IllegalArgumentException("keys can be taken only from a savepoint, which --from names");
        }
        Node.Keyed node = operator(operator);
        Codec<K> codec = keyCodecOf(node);
        Map<Taken, KeyState<K>> found = new LinkedHashMap<>();
        Item.Sink picker = item -> {
            if (item.operator().equals(operator)) {
                K key = Codecs.decode(codec, item.key().toArray());
                if (which.test(key)) {
                    found.computeIfAbsent(
                                    keyOf(item),
                                    _ -> new KeyState<>(node, key, startsMs.get(stages.indexOf(stageOf(node)))))
                            .add(item);
                }
            }
        };
        inBase(stageOf(node)).ifPresent(stage -> stage.shares().forEach(share -> readRest(share, picker)));
        taken.addAll(found.keySet());
        return found.values().stream().map(KeyState::saved).toList();
    }

    private static Taken keyOf(Item item) {
        return new Taken(item.operator(), ByteBuffer.wrap(item.key().toArray()));
    }

    private Optional<SavedStage> inBase(Stage stage) {
        return Optional.ofNullable(base).flatMap(savepoint -> savepoint.job().stageFor(layout, stage));
    }

    private void readRest(Share share, Item.Sink sink) {
        try {
            requireNonNull(base).read(share, item -> {
                if (!taken.contains(keyOf(item))) {
                    sink.accept(item);
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// Copies what has not been taken. Each of the base's shares stays one, with its counts.
    List<SavedStage> finish() throws IOException {
        List<SavedStage> all = new ArrayList<>();
        for (Stage stage : stages) {
            SavedStage old = inBase(stage).orElseGet(() -> SavedStage.of(layout, stage, List.of(), null, List.of()));
            List<Share> written = new ArrayList<>(List.of(shares.get(all.size()).finish()));
            for (Share share : old.shares()) {
                ShareWriter copy = new ShareWriter(
                        target, "rest" + stage.index() + "-" + written.size(), stage.index(), share.lane());
                readRest(share, copy);
                requireNonNull(base).counts(share).forEach(copy::add);
                written.add(copy.finish());
            }
            all.add(old.with(written));
        }
        return all;
    }

    private Node.Keyed operator(String name) {
        Node.Keyed node = operators.get(name);
        if (node == null) {
            throw new IllegalArgumentException(
                    "'%s' is none of the job's own keyed functions, which are %s".formatted(name, operators.keySet()));
        }
        return node;
    }

    private Stage stageOf(Node node) {
        return layout.stage(layout.stageOf(node.id()));
    }

    @SuppressWarnings("unchecked") // A key of another class fails in the codec.
    private <K> Codec<K> keyCodecOf(Node node) {
        Node root = layout.graph().rootOf(node.id());
        return (Codec<K>) (root instanceof Node.Source source ? source.keyCodec() : ((Node.Exchange) root).keyCodec());
    }
}
