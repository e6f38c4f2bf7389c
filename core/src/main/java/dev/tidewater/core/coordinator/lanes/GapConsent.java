package dev.tidewater.core.coordinator.lanes;

import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.progress.Gap;
import dev.tidewater.core.table.TableBoard;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/// Passes on the operator's consent to the bridges and tables whose topics lack records that the job has not read.
public final class GapConsent {
    private final Layout layout;
    private final Collection<Lane> lanes;
    private final TableBoard tables;

    public GapConsent(Layout layout, Collection<Lane> lanes, TableBoard tables) {
        this.layout = layout;
        this.lanes = lanes;
        this.tables = tables;
    }

    /// What the readers of a topic wait at.
    public List<String> in(String topic) {
        return Stream.concat(openGaps(topic).stream().map(gap -> gap.text(topic)), tables.lackOf(topic).stream())
                .toList();
    }

    /// Lets them go on, and returns what they waited at. If this leader is replaced too soon, they still wait.
    public List<String> accept(String topic) {
        List<String> all = in(topic);
        if (all.isEmpty()) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID,
                    "no bridge or table waits at a gap in '" + topic + "'; `tidewater status` names those that do");
        }
        List<Gap> open = openGaps(topic);
        if (!open.isEmpty()) {
            bridgeLanes(topic).forEach(lane -> lane.accept(open));
        }
        tables.lackOf(topic).ifPresent(lack -> tables.accept(topic, lack));
        return all;
    }

    private List<Gap> openGaps(String topic) {
        return bridgeLanes(topic)
                .flatMap(lane -> lane.ledger().bridged().openGaps())
                .distinct()
                .toList();
    }

    private Stream<Lane> bridgeLanes(String topic) {
        return lanes.stream().filter(lane -> {
            Stage stage = layout.stage(lane.id().stage());
            return stage.kind() == Stage.Kind.BRIDGE && stage.topic().equals(topic);
        });
    }
}
