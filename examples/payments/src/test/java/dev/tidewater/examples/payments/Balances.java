package dev.tidewater.examples.payments;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.StateTable;
import dev.tidewater.api.StateWriter;
import dev.tidewater.examples.payments.BalancesTest.Bank;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.input.BOMInputStream;

/// The manual's example of a table.
public class Balances implements StateTable {
    @Override
    public void writeTo(StateWriter state, List<String> arguments) throws IOException {
        var bytes = BOMInputStream.builder().setPath(arguments.getFirst()).get();
        var format = CSVFormat.DEFAULT.builder().setIgnoreSurroundingSpaces(true);
        try (var rows = format.get().parse(new InputStreamReader(bytes, UTF_8.newDecoder()))) {
            for (CSVRecord row : rows) {
                if (row.size() != 2) {
                    throw new IOException("expected an account and its balance, but found " + row.toList());
                }
                state.write("accounts", row.get(0), context -> context.put(Bank.BALANCE, Long.valueOf(row.get(1))));
            }
        }
    }
}
