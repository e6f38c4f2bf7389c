package dev.tidewater.cli;

import dev.tidewater.node.ClusterOptions;
import dev.tidewater.node.Operator;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// A command to a running cluster.
abstract class ClusterAction extends Action {
    @Mixin
    final ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--json", description = "Prints JSON; a list is printed as one line for each item.")
    boolean json;

    abstract void run(Operator operator);

    @Override
    public final void run() {
        run(cluster.open().operator());
    }

    final void show(Object value, Supplier<String> inWords) {
        if (json) {
            sayJson(value);
        } else {
            say(inWords.get());
        }
    }
}
