package dev.tidewater.core.bin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Windows;
import dev.tidewater.core.bin.OneBin.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/// A window closes at 10. Its result is a number divided by three less its count, which fails for a count of three.
class DraftTest {
    private final List<String> calls = new ArrayList<>();
    private final OneBin one = new OneBin(0, 1 << 20, dividing(2));
    private long pass = 10;

    private Consumer<KeyedStream<String, String>> dividing(int number) {
        return in -> in.window("counts", Windows.tumbling(Duration.ofMillis(10)), Aggregate.count())
                .mapWithKey((key, count) -> {
                    calls.add(key);
                    return String.valueOf(number / (3 - count.value()));
                })
                .sink("out", Codecs.strings());
    }

    @Test
    void onlyTheRowsThatHaveChangedOrComeSinceAreRunAtTheClosing() {
        send(one, "e", "c", "a", "d");
        draft();
        assertThat(calls).containsExactly("a", "c", "d", "e");
        assertThat(one.outputs.get(1)).isEmpty();
        calls.clear();
        send(one, "d", "b");

        one.workOff(10);

        assertThat(calls).containsExactly("b", "d");
        assertThat(one.outputs.get(1)).containsExactly("10 a=1", "10 b=1", "10 c=1", "10 d=2", "10 e=1");
        assertThat(one.heapBytes()).isZero();
    }

    @Test
    void aDraftChangesNoDigest() {
        OneBin undrafted = new OneBin(0, 1 << 20, dividing(2));
        List.of(one, undrafted).forEach(each -> send(each, "a", "b", "b"));
        draft();

        List.of(one, undrafted).forEach(each -> each.workOff(10));

        assertThat(one.bin.digest(1)).isNotZero().isEqualTo(undrafted.bin.digest(1));
    }

    @Test
    void aFailureInADraftRejectsNothing() {
        send(one, "a", "b", "b", "b", "c", "c");
        draft();
        send(one, "b", "c");

        one.workOff(10);

        assertThat(one.outputs.get(1)).containsExactly("10 a=1", "10 b=-2");
        assertThat(one.outputs.get(0)).containsExactly("10 c=");
    }

    @Test
    void anUpgradeThatComesLaterOverrulesIt() {
        send(one, "a", "b");
        draft();
        one.upgrade(2, 10, dividing(8));

        one.workOff(10);

        assertThat(one.outputs.get(1)).containsExactly("10 a=4", "10 b=4");
    }

    @Test
    void aTableThatKeepsChangingGetsNone() {
        for (int i = 0; i < 5; i++) {
            send(one, "a", "b");
            assertThat(one.runner.draft(one.bin, ++pass, 1, 3, () -> true)).isZero();
        }
    }

    private static void send(OneBin to, String... keys) {
        List.of(keys).forEach(key -> to.applyInTurn(Event.of(1, key, "")));
    }

    private void draft() {
        for (int passes = 0; passes < 2; passes++, pass++) {
            for (int done = 1; done > 0; ) {
                done = one.runner.draft(one.bin, pass, 1, 3, () -> true);
            }
        }
    }
}
