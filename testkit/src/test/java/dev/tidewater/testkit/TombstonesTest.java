package dev.tidewater.testkit;

import static dev.tidewater.testkit.Jobs.TEXT;
import static dev.tidewater.testkit.Jobs.job;
import static dev.tidewater.testkit.Jobs.seen;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TombstonesTest {
    @Test
    void aSourceOrBridgeThatAsksForThemSeesThemApartFromEmptyValues() {
        JobTester tester = new JobTester(() -> job(flow -> {
            flow.source("own", TEXT, TEXT, key -> key + " is gone").sink("from-own", TEXT);
            flow.bridge("other", TEXT, TEXT, key -> key + " has left").sink("from-other", TEXT);
        }));
        tester.send("own", "a", "");
        tester.delete("own", "a");
        tester.delete("other", "b");
        assertThat(seen(tester, "from-own")).containsExactly("@0", "a is gone@0");
        assertThat(seen(tester, "from-other")).containsExactly("b has left@0");
        assertThat(tester.rejects()).isEmpty();
    }

    @Test
    void anyOtherRejectsThem() {
        JobTester tester = Jobs.tester(in -> in);
        tester.delete("in", "a");
        assertThat(seen(tester, "out")).isEmpty();
        assertThat(tester.rejects()).extracting(Output::reason).containsExactly("the value is null");
    }
}
