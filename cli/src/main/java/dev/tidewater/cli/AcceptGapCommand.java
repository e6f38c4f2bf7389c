package dev.tidewater.cli;

import dev.tidewater.node.Operator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "accept-gap",
        description = {
            "Has a bridge or a table go on although its topic lacks records that the job has not read.",
            "`tidewater status` says what is missing. A bridge or a keyed table goes on with the records that are left,"
                    + " and a shared table becomes what its topic holds now. It cannot be undone.",
            "It also has an adopted sink go on, where that may repeat or miss output."
        })
final class AcceptGapCommand extends ClusterAction {
    @Parameters(paramLabel = "TOPIC", description = "The topic that the bridge or the table reads, or that is adopted.")
    String topic = "";

    @Override
    void run(Operator operator) {
        List<String> accepted = operator.acceptGap(topic);
        show(accepted, () -> "Accepted: " + String.join("; ", accepted) + ".");
    }
}
