package dev.tidewater.cli;

import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/// Word processors and chat programs make curly quotes of straight ones. A shell passes those on as part of the value,
/// so a pasted command would use another path or parameter.
final class PastedQuotes {
    /// At the start of an argument, or of the value in `NAME=VALUE` or `--option=NAME=VALUE`.
    private static final Pattern OPENING = Pattern.compile("(--[\\w-]+=)?([\\w.-]+=)?[“”„‘’‚]");

    private PastedQuotes() {}

    static void refuse(ParseResult parsed) {
        Stream.concat(parsed.originalArgs().stream(), Stream.ofNullable(System.getenv("TIDEWATER_DIR")))
                .filter(argument -> OPENING.matcher(argument).lookingAt())
                .findFirst()
                .ifPresent(argument -> {
                    throw new ParameterException(
                            parsed.asCommandLineList().getLast(),
                            argument + " has a curly quote, which the shell has not removed. Use straight quotes."
                                    + " A value that does begin with one needs a configuration file, or --hex for a key.");
                });
    }
}
