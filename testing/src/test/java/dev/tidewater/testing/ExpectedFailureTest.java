package dev.tidewater.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
    @Test
    @KnownBug(id = "example", failsWith = "counted twice")
    void aFailureForTheBugsReasonPasses() {
        fail("the event was counted twice");
    }

    @Test
    void anotherFailureFails() {
        assertThatThrownBy(() -> ExpectedFailure.demand("example", "counted twice", () -> fail("no port")))
                .hasMessageContaining("did not fail with 'counted twice'")
                .hasRootCauseMessage("no port");
    }

    @Test
    void aTestThatPassesFails() {
        assertThatThrownBy(() -> ExpectedFailure.demand("example", "counted twice", () -> {}))
                .hasMessageContaining("example is gone");
    }
}
