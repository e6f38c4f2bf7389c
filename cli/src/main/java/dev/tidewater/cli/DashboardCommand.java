package dev.tidewater.cli;

import dev.tidewater.node.ClusterOptions;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.Token;
import dev.tidewater.node.http.ApiClient;
import dev.tidewater.node.http.Dashboard;
import java.net.URI;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/// Starts no browser, since that would put the token on a command line, which other users can read.
@Command(name = "dashboard", description = "Prints a link that opens the dashboard. It holds the cluster's token.")
final class DashboardCommand extends Action {
    @Mixin
    final ClusterOptions cluster = new ClusterOptions();

    @Override
    public void run() {
        Config config = cluster.open().config();
        Token token = Token.of(config);
        ApiClient client = new ApiClient(config, token);
        URI working = client.workingAddress();
        // A local cluster's first address outlives any one coordinator, unless that is frozen while it holds the port.
        URI first = config.get(Setting.API).getFirst();
        URI address = config.find(Setting.SHARED_API_PORT).isPresent() && client.answers(first) ? first : working;
        say(Dashboard.link(address, token).toString());
    }
}
