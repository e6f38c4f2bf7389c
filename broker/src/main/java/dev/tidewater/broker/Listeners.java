package dev.tidewater.broker;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/// What a broker's Kafka properties say of its listeners.
record Listeners(Map<String, String> properties) {
    static List<String> list(String text) {
        return List.of(text.strip().split("\\s*,\\s*"));
    }

    /// [KafkaCalls] has neither TLS nor a login, so a broker whose peers ask for one would never be admitted.
    ///
    /// @param port the broker's own, as the other brokers and the nodes know it
    void demandPlain(int port) {
        Stream<String> onPort = Stream.concat(each("listeners"), each("advertised.listeners"))
                .filter(listener -> Integer.valueOf(port).equals(Utils.getPort(listener)))
                .map(Listeners::nameOf);
        for (String name :
                Stream.concat(onPort, each("controller.listener.names")).toList()) {
            String protocol = protocolOf(name);
            if (protocol.contains("SSL") || protocol.contains("SASL")) {
                throw new IllegalArgumentException(
                        "its listener %s uses %s, but Tidewater's own brokers compare their disks with neither TLS nor a login. Remove the 'broker.' settings that secure it, or run a secured Kafka on the same data. See docs/brokers.md."
                                .formatted(name, protocol));
            }
        }
    }

    /// A listener without a host is on every interface.
    ///
    /// @param withControllers false for a lone broker, whose [Door] lets no other machine in
    List<String> plainHosts(boolean withControllers) {
        return list(properties.getOrDefault("listeners", "")).stream()
                .filter(listener -> {
                    String name = nameOf(listener.toUpperCase(Locale.ROOT));
                    return !protocolOf(name).contains("SSL") && (withControllers || !name.equals("CONTROLLER"));
                })
                .map(Utils::getHost)
                .map(host -> host == null || host.isEmpty() ? "0.0.0.0" : host)
                .toList();
    }

    /// A listener that the map lacks is named for its protocol.
    private String protocolOf(String name) {
        return each("listener.security.protocol.map")
                .filter(entry -> nameOf(entry).equals(name))
                .map(entry -> entry.substring(entry.indexOf(':') + 1).strip())
                .findFirst()
                .orElse(name);
    }

    private Stream<String> each(String property) {
        return list(properties.getOrDefault(property, "").toUpperCase(Locale.ROOT)).stream();
    }

    private static String nameOf(String entry) {
        return entry.split(":", 2)[0].strip();
    }
}
