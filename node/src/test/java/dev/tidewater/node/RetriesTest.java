package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.kafka.Causes;
import dev.tidewater.kafka.KafkaConfig;
import java.util.Iterator;
import java.util.List;
import javax.security.auth.login.LoginException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.junit.jupiter.api.Test;

class RetriesTest {
    private final KafkaException noToken = new KafkaException(
            "Failed to create new KafkaAdminClient", new KafkaException(new LoginException("the issuer is down")));

    @Test
    void aRefusedLoginAndAMissingTokenAreWaitedOut() {
        assertThat(after(new SaslAuthenticationException("Too many connects"), noToken))
                .isEqualTo("answer");
    }

    @Test
    void anUnfitClusterIsNot() {
        assertThatThrownBy(() -> after(new InvalidConfigurationException("unfit")))
                .hasMessage("unfit");
    }

    @Test
    void aFailureNamesItsCauseOnce() {
        assertThat(Causes.of(noToken))
                .isEqualTo(
                        "Failed to create new KafkaAdminClient: javax.security.auth.login.LoginException: the issuer is down");
    }

    @Test
    void aNodeThatHasJoinedWaitsOutAnyRefusal() {
        KafkaException denied = new KafkaException("Kafka refused a producer id");

        assertThatThrownBy(() -> after(denied)).isSameAs(denied);
        assertThat(after(true, denied, new InvalidConfigurationException("Failed to load PEM SSL keystore")))
                .isEqualTo("answer");
    }

    private static String after(KafkaException... failures) {
        return after(false, failures);
    }

    private static String after(boolean hasJoined, KafkaException... failures) {
        Iterator<KafkaException> next = List.of(failures).iterator();
        return Retries.untilKafkaAnswers(
                new KafkaConfig("127.0.0.1:1"),
                _ -> {
                    if (next.hasNext()) {
                        throw next.next();
                    }
                    return "answer";
                },
                hasJoined);
    }
}
