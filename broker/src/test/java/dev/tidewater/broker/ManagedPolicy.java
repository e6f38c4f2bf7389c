package dev.tidewater.broker;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.server.policy.CreateTopicPolicy;

/// For topics whose names have "managed" in them: lets few settings be chosen, and batches be of 8 MiB at most.
/// With "demanding" in them too, `retention.ms` must be chosen.
public final class ManagedPolicy implements CreateTopicPolicy {
    private static final Set<String> FREE =
            Set.of("cleanup.policy", "max.message.bytes", "message.timestamp.type", "retention.bytes", "retention.ms");

    @Override
    public void validate(RequestMetadata request) {
        if (request.topic().contains("managed")) {
            if (request.topic().contains("demanding") && !request.configs().containsKey("retention.ms")) {
                throw new PolicyViolationException("retention.ms must be given");
            }
            request.configs().forEach((name, value) -> {
                if (!FREE.contains(name) || (name.equals("max.message.bytes") && Integer.parseInt(value) > 8 << 20)) {
                    throw new PolicyViolationException(name + " may not be " + value);
                }
            });
        }
    }

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
}
