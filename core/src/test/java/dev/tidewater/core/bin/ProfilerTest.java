package dev.tidewater.core.bin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.State;
import dev.tidewater.core.base.Clock;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProfilerTest implements Clock {
    private long nowNs;

    private final OneBin bin = new OneBin(
            0,
            1 << 20,
            in -> in.map(value -> taking(5, value))
                    .process("twice", new KeyedFunction<String, String, String>() {
                        @Override
                        public List<State> states() {
                            return List.of();
                        }

                        @Override
                        public void onEvent(String value, Context<String, String> context) {
                            context.emit(taking(100, value));
                            context.emit(taking(100, value));
                        }
                    })
                    .map(value -> taking(7, value))
                    .sink("out", Codecs.strings()));

    @Test
    void anOperatorIsNotChargedForItsReaders() {
        assertThat(samplesOf(1))
                .singleElement()
                .extracting(Profiler.Sample::operatorNs)
                .isEqualTo(Map.of("map or filter 1", 5L, "twice", 200L, "map or filter 2", 14L));
    }

    @Test
    void aBurstGivesFewSamplesThatStandForAllOfIt() {
        List<Profiler.Sample> samples = samplesOf(50_000);

        assertThat(samples).hasSizeLessThan(1_200);
        assertThat(samples.stream().mapToLong(Profiler.Sample::weight).sum()).isBetween(40_000L, 60_000L);
    }

    private List<Profiler.Sample> samplesOf(int events) {
        var _ = bin.runner.profiler().take(this, 100);
        for (int i = 0; i < events; i++) {
            bin.applyInTurn(OneBin.Event.of(1, "k", "v"));
        }
        return bin.runner.profiler().take(this, 100);
    }

    private String taking(long ns, String value) {
        nowNs += ns;
        return value;
    }

    @Override
    public long nowNs() {
        return nowNs;
    }

    @Override
    public long wallMs() {
        return 0;
    }
}
