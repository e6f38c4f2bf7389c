package dev.tidewater.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.bridge.TableStamps;
import dev.tidewater.core.log.Partition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReuseTest {
    private final Reuse reuse = new Reuse(List.of(new Reuse.From(0, 5), new Reuse.From(1, 20), new Reuse.From(0, 7)));

    @Test
    void onlyThePartitionsLaterLossesCutAnOffset() {
        assertThat(List.of(
                        reuse.cut(0, 9, 0), reuse.cut(0, 9, 1), reuse.cut(0, 9, 3), reuse.cut(0, 4), reuse.cut(2, 9)))
                .containsExactly(5L, 7L, 9L, 4L, 9L);
    }

    @Test
    void everyOffsetThatASpecHasOfTheTopicIsCut() {
        assertThat(reuse.cut("in", specWith(10))).usingRecursiveComparison().isEqualTo(specWith(5));
        assertThat(reuse.cut("other", specWith(10))).usingRecursiveComparison().isEqualTo(specWith(10));
    }

    @Test
    void aNewRowIsNotLoadedFirst() {
        TableStamps stamps = new TableStamps(reuse.cut("in", specWith(10)), new Partition("in", 0));
        long stampMs = SourceOrder.FIRST_MS + 5_000;
        assertThat(stamps.of(4, stampMs, 0)).isEqualTo(SourceOrder.FIRST_MS + 1);
        assertThat(stamps.of(5, stampMs, 0)).isEqualTo(stampMs);
    }

    private static JobSpec specWith(long end) {
        Map<String, List<Long>> ends = Map.of("in", List.of(end, 10L));
        List<String> none = List.of();
        var inheritance = new Restoration.Inheritance(
                Map.of(),
                List.of(new Restoration.Former("in", 0, "former", 0, List.of(end, 10L), true)),
                List.of(new Restoration.Copied("in", List.of(Map.of(0, end - 1, 1, 9L)))),
                Map.of(),
                null,
                null);
        return new JobSpec(1, 1, 1, 1, "secret", ends)
                .loading(ends)
                .withHistoryEnds(ends)
                .after(new Migration(1, ends, Map.of("in", List.of(new Migration.Cutover(end, end, 0)))))
                .restoredBy(new Restoration(
                                "", "", 1, Restoration.FirstState.NONE, 2, none, none, List.of(), none, inheritance)
                        .with(Beginning.USUAL.withEarlyBefore(ends)));
    }
}
