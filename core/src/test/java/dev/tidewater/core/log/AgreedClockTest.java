package dev.tidewater.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.Clock;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgreedClockTest {
    private static final long TRUE_MS = 1_800_000_000_000L;
    private static final long HOUR_MS = 3_600_000;

    /// How far this machine's clock is ahead, and the brokers'. The first of them has stamped the last append.
    private long ownMs;

    private final Map<Integer, Long> brokersMs = new TreeMap<>(Map.of(1, 0L));

    private final Clock own = new Clock() {
        @Override
        public long nowNs() {
            return 0;
        }

        @Override
        public long wallMs() {
            return TRUE_MS + ownMs;
        }
    };
    private final Log log =
            (Log) Proxy.newProxyInstance(Log.class.getClassLoader(), new Class<?>[] {Log.class}, (_, method, _) -> {
                TreeMap<Integer, Long> offsetsMs = new TreeMap<>(brokersMs);
                offsetsMs.replaceAll((_, aheadMs) -> aheadMs - ownMs);
                return method.getName().equals("clockOffsetMs")
                        ? offsetsMs.firstEntry().getValue()
                        : offsetsMs;
            });
    private final AgreedClock.Peers peers = new AgreedClock.Peers();
    private final AgreedClock agreed = new AgreedClock(own, log, peers);

    @ParameterizedTest
    @ValueSource(longs = {HOUR_MS, -HOUR_MS})
    void aMachineThatAlsoRunsABrokerMovesTheTimeOnlyWithOthers(long stepMs) {
        peers.onTold(TRUE_MS, 0);
        assertThat(agreed.wallMs()).isEqualTo(TRUE_MS);

        ownMs = stepMs;
        brokersMs.put(1, stepMs);
        assertThat(agreed.wallMs()).isEqualTo(TRUE_MS);
        assertThat(agreed.isContested()).isTrue();

        brokersMs.put(2, stepMs);
        assertThat(agreed.wallMs()).isEqualTo(TRUE_MS + stepMs);

        brokersMs.remove(2);
        peers.onTold(TRUE_MS + stepMs, 0);
        assertThat(agreed.wallMs()).isEqualTo(TRUE_MS + stepMs);
    }

    @ParameterizedTest
    @ValueSource(longs = {HOUR_MS, -HOUR_MS})
    void theNodesMoveTheTimeOnlyWithABroker(long stepMs) {
        peers.onTold(TRUE_MS, 0);
        assertThat(agreed.wallMs()).isEqualTo(TRUE_MS);

        ownMs = stepMs;
        peers.onTold(TRUE_MS + stepMs, 0);
        assertThat(agreed.wallMs()).isEqualTo(TRUE_MS);

        brokersMs.put(2, 0L);
        assertThat(agreed.wallMs()).isEqualTo(TRUE_MS);

        brokersMs.put(1, stepMs);
        assertThat(agreed.wallMs()).isEqualTo(TRUE_MS + stepMs);
    }
}
