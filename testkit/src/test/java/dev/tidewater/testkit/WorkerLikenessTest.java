package dev.tidewater.testkit;

import static dev.tidewater.testkit.Jobs.TEXT;
import static dev.tidewater.testkit.Jobs.function;
import static dev.tidewater.testkit.Jobs.seen;
import static dev.tidewater.testkit.Jobs.tester;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Context;
import dev.tidewater.api.MapState;
import dev.tidewater.internal.graph.JobEnvironment;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// [JobTester] does to a job what a worker does.
class WorkerLikenessTest {
    private static final MapState<String, String> NOTES = new MapState<>("notes", TEXT, TEXT);

    @Test
    void codeThatSwallowsAColdReadIsCaught() {
        JobTester tester = run(() -> (value, context) -> {
            try {
                context.emit("" + context.get(NOTES, value));
            } catch (Throwable _) {
                context.emit("null");
            }
        });
        assertThatThrownBy(() -> seen(tester, "out"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("caught what Context threw while it read the state 'notes'");
    }

    @Test
    void aBufferThatAStoppedCallLeavesDirtyIsCaught() {
        JobTester tester = run(() -> {
            StringBuilder buffer = new StringBuilder();
            return (value, context) -> {
                buffer.append(value).append(context.get(NOTES, value));
                context.emit(buffer.toString());
                buffer.setLength(0);
            };
        });
        assertThatThrownBy(() -> seen(tester, "out"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("not deterministic");
    }

    @Test
    void aColdReadIsNoRejectEvenIfItIsWrapped() {
        JobTester tester = run(() -> (value, context) -> {
            try {
                context.emit(value + context.get(NOTES, value));
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        });
        assertThat(seen(tester, "out")).containsExactly("anull@0");
        assertThat(tester.rejects()).isEmpty();
    }

    @Test
    void aCallWithManyReadsIsNotRepeatedForEach() {
        int[] calls = {0};
        JobTester tester = run(() -> (value, context) -> {
            calls[0]++;
            IntStream.range(0, 10_000).forEach(entry -> context.get(NOTES, "" + entry));
            context.emit(value);
        });
        assertThat(seen(tester, "out")).containsExactly("a@0");
        assertThat(calls[0]).isBetween(30, 50);
    }

    @Test
    void theJobHasTheWorkersZoneAndLocaleAndTheTestKeepsItsOwn() {
        JobEnvironment before = JobEnvironment.current();
        JobEnvironment abroad = new JobEnvironment("Asia/Tokyo", Locale.of("tr"), Locale.FRANCE, Locale.GERMANY);
        abroad.install();
        try {
            JobTester tester = run(() -> {
                String defined = "%.1f".formatted(1.5);
                return (_, context) -> context.emit("%s %s %d"
                        .formatted(
                                defined,
                                "i".toUpperCase(Locale.getDefault()),
                                Instant.EPOCH.atZone(ZoneId.systemDefault()).getHour()));
            });
            assertThat(seen(tester, "out")).containsExactly("1.5 I 0@0");
            assertThat(JobEnvironment.current()).isEqualTo(abroad);
        } finally {
            before.install();
        }
    }

    private static JobTester run(Supplier<BiConsumer<String, Context<String, String>>> onEvent) {
        JobTester tester = tester(in -> in.process("p", function(onEvent.get(), NOTES)));
        tester.send("in", "k", "a");
        return tester;
    }
}
