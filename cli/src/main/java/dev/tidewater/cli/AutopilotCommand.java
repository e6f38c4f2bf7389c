package dev.tidewater.cli;

import dev.tidewater.node.Operator;
import dev.tidewater.node.config.Values;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "autopilot", description = "Has the coordinator rebalance by itself when load shifts.")
final class AutopilotCommand extends ClusterAction {
    enum Switch {
        ON,
        OFF
    }

    @Parameters(paramLabel = "on|off")
    Switch wanted = Switch.OFF;

    @Override
    void run(Operator operator) {
        show(operator.autopilot(wanted == Switch.ON), () -> "Autopilot is " + Values.word(wanted) + ".");
    }
}
