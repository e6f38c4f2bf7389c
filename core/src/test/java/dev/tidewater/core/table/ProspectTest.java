package dev.tidewater.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.internal.table.Row;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProspectTest {
    /// A row's object and its array take over 40 bytes, however little they hold.
    @Test
    void tinyChangesCountAsWhatTheyTakeInMemory() {
        List<Row> deletions = Collections.nCopies(10_000, new Row(new byte[1], null));

        assertThat(new Prospect("t", 0, deletions, new TableProgress(List.of(), null)).bytes())
                .isGreaterThan(400_000);
    }
}
