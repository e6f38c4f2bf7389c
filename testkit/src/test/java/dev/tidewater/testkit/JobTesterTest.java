package dev.tidewater.testkit;

import static dev.tidewater.testkit.Jobs.TEXT;
import static dev.tidewater.testkit.Jobs.function;
import static dev.tidewater.testkit.Jobs.seen;
import static dev.tidewater.testkit.Jobs.tester;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.ValueState;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class JobTesterTest {
    private static final ValueState<String> LAST = new ValueState<>("last", TEXT);

    @Test
    void stateSurvivesAMove() {
        JobTester tester = tester(in -> in.process(
                "p",
                function(
                        (value, context) -> {
                            context.emit(context.get(LAST) + value);
                            context.put(LAST, value);
                            context.setTimer(5, 0);
                        },
                        LAST)));
        tester.send("in", "k", "a");
        tester.moveState();
        tester.send("in", "k", "b");
        tester.moveState();
        tester.advanceTo(9);
        assertThat(seen(tester, "out")).containsExactly("nulla@0", "ab@0", "timer0@5");
    }

    @Test
    void aFieldIsCaught() {
        caught(tester(in -> {
            AtomicInteger field = new AtomicInteger();
            return in.map(_ -> field.incrementAndGet());
        }));
    }

    @Test
    void theWallClockIsCaught() {
        caught(tester(in -> in.map(_ -> System.currentTimeMillis())));
    }

    @Test
    void randomStateIsCaughtBeforeItShows() {
        caught(tester(in ->
                in.process("p", function((_, context) -> context.put(LAST, "" + UUID.randomUUID()), LAST))));
    }

    @Test
    void mistakesInATestAreRefused() {
        JobTester tester = tester(in -> in);
        assertThatIllegalArgumentException().isThrownBy(() -> tester.send("inn", "k", "a"));
        assertThatIllegalArgumentException().isThrownBy(() -> tester.output("outt", TEXT, TEXT));
        assertThatIllegalArgumentException().isThrownBy(() -> tester.advanceTo(-1));
    }

    private static void caught(JobTester tester) {
        tester.send("in", "k", "a");
        tester.send("in", "k", "b");
        assertThatThrownBy(() -> seen(tester, "out"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("not deterministic");
    }
}
