package dev.tidewater.core.savepoint;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.model.Annex;
import dev.tidewater.core.model.Beginning;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.core.model.Stage;
import dev.tidewater.internal.graph.Node;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// One stage in a savepoint.
///
/// @param name the topic that a source reads or bridges, or the name of an exchange
/// @param topic the one whose partitions were its lanes
/// @param annex null unless that topic had too few
/// @param channels the topics that [BinCounts] count for
/// @param bridgedFrom null unless it is bridged. For each partition of the bridged topic, the savepoint covers every
///     record before this offset. It covers a later one if [BinCounts#copied] of any bin in its key's lane reaches it.
/// @param reuse null unless the job had kept its state after a loss in that input
public record SavedStage(
        String name,
        Stage.Kind kind,
        String topic,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Annex annex,
        int binsPerLane,
        List<String> channels,
        List<LanePlace> lanes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Integer, Long> bridgedFrom,
        List<Share> shares,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Reuse reuse) {

    public static SavedStage of(
            Layout layout,
            Stage stage,
            List<LanePlace> lanes,
            @Nullable Map<Integer, Long> bridgedFrom,
            List<Share> shares) {
        List<String> channels = stage.channels().stream()
                .map(channel -> switch (channel) {
                    case Channel.Sink(String sink) -> sink;
                    case Channel.Exchange(int to) -> layout.stage(to).topic();
                    case Channel.Forward(int to) -> layout.stage(to).topic();
                })
                .toList();
        return new SavedStage(
                nameOf(layout, stage),
                stage.kind(),
                stage.topic(),
                stage.annex(),
                stage.binsPerLane(),
                channels,
                lanes,
                bridgedFrom,
                shares,
                null);
    }

    /// The number that it had in the job, where bridges come before the stages that upgrades have added.
    public int number() {
        return shares.getFirst().stage();
    }

    /// See [Stage#partitions].
    public int partitions() {
        return annex == null ? lanes.size() : annex.firstLane();
    }

    public SavedStage with(List<Share> others) {
        return new SavedStage(name, kind, topic, annex, binsPerLane, channels, lanes, bridgedFrom, others, reuse);
    }

    /// The same with its part of [SaveOrder#reused].
    public SavedStage after(Map<String, Reuse> reused) {
        Reuse own = kind == Stage.Kind.SOURCE ? reused.get(name) : null;
        return new SavedStage(name, kind, topic, annex, binsPerLane, channels, lanes, bridgedFrom, shares, own);
    }

    /// Whether one of its shares may have keys that a layout with so many lanes puts in this lane.
    public boolean mayFeed(Share share, int lane, int count) {
        return share.bins().isEmpty() || Beginning.shareKeys(share.lane(), lanes.size(), lane, count);
    }

    /// The topic that a stage reads or bridges. It is empty for a later stage.
    public static String inputOf(Layout layout, Stage stage) {
        return stage.kind() == Stage.Kind.EXCHANGE ? "" : nameOf(layout, stage);
    }

    public static String nameOf(Layout layout, Stage stage) {
        Node root = layout.graph().nodes().get(stage.root());
        return root instanceof Node.Source source
                ? requireNonNullElse(source.bridgedTopic(), source.topic())
                : ((Node.Exchange) root).name();
    }
}
