package dev.tidewater.cli;

import dev.tidewater.node.Operator;
import dev.tidewater.node.job.VersionStore;
import java.util.List;
import picocli.CommandLine.Command;

@Command(name = "versions", description = "Lists the job's versions, with their code, parameters and times.")
final class VersionsCommand extends ClusterAction {
    @Override
    void run(Operator operator) {
        List<VersionStore.Listed> versions = operator.versions();
        if (json) {
            sayJsonLines(versions);
            return;
        }
        Table table = new Table("VERSION", "FROM", "CODE", "PARAMETERS");
        versions.forEach(version -> table.row(
                version.number(),
                Times.text(version.fromMs()),
                version.code(),
                version.params() + (version.erases() ? ", erasing keys" : "")));
        say(table.toString());
    }
}
