package dev.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.core.coordinator.view.KeyView;
import dev.tidewater.core.coordinator.view.TopView;
import dev.tidewater.node.Operator;
import dev.tidewater.node.config.UserError;
import java.util.HexFormat;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "key", description = "Shows one key's bin, owner and state.")
final class KeyCommand extends ClusterAction {
    @Parameters(paramLabel = "KEY", description = "The key, as UTF-8 text.")
    String key = "";

    @Option(names = "--hex", description = "KEY gives the key's bytes in hexadecimal.")
    boolean hex;

    @Option(
            names = "--stage",
            paramLabel = "STAGE",
            description = "Its number or its name, or the topic that it reads. Default: 0.")
    String stage = "0";

    @Override
    void run(Operator operator) {
        KeyView view = operator.key(
                numberOf(stage, operator), hex ? parse("KEY", key, HexFormat.of()::parseHex) : key.getBytes(UTF_8));
        show(view, () -> inWords(view));
    }

    /// The stage that an operator has named.
    static int numberOf(String stage, Operator operator) {
        return stage.matches("[0-9]{1,9}") ? Integer.parseInt(stage) : numberOf(stage, operator.top());
    }

    /// A bridged topic stands for its copies, whose stage has the state.
    private static int numberOf(String name, TopView top) {
        Pattern own = Pattern.compile(".+\\.(bridge|exchange)\\." + Pattern.quote(name) + "(\\.[0-9]+)?");
        return Stream.concat(
                        top.stages().stream()
                                .filter(each -> own.matcher(each.topic()).matches()),
                        top.stages().stream().filter(each -> each.topic().equals(name)))
                .findFirst()
                .orElseThrow(
                        () -> new UserError("The job has no stage '%s'. `tidewater top` lists them.".formatted(name)))
                .stage();
    }

    private static String inWords(KeyView view) {
        String place = "Stage %d, lane %d, bin %d".formatted(view.stage(), view.lane(), view.bin());
        if (view.worker() == null) {
            return place + ", which has no owner now.";
        }
        String owner = "%s, owned by %s in generation %d.".formatted(place, view.worker(), view.generation());
        if (view.timeMs() > 0) {
            owner += " As of " + Times.text(view.timeMs()) + ".";
        }
        Map<String, JsonNode> values = view.values();
        if (values == null || values.isEmpty()) {
            return owner
                    + (values == null
                            ? " The owner did not answer, or is behind its input."
                            : " The key has no value, list or sorted map.");
        }
        Table table = new Table("STATE", "VALUE");
        values.forEach((name, value) -> table.row(name, value.toString()));
        return owner + "\n" + table;
    }
}
