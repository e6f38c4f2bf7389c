package dev.tidewater.node.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.view.ControlView;
import dev.tidewater.core.coordinator.view.CountsView;
import dev.tidewater.core.coordinator.view.RejectedView;
import dev.tidewater.core.coordinator.view.SavepointsView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StuckView;
import dev.tidewater.core.coordinator.view.TopView;
import dev.tidewater.core.message.StageWait;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.schema.SchemasView;
import dev.tidewater.node.http.Reply;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MetricsTest {
    private static final TopView TOP = new TopView(
            List.of(new TopView.StageLoad(
                    0, "in", 100, 0.5, 0, List.of(new TopView.Wait(StageWait.DISK, 0.75, "w", null)))),
            List.of(new TopView.OperatorLoad(0, "score", 0.5)),
            List.of(new TopView.HotKey(0, "secret", false, 3, "w", 20, 0.2, 0.1)),
            List.of(new TopView.HotBin(0, 3, "w", 30, 0)),
            List.of(new TopView.SinkLatency("out", 100, 5, 250)));

    @Test
    void loadHasSeriesButNamesNoKey() {
        assertThat(lines(List.of()))
                .noneMatch(line -> line.contains("secret"))
                .contains(
                        "tidewater_hottest_key_ratio{stage=\"0\",topic=\"in\"} 0.2",
                        "tidewater_stage_wait_ratio{cause=\"disk\",stage=\"0\",topic=\"in\"} 0.75",
                        "tidewater_operator_busy_threads{operator=\"score\",stage=\"0\",topic=\"in\"} 0.5",
                        "tidewater_bin_events_per_second{bin=\"3\",stage=\"0\",topic=\"in\"} 30.0",
                        "tidewater_sink_latency_p99_seconds{topic=\"out\"} 0.25");
    }

    @Test
    void onlyInputsThatWaitForAnOperatorCountAsParked() {
        List<StuckView> inputs = Arrays.stream(StuckView.State.values())
                .map(state -> stuck(state, "k"))
                .toList();

        assertThat(lines(inputs)).contains("tidewater_inputs_stuck 4.0", "tidewater_inputs_parked 2.0");
        assertThat(lines(List.of())).contains("tidewater_inputs_stuck 0.0", "tidewater_inputs_parked 0.0");
    }

    @Test
    void aRolloutShowsItsVersionAndTheLanesThatLackIt() {
        assertThat(lines(List.of())).contains("tidewater_job_version 2.0", "tidewater_job_version_lanes_pending 3.0");
    }

    @Test
    void aKeyStaysWithinItsLabel() {
        assertThat(lines(List.of(stuck(StuckView.State.PARKED, "a\"} 7\nb\\"))))
                .contains("tidewater_stuck_input_parked{id=\"PARKED\",input=\"an event\",key=\"a\\\"} 7\\nb\\\\\","
                        + "stack=\"A.b < C.d\"} 1.0");
    }

    @Test
    void rejectsAndCountersHaveASeriesForEachStage() {
        assertThat(lines(List.of()))
                .contains(
                        "# TYPE tidewater_rejects_total counter",
                        "tidewater_rejects_total{reason=\"late\",stage=\"0\",topic=\"in\"} 3.0",
                        "tidewater_rejects_total{reason=\"no_key\",stage=\"0\",topic=\"in\"} 0.0",
                        "tidewater_job_counter_total{name=\"big \\\"orders\\\"\",stage=\"0\",topic=\"in\"} 5.0");
    }

    @Test
    void aGaugeAndACounterMayDifferOnlyInTheirSuffix() {
        assertThat(lines(List.of()))
                .contains("tidewater_store_damaged_files 1.0", "tidewater_store_damaged_files_total 2.0");
    }

    @Test
    void theReadOnlyTokenSeesTheFiguresButNoKey() {
        StatusView shown = ReadOnlyStatus.of(status(List.of(stuck(StuckView.State.PARKED, "secret"))));

        assertThat(Reply.json(shown).body()).doesNotContain("secret");
        assertThat(Metrics.text(Optional.of(
                        new Metrics.Figures(shown, TOP, SchemasView.NONE, List.of(), List.of(), List.of()))))
                .doesNotContain("secret")
                .contains("tidewater_inputs_parked 1.0", "tidewater_problems 1.0", "broke_job_total 1.0");
    }

    private static StuckView stuck(StuckView.State state, String key) {
        return new StuckView(state.name(), state, 0, 0, key, "an event", 0, "w", "it loops", 0, List.of("A.b", "C.d"));
    }

    private static Stream<String> lines(List<StuckView> stuck) {
        return Metrics.text(Optional.of(
                        new Metrics.Figures(status(stuck), TOP, SchemasView.NONE, List.of(), List.of(), List.of())))
                .lines();
    }

    private static StatusView status(List<StuckView> stuck) {
        var upgrades = new StatusView.UpgradesView(List.of(new JobVersion(2, "id", 0)), 3, 0);
        return new StatusView(
                "job",
                "c",
                1,
                true,
                0,
                0,
                0,
                List.of(),
                0,
                0,
                0,
                false,
                ControlView.UNKNOWN,
                List.of(),
                List.of(),
                upgrades,
                new RejectedView(1, List.of(new RejectedView.Input("secret", "secret", 0, "secret", List.of()))),
                List.of(new CountsView(0, "in", Map.of("late", 3L), Map.of("big \"orders\"", 5L))),
                stuck,
                new StatusView.StoreView(1, 2, 0, 0, null),
                stuck.stream().map(StuckView::problem).toList(),
                List.of(),
                SavepointsView.NONE,
                null,
                0);
    }
}
