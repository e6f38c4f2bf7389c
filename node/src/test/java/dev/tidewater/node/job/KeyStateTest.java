package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.SortedMapState;
import dev.tidewater.api.State;
import dev.tidewater.api.StateWriter.Timer;
import dev.tidewater.api.Timeouts;
import dev.tidewater.core.log.Slice;
import dev.tidewater.internal.graph.Node;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyStateTest {
    private static final SortedMapState<Long, Long> HELD = new SortedMapState<>("held", Codecs.longs(), Codecs.longs());

    private static final class Holding implements Job, KeyedFunction<String, String, String> {
        @Override
        public String name() {
            return "holding";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings()).process("hold", this);
        }

        @Override
        public List<State> states() {
            return List.of(HELD, Timeouts.STATE);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {}
    }

    @Test
    void timeoutsAndSortedMapsComeBackFromASavepointAsTheyWereWritten() throws IOException {
        Node.Keyed operator = Flow.graphOf(new Holding(), Map.of()).operators().getFirst();
        KeyState<String> written = new KeyState<>(operator, "k", 100);
        Context<String, Void> context = written.view();
        context.map(HELD).put(1L, 10L);
        context.map(HELD).put(-1L, 20L);
        context.setTimer(150, 7);
        context.setTimeout(200, 0);
        context.setTimeout(300, 0);
        context.setTimeout(200, 1);
        context.cancelTimeout(1);

        KeyState<String> read = new KeyState<>(operator, "k", 100);
        written.showTo(Slice.of(new byte[] {'k'}), read::add);

        assertThat(read.saved().entries(HELD)).containsExactly(Map.entry(-1L, 20L), Map.entry(1L, 10L));
        assertThat(read.saved().timers()).containsExactly(new Timer(150, 7));
        assertThat(read.saved().timeouts()).containsExactly(new Timer(300, 0));
    }
}
