package dev.tidewater.node.config;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;

/// Keeps traffic with no TLS on this machine, unless the operator has said that the network is trusted.
public final class PlainTraffic {
    private PlainTraffic() {}

    /// Refuses to listen on a host, or to send the token to it, in the clear.
    ///
    /// @param setting the one that names the host
    public static void check(Config config, String host, Setting<?> setting) {
        if (!config.get(Setting.TRUSTED_NETWORK) && !isLoopback(host)) {
            throw new UserError(
                    ("'%s' names %s, which is not a loopback address, so the cluster's token would cross the network in the clear."
                                    + " Turn on TLS (docs/security.md), or set trusted-network = true if only trusted machines can reach the nodes.")
                            .formatted(setting.name(), host));
        }
    }

    /// A name that does not resolve yet may come to stand for anything.
    public static boolean isLoopback(String host) {
        try {
            return Arrays.stream(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress);
        } catch (UnknownHostException _) {
            return false;
        }
    }
}
