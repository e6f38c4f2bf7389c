package dev.tidewater.core.bin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.core.bin.OneBin.Event;
import dev.tidewater.internal.graph.JobEnvironment;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ContextLoaderTest {
    private static final ClassLoader ENGINE = ContextLoaderTest.class.getClassLoader();

    @Test
    void eventsAndTimersRunWithTheLoaderThatTheJobWasDefinedWith() {
        OneBin bin = JobEnvironment.callWith(
                new ClassLoader("jar", ENGINE) {},
                () -> new OneBin(
                        0,
                        1 << 20,
                        in -> in.map(_ -> loaderName())
                                .sessions("s", Duration.ofMillis(5), Aggregate.reduce(Codecs.strings(), String::concat))
                                .map(session -> session.value() + " " + loaderName())
                                .sink("out", Codecs.strings())));
        try {
            bin.applyInTurn(Event.of(1, "k", "v"));
            JobEnvironment.switchTo(ENGINE);
            bin.workOff(10);
        } finally {
            JobEnvironment.switchTo(ENGINE);
        }
        assertThat(bin.outputs).contains(List.of("6 k=jar jar"));
    }

    private static String loaderName() {
        return Thread.currentThread().getContextClassLoader().getName();
    }
}
