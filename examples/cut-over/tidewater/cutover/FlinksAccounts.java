package cutover;

import dev.tidewater.api.StateTable;
import dev.tidewater.api.StateWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/// The job's first state, from the file that `ReadSavepoint` has written.
public final class FlinksAccounts implements StateTable {
    @Override
    public void writeTo(StateWriter state, List<String> arguments) throws IOException {
        try (var lines = Files.lines(Path.of(arguments.getFirst()))) {
            lines.map(line -> line.split(" ", 3)).forEach(row -> {
                var account = new Balances.Account(Long.parseLong(row[0]), Long.parseLong(row[1]));
                state.write("accounts", row[2], context -> context.put(Balances.ACCOUNT, account));
            });
        }
    }
}
