package dev.tidewater.cli;

import dev.tidewater.node.ClusterOptions;
import dev.tidewater.node.OwnBrokers;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "go-on-without",
        description = {
            "Has Tidewater's own brokers stop waiting for absent or empty ones, or a lone one for lost segments.",
            "Records that only those brokers' disks hold are lost for good. It applies to the present wait alone."
        })
final class GoOnWithoutCommand extends Action {
    @Parameters(paramLabel = "ID", arity = "1..*", description = "The brokers that the wait names, such as 2.")
    Set<Integer> brokers = new TreeSet<>();

    @Mixin
    final ClusterOptions cluster = new ClusterOptions();

    @Override
    public void run() {
        Set<Integer> told = new OwnBrokers(cluster.open().config()).goOnWithout(brokers);
        say("Brokers %s no longer wait for the disks of %s.".formatted(told, brokers));
    }
}
