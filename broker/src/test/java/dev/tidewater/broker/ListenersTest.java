package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListenersTest {
    private static final String MAP = "listener.security.protocol.map";

    @TempDir
    Path dir;

    private LocalBroker firstOf(int count, Map<String, String> overrides) {
        return new LocalBroker(0, LocalBroker.endpoints("host", count, 9092, 9192), dir, 2, overrides);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            listener.security.protocol.map | BROKER:SASL_SSL,CONTROLLER:PLAINTEXT        | BROKER uses SASL_SSL
            listener.security.protocol.map | broker : sasl_plaintext, CONTROLLER:PLAINTEXT | BROKER uses SASL_PLAINTEXT
            listener.security.protocol.map | BROKER:PLAINTEXT,CONTROLLER:SSL             | CONTROLLER uses SSL
            listeners                      | SSL://:9092,CONTROLLER://:9192              | SSL uses SSL
            """)
    void severalBrokersThatCouldNotCompareTheirDisksAreRefusedBeforeAnythingIsWritten(
            String name, String value, String reason) {
        assertThatIllegalArgumentException()
                .isThrownBy(firstOf(3, Map.of(name, value))::prepare)
                .withMessageContaining(reason);
        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void everyHostWithoutTlsIsNamedButALoneBrokersDoor() {
        assertThat(firstOf(3, Map.of("listeners", "BROKER://:9092,CONTROLLER://host:9192"))
                        .plainHosts())
                .containsExactly("0.0.0.0", "host");
        assertThat(firstOf(1, Map.of()).plainHosts()).containsExactly("host");
        assertThat(firstOf(1, Map.of(MAP, "BROKER:SASL_SSL,CONTROLLER:PLAINTEXT"))
                        .plainHosts())
                .isEmpty();
    }

    @Test
    void aLoneBrokerOrAFurtherListenerMayBeSecured() throws IOException {
        assertThat(firstOf(1, Map.of(MAP, "BROKER:SASL_SSL,CONTROLLER:SSL")).prepare())
                .isNotEmpty();
        Map<String, String> further = Map.of(
                "listeners",
                "BROKER://host:9092,CONTROLLER://host:9192,OUTSIDE://:9093",
                MAP,
                "BROKER:PLAINTEXT,CONTROLLER:PLAINTEXT,OUTSIDE:SASL_SSL");
        assertThat(firstOf(3, further).prepare()).isNotEmpty();
    }

    @Test
    @KnownBug(id = "K2-35", failsWith = "BROKER uses SASL_SSL")
    void severalBrokersCanAskForTlsAndALogin() throws IOException {
        assertThat(firstOf(3, Map.of(MAP, "BROKER:SASL_SSL,CONTROLLER:SSL")).prepare())
                .isNotEmpty();
    }
}
