package dev.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.model.Json;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/// A command that prints. Results go to standard output and progress to standard error.
abstract class Action implements Runnable {
    @Spec
    CommandSpec spec = CommandSpec.create();

    final void say(String text) {
        spec.commandLine().getOut().println(text);
    }

    final PrintWriter progress() {
        return spec.commandLine().getErr();
    }

    final void sayJson(Object value) {
        say(json(value));
    }

    final void sayJsonLines(List<?> values) {
        PrintWriter out = spec.commandLine().getOut();
        values.forEach(value -> out.append(json(value)).append('\n'));
        out.flush();
    }

    /// Parses an option's text, and blames the option if it is wrong.
    final <T> T parse(String option, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw misuse(option + ": " + e.getMessage());
        }
    }

    final ParameterException misuse(String message) {
        return new ParameterException(spec.commandLine(), message);
    }

    private static String json(Object value) {
        return new String(Json.write(value), UTF_8);
    }
}
