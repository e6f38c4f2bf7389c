package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;
import static org.apache.kafka.clients.CommonClientConfigs.CONNECTIONS_MAX_IDLE_MS_CONFIG;
import static org.apache.kafka.clients.CommonClientConfigs.METADATA_MAX_AGE_CONFIG;
import static org.apache.kafka.clients.CommonClientConfigs.RECEIVE_BUFFER_CONFIG;
import static org.apache.kafka.clients.CommonClientConfigs.RECONNECT_BACKOFF_MAX_MS_CONFIG;
import static org.apache.kafka.clients.CommonClientConfigs.RECONNECT_BACKOFF_MS_CONFIG;
import static org.apache.kafka.clients.CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG;
import static org.apache.kafka.clients.CommonClientConfigs.SEND_BUFFER_CONFIG;
import static org.apache.kafka.clients.CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG;
import static org.apache.kafka.clients.CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.utils.internals.ExponentialBackoff;

/// Kafka's client properties, as a log's connections follow them.
final class ConnectionSettings {
    /// Where a log's defaults are not those of Kafka's clients.
    private static final Map<String, Object> DEFAULTS = Map.of(
            REQUEST_TIMEOUT_MS_CONFIG, 3_000,
            SEND_BUFFER_CONFIG, Selectable.USE_DEFAULT_BUFFER_SIZE,
            RECEIVE_BUFFER_CONFIG, Selectable.USE_DEFAULT_BUFFER_SIZE);

    private static final long MOST_IDLE_MS = 60_000;
    private static final long MOST_METADATA_AGE_MS = 5_000;

    final AbstractConfig client;
    final long requestTimeoutNs;
    final long idleNs;
    final long metadataAgeNs;

    ConnectionSettings(KafkaConfig config) {
        Map<String, Object> properties = new HashMap<>(DEFAULTS);
        properties.putAll(config.clientProperties());
        client = new AbstractConfig(AdminClientConfig.configDef(), properties, false);
        requestTimeoutNs = client.getInt(REQUEST_TIMEOUT_MS_CONFIG) * MS;
        long idleMs = client.getLong(CONNECTIONS_MAX_IDLE_MS_CONFIG);
        idleNs = (idleMs < 0 ? MOST_IDLE_MS : Math.min(MOST_IDLE_MS, idleMs)) * MS;
        metadataAgeNs = Math.min(MOST_METADATA_AGE_MS, client.getLong(METADATA_MAX_AGE_CONFIG)) * MS;
    }

    int sendBufferBytes() {
        return client.getInt(SEND_BUFFER_CONFIG);
    }

    int receiveBufferBytes() {
        return client.getInt(RECEIVE_BUFFER_CONFIG);
    }

    ExponentialBackoff reconnectBackoff() {
        return growing(RECONNECT_BACKOFF_MS_CONFIG, RECONNECT_BACKOFF_MAX_MS_CONFIG);
    }

    ExponentialBackoff setUpTimeout() {
        return growing(SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG, SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG);
    }

    private ExponentialBackoff growing(String first, String most) {
        long firstMs = client.getLong(first);
        return new ExponentialBackoff(
                firstMs,
                CommonClientConfigs.RETRY_BACKOFF_EXP_BASE,
                Math.max(firstMs, client.getLong(most)),
                CommonClientConfigs.RETRY_BACKOFF_JITTER);
    }
}
