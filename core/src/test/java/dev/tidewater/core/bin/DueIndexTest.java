package dev.tidewater.core.bin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Slice;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DueIndexTest {
    private final TreeMap<Long, Moment> moments = new TreeMap<>();
    private final DueIndex index = new DueIndex(moments);

    @Test
    void aKeyInNoSparseMomentIsSoughtOnlyInTheCrowdedOnes() {
        add(1, 7, Moment.CROWDED_ENTRIES);
        for (int timeMs = 2; timeMs < 100; timeMs++) {
            add(timeMs, 2 * timeMs, 1);
        }
        add(100, 9, Moment.CROWDED_ENTRIES);

        assertThat(candidates(99, 7)).containsExactly(1L);
        assertThat(candidates(100, 11)).containsExactly(1L, 100L);
    }

    @Test
    void aKeyInASparseMomentIsSoughtInAllThatAreDueInOrder() {
        add(1, 5, 1);
        add(2, 7, Moment.CROWDED_ENTRIES);
        add(3, 7, Moment.CROWDED_ENTRIES - 1);
        add(4, 7, 1);

        assertThat(candidates(2, 7)).containsExactly(2L);
        assertThat(candidates(3, 7)).containsExactly(1L, 2L, 3L);
        assertThat(candidates(2, 7)).as("an earlier time, asked for later").containsExactly(1L, 2L);
    }

    @Test
    void anAgendaNoticesAnEntryThatIsAddedAmongThoseItHasIndexed() {
        Agenda agenda = agendaWorthIndexing();
        Slice prefix = Timers.prefix(7);
        agenda.add(1, Timers.entry(5, 0));
        agenda.prepareThrough(3);
        assertThat(agenda.through(3, prefix)).isEmpty();

        agenda.add(2, Timers.entry(7, 0));
        agenda.prepareThrough(3);

        assertThat(agenda.through(3, prefix)).anyMatch(moment -> moment.firstWaiting(prefix) >= 0);
    }

    @Test
    void anAgendaNoticesAnEntryThatIsAddedBeforeTheNextThatItKnewOf() {
        Agenda agenda = agendaWorthIndexing();
        agenda.add(1, Timers.entry(5, 0));
        agenda.add(100, Timers.entry(5, 0));
        agenda.prepareThrough(3);
        assertThat(agenda.through(3, Timers.prefix(7))).isEmpty();
        assertThat(agenda.isPreparedThrough(99)).isTrue();
        assertThat(agenda.isPreparedThrough(100)).isFalse();

        agenda.add(10, Timers.entry(7, 0));
        assertThat(agenda.isPreparedThrough(10)).isFalse();
        agenda.prepareThrough(10);

        assertThat(agenda.through(10, Timers.prefix(7))).anyMatch(moment -> moment.firstWaiting(Timers.prefix(7)) >= 0);
    }

    /// It has many moments, all far ahead. One with few is searched without an index.
    private static Agenda agendaWorthIndexing() {
        Agenda agenda = new Agenda(new MapCells(), new AgendaBudget(1 << 20), false);
        for (int timeMs = 1_000; timeMs < 1_010; timeMs++) {
            agenda.add(timeMs, Timers.entry(3, 0));
        }
        return agenda;
    }

    private void add(long timeMs, int key, int entries) {
        Moment moment = new Moment(timeMs);
        for (int tag = 0; tag < entries; tag++) {
            moment.add(Timers.entry(key, tag));
        }
        moments.put(Turn.ofTimers(timeMs), moment);
    }

    private List<Long> candidates(long timeMs, int key) {
        return index.candidates(Turn.ofRecords(timeMs), Timers.prefix(key)).stream()
                .map(moment -> moment.timeMs)
                .toList();
    }
}
