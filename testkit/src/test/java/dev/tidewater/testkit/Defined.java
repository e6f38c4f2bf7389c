package dev.tidewater.testkit;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/// Runs a job that writes text to the sink `out`.
final class Defined {
    private Defined() {}

    static JobTester tester(Consumer<Flow> definition) {
        return new JobTester(() -> Jobs.job(definition));
    }

    /// Lets what has been sent pass through all stages first.
    static List<String> output(JobTester tester) {
        tester.advance(Duration.ofSeconds(10));
        return tester.output("out", Codecs.bytes(), Codecs.strings()).stream()
                .map(Emitted::value)
                .toList();
    }
}
