package dev.tidewater.cli;

import dev.tidewater.core.log.LogGapException;
import dev.tidewater.kafka.Causes;
import dev.tidewater.node.config.UserError;
import dev.tidewater.tools.bench.BenchCommand;
import dev.tidewater.tools.chaos.ChaosCommand;
import dev.tidewater.tools.load.LoadCommand;
import dev.tidewater.tools.load.SeedCommand;
import dev.tidewater.tools.verify.VerifyCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.Callable;
import org.apache.kafka.common.KafkaException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/// `tidewater`. It exits with 0 on success, 1 on failure and 2 if the command line is wrong.
@Command(
        name = "tidewater",
        description = "A stream processor that moves live keyed state in small planned steps.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.Version.class,
        scope = ScopeType.INHERIT,
        subcommands = {
            DemoCommand.class,
            UpCommand.class,
            DownCommand.class,
            NodeCommand.class,
            StatusCommand.class,
            TopCommand.class,
            DashboardCommand.class,
            ReadOnlyTokenCommand.class,
            RebalanceCommand.class,
            DrainCommand.class,
            UndrainCommand.class,
            RestartCommand.class,
            MoveCommand.class,
            PlanCommand.class,
            ScheduleCommand.class,
            AutopilotCommand.class,
            PinCommand.class,
            PinCommand.Undo.class,
            UpgradeCommand.class,
            VersionsCommand.class,
            SchemasCommand.class,
            SavepointCommand.class,
            ResizeCommand.class,
            SkipCommand.class,
            RetryCommand.class,
            RejectsCommand.class,
            MigrateCommand.class,
            AcceptLossCommand.class,
            AcceptGapCommand.class,
            SetTimeBackCommand.class,
            GoOnWithoutCommand.class,
            PlacePartitionsCommand.class,
            ZoneRulesCommand.class,
            DeleteCommand.class,
            OwnersCommand.class,
            MovesCommand.class,
            KeyCommand.class,
            EraseCommand.class,
            SeedCommand.class,
            LoadCommand.class,
            VerifyCommand.class,
            BenchCommand.class,
            ChaosCommand.class,
            CreateCommand.class,
            ApplyCommand.class,
            ForegroundCommand.Worker.class,
            ForegroundCommand.Coordinator.class,
            ForegroundCommand.Broker.class,
            HelpCommand.class
        })
public final class Main {
    /// The version that the build wrote into the jar.
    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"Tidewater " + Main.class.getPackage().getImplementationVersion()};
        }
    }

    public static void main(String[] args) {
        // Java has decoded them by the locale, and put this character for each byte that is not of its charset.
        for (int i = 0; i < args.length; i++) {
            if (args[i].indexOf(0xfffd) >= 0 && !"UTF-8".equals(System.getProperty("sun.jnu.encoding"))) {
                System.err.printf(
                        "Argument %d has characters that this shell's locale lacks. Set LC_ALL=C.UTF-8, and try again.%n",
                        i + 1);
                System.exit(CommandLine.ExitCode.USAGE);
            }
        }
        System.exit(commandLine().execute(args));
    }

    static CommandLine commandLine() {
        return new CommandLine(new Main())
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(110)
                .setExecutionStrategy(parsed -> {
                    PastedQuotes.refuse(parsed);
                    return new CommandLine.RunLast().execute(parsed);
                })
                .setParameterExceptionHandler((error, _) -> misuse(error))
                .setExecutionExceptionHandler((error, command, _) -> failure(error, command));
    }

    private static int misuse(ParameterException error) {
        CommandLine command = error.getCommandLine();
        command.getErr().println(error.getMessage());
        UnmatchedArgumentException.printSuggestions(error, command.getErr());
        if (command.getCommand() instanceof Runnable || command.getCommand() instanceof Callable) {
            command.getErr()
                    .printf("See `%s --help`.%n", command.getCommandSpec().qualifiedName());
        } else {
            command.usage(command.getErr());
        }
        return CommandLine.ExitCode.USAGE;
    }

    private static int failure(Exception error, CommandLine command) {
        switch (error) {
            case UserError _, IllegalArgumentException _, IllegalStateException _, LogGapException _ ->
                command.getErr().println(error.getMessage());
            case NoSuchFileException absent -> command.getErr().println("There is no file " + absent.getFile() + ".");
            case IOException _, UncheckedIOException _ ->
                command.getErr().println(error + ". Check the path and its permissions.");
            case KafkaException _ ->
                command.getErr()
                        .println("Kafka failed: " + Causes.of(error).replaceFirst("\\.$", "")
                                + ". Check its address and settings.");
            default -> error.printStackTrace(command.getErr());
        }
        return command.getCommandSpec().exitCodeOnExecutionException();
    }
}
