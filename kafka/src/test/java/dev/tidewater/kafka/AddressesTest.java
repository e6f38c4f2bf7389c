package dev.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class AddressesTest extends OnSharedBrokers {
    @Test
    void everyAddressOfANameIsTried() {
        rig.write(rig.open(named(TestNames.DOUBLE)), rig.partition(), "value");
    }

    @Test
    void aNameIsNotLookedUpOnTheLogsThread() {
        rig.open(named(TestNames.WATCHED));
        assertThat(TestNames.ASKER.join()).isNotSameAs(Thread.currentThread());
    }

    @Test
    void anUnknownNameIsReported() {
        assertThatThrownBy(() -> KafkaLog.open(named(TestNames.UNKNOWN), Duration.ofSeconds(1)))
                .hasMessageContaining("its name is unknown: " + TestNames.UNKNOWN);
    }

    @Test
    void aNameThatIsUnknownToTheAdminClientMayYetAppear() {
        try (Topics topics = Topics.open(named(TestNames.UNKNOWN).withProperty("bootstrap.resolve.timeout.ms", "1"))) {
            assertThatThrownBy(topics::names)
                    .isInstanceOfSatisfying(
                            KafkaException.class,
                            failure -> assertThat(Causes.mayPass(failure)).isTrue());
        }
    }

    private KafkaConfig named(String host) {
        return new KafkaConfig(brokers.config.bootstrap().replace("127.0.0.1", host));
    }
}
