package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.SECOND;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Finds out whether the brokers may drop a transaction's marker (KAFKA-20734). The transaction's records would then
/// take the outcome of their producer's next one, and nothing in the log would show it.
///
/// Any broker can be a transaction's coordinator, so each live one must answer. They are asked only while
/// transactions are read.
final class MarkerDefect {
    enum Verdict {
        ABSENT,
        PRESENT,
        UNKNOWN
    }

    static final String REFUSAL = "its next records are in a transaction, which Kafka 4.3 and 4.4.0 can give the wrong"
            + " outcome (KAFKA-20734). If your brokers have the fix, set kafka." + KafkaConfig.BROKER_KEEPS_MARKERS
            + " = true and restart the workers and the coordinators";

    private static final Logger LOG = LoggerFactory.getLogger(MarkerDefect.class);

    /// The first level of `metadata.version` that only Kafka 4.3 and later support.
    private static final int KAFKA_4_3 = 30;
    /// The first that 4.4 lacks even as an unstable one. 4.5 has the fix, and so has 4.4.1, which no level shows.
    private static final int KAFKA_4_5 = 35;

    /// Brokers may be upgraded while the job runs.
    private static final long INTERVAL_NS = 5 * SECOND;

    private final Routes routes;
    private final LoopTime time;
    private final boolean isRuledOut;
    /// The brokers that have answered as sound, and have been live ever since.
    private final Set<Integer> sound = new HashSet<>();

    /// Those with a question under way.
    private final Set<Integer> asked = new HashSet<>();
    /// Those that this round has warned of.
    private final Set<Integer> named = new HashSet<>();

    /// A transaction that a faulty broker has ended stays in doubt when that broker is gone.
    private boolean hasMetFaulty;

    private long dueNs;

    MarkerDefect(Routes routes, LoopTime time) {
        this.routes = routes;
        this.time = time;
        this.isRuledOut = routes.config.isStatedToKeepMarkers();
    }

    Verdict verdict() {
        if (isRuledOut) {
            return Verdict.ABSENT;
        }
        Map<Integer, Broker> live = routes.brokersById();
        sound.retainAll(live.keySet());
        boolean isDue = time.nowNs() >= dueNs;
        if (isDue) {
            if (time.nowNs() >= dueNs + INTERVAL_NS) {
                sound.clear(); // Nobody has watched them meanwhile.
            }
            dueNs = time.nowNs() + INTERVAL_NS;
            named.clear();
        }
        live.forEach((id, broker) -> {
            // One that has just been listed holds all transactions up, so it does not wait for the next round.
            if ((isDue || !(sound.contains(id) || hasMetFaulty)) && asked.add(id)) {
                askVersion(id, broker);
            }
        });
        if (hasMetFaulty) {
            return Verdict.PRESENT;
        }
        return !live.isEmpty() && sound.containsAll(live.keySet()) ? Verdict.ABSENT : Verdict.UNKNOWN;
    }

    private void askVersion(int id, Broker broker) {
        broker.settings.submit(new Call<>(
                Api.FEATURES,
                new ApiVersionsRequestData().setClientSoftwareName("tidewater").setClientSoftwareVersion("unknown"),
                answer -> {
                    if (isFaultyVersion(answer)) {
                        askIfMended(id, broker);
                    } else {
                        note(id, true);
                    }
                },
                () -> onSilence(id)));
    }

    static boolean isFaultyVersion(ApiVersionsResponseData answer) {
        var levels = answer.supportedFeatures().find("metadata.version");
        return levels != null && levels.maxVersion() >= KAFKA_4_3 && levels.maxVersion() < KAFKA_4_5;
    }

    /// Tidewater's own brokers have the setting. Kafka hides the value of one that it does not know.
    private void askIfMended(int id, Broker broker) {
        broker.settings.submit(new Call<>(
                Api.SETTINGS,
                BrokerLimits.request(id, List.of(KafkaConfig.BROKER_KEEPS_MARKERS)),
                answer -> note(id, hasSetting(answer)),
                () -> onSilence(id)));
    }

    private static boolean hasSetting(DescribeConfigsResponseData answer) {
        return answer.results().stream()
                .flatMap(result -> result.configs().stream())
                .anyMatch(setting -> setting.name().equals(KafkaConfig.BROKER_KEEPS_MARKERS));
    }

    private void onSilence(int id) {
        asked.remove(id);
        if (!sound.contains(id) && named.add(id)) {
            LOG.warn("Transactions are not read until broker {} has told its version, or has left the cluster.", id);
        }
    }

    private void note(int id, boolean isSound) {
        asked.remove(id);
        if (isSound) {
            sound.add(id);
        } else {
            hasMetFaulty = true;
        }
    }
}
