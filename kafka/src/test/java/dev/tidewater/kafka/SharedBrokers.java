package dev.tidewater.kafka;

import dev.tidewater.broker.ManagedPolicy;
import java.util.Map;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/// Gives tests that harm no broker one cluster of three, which lasts until the last test has run.
final class SharedBrokers implements ParameterResolver {
    private static final Map<String, String> SETTINGS = Map.of(
            "create.topic.policy.class.name",
            ManagedPolicy.class.getName(),
            // As Kafka comes, so that a topic is synced only if it says so.
            "log.flush.interval.messages",
            Long.toString(Long.MAX_VALUE));

    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
        return parameter.getParameter().getType() == Brokers.class;
    }

    @Override
    public Brokers resolveParameter(ParameterContext parameter, ExtensionContext context) {
        return context.getRoot()
                .getStore(ExtensionContext.Namespace.GLOBAL)
                .getOrComputeIfAbsent(Brokers.class, _ -> new Brokers(3, SETTINGS, Map.of()), Brokers.class);
    }
}
