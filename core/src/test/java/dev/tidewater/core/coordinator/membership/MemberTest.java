package dev.tidewater.core.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.Writer;
import org.junit.jupiter.api.Test;

class MemberTest {
    @Test
    void onlyWritersThatAreHeardInTurnOnOneThreadOverlap() {
        Member first = heard(new Writer(1, "w", 0), 0, 10_000);

        assertThat(first.overlaps(heard(new Writer(2, "w", 0), 5_000, 15_000))).isTrue();
        assertThat(first.overlaps(heard(new Writer(2, "w", 0), 10_000, 15_000))).isFalse();
        assertThat(first.overlaps(heard(new Writer(2, "w", 1), 5_000, 15_000))).isFalse();
        assertThat(first.overlaps(first)).isFalse();
    }

    @Test
    void aLastHeartbeatThatArrivesAfterTheSuccessorsFirstIsNoSecondProcess() {
        Member first = heard(new Writer(1, "w", 0), 0, 10_200);

        assertThat(first.overlaps(heard(new Writer(2, "w", 0), 10_000, 10_300))).isFalse();
    }

    private static Member heard(Writer writer, long firstMs, long lastMs) {
        Member member = new Member(writer);
        member.onHeartbeat(member.heartbeat(), firstMs);
        member.onHeartbeat(member.heartbeat(), lastMs);
        return member;
    }
}
