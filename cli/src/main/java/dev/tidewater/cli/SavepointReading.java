package dev.tidewater.cli;

import dev.tidewater.core.model.UsersText;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.SavepointDump;
import dev.tidewater.tools.Shard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// A command that reads a savepoint, and needs no cluster.
abstract class SavepointReading extends Action {
    @Parameters(paramLabel = "URL", description = "The savepoint's folder, or s3://bucket/prefix.")
    String url = "";

    @Option(
            names = "--shard",
            paramLabel = "I/N",
            description = "Reads only the Ith of N parts, counting from 0, so that machines can share the work.")
    String shard = "0/1";

    abstract void read(String place, IntPredicate shares) throws IOException;

    @Override
    public final void run() {
        try {
            read(parse("URL", url, SavepointCommand::absolute), parse("--shard", shard, Shard::parse)::has);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Command(name = "dump", description = "Prints a savepoint's state, timers and windows as JSON Lines.")
    static final class Dump extends SavepointReading {
        private static final int LINES_AT_ONCE = 64;

        @Option(
                names = "--stage",
                paramLabel = "NAME",
                description = "Only this source's topic, or the stage that keyBy or merge gave this name.")
        @Nullable
        String stage;

        @Option(names = "--operator", paramLabel = "NAME", description = "Only this operator.")
        @Nullable
        String operator;

        @Option(names = "--key", paramLabel = "KEY", description = "Only the lines that show this `key`.")
        @Nullable
        String key;

        @Option(
                names = "--raw",
                description = "Prints only Base64, and so runs none of the code that the savepoint holds.")
        boolean isRaw;

        @Override
        void read(String place, IntPredicate shares) throws IOException {
            if (key != null && isRaw) {
                throw misuse("--raw shows no decoded key, so it takes no --key.");
            }
            List<Object> lines = new ArrayList<>();
            SavepointDump.dump(place, new SavepointDump.Choice(stage, operator, shares, isRaw), line -> {
                if (key == null || key.equals(line.get("key"))) {
                    lines.add(line);
                }
                if (lines.size() == LINES_AT_ONCE) {
                    print(lines);
                }
            });
            print(lines);
        }

        private void print(List<Object> lines) {
            sayJsonLines(lines);
            lines.clear();
            if (System.out.checkError()) {
                throw new UserError("The dump has ended early, since its output takes no more.");
            }
        }
    }

    @Command(name = "check", description = "Reads a savepoint's files, and names the first that is damaged or missing.")
    static final class Check extends SavepointReading {
        @Override
        void read(String place, IntPredicate shares) throws IOException {
            SavedJob job = SavepointDump.check(place, shares);
            say(UsersText.line("No damage was found. It is a %s savepoint of the job '%s', with %s."
                    .formatted(
                            job.stopped() ? "final" : "live",
                            job.name(),
                            SavepointText.contents(job.items(), job.bytes(), job.timeMs()))));
        }
    }
}
