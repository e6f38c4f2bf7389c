package dev.tidewater.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// How a shared table finds a row by a JSON key.
class KeysOfTablesTest {
    private static final Codec<String> TEXT = Codecs.strings();

    static final class Plain {
        public int zone;

        static Plain of(int zone) {
            Plain key = new Plain();
            key.zone = zone;
            return key;
        }
    }

    record Zone(int zone) {}

    private static <K> JobTester lookingUp(Class<K> type, IntFunction<K> key) {
        return Defined.tester(flow -> {
            var rows = flow.sharedTable("rows", Codecs.json(type), TEXT);
            flow.source("in", TEXT, Codecs.ints())
                    .leftJoin("look", rows, (_, zone) -> key.apply(zone), (_, row) -> String.valueOf(row))
                    .sink("out", TEXT);
        });
    }

    private static void write(JobTester tester, String key, @Nullable String row) {
        tester.sendBytes("rows", key.replace('\'', '"').getBytes(UTF_8), row == null ? null : row.getBytes(UTF_8));
    }

    @Test
    void aKeyNeedsNoEquals() {
        JobTester tester = lookingUp(Plain.class, Plain::of);
        write(tester, "{'zone':1}", "one");
        write(tester, "{ 'zone': 2 }", "two");
        for (int zone = 1; zone <= 3; zone++) {
            tester.send("in", "k", zone);
        }

        assertThat(Defined.output(tester)).containsExactly("one", "two", "null");
    }

    @Test
    void aKeyWithTwoRowsRejectsItsReadersUntilOneIsDeleted() {
        for (JobTester tester : new JobTester[] {lookingUp(Zone.class, Zone::new), lookingUp(Plain.class, Plain::of)}) {
            write(tester, "{'zone':1}", "old");
            write(tester, "{'unread':0,'zone':1}", "new");
            write(tester, "{'zone':2}", "same");
            write(tester, "{'unread':0,'zone':2}", "same");
            tester.send("in", "k", 1);
            tester.send("in", "k", 2);
            write(tester, "{'zone':1}", null);
            assertThat(Defined.output(tester)).containsExactly("same");
            assertThat(tester.rejects()).hasSize(1);

            tester.send("in", "k", 1);
            assertThat(Defined.output(tester)).endsWith("new");
        }
    }

    @Test
    void aRowIsDeletedUnderAnotherSpelling() {
        JobTester tester = lookingUp(Zone.class, Zone::new);
        write(tester, "{'zone':1}", "old");
        write(tester, "{ 'zone':1}", null);
        tester.send("in", "k", 1);

        assertThat(Defined.output(tester)).as("the deleted row").containsExactly("null");
    }

    @Test
    void theLatestRecordWinsUnderAnySpelling() {
        JobTester tester = lookingUp(Zone.class, Zone::new);
        write(tester, "{'zone':10,'b':1.0,'c':null}", "old");
        write(tester, "{'b':1, 'zone':10}", "new");
        tester.send("in", "k", 10);
        write(tester, "{'b':1, 'zone':10}", null);
        tester.advanceTo(10_000);
        tester.send("in", "k", 10);

        assertThat(Defined.output(tester)).containsExactly("new", "null");
    }

    @Test
    void aJobCanGoThroughRowsWhoseKeysItCanOnlyRead() {
        Codec<Plain> readOnly = Codecs.mapped(TEXT, text -> Plain.of(Integer.parseInt(text)), _ -> {
            throw new UnsupportedOperationException();
        });
        JobTester tester = Defined.tester(flow -> flow.source("in", TEXT, TEXT)
                .mapWith(
                        "all",
                        flow.sharedTable("rows", readOnly, TEXT),
                        (_, rows) -> rows.keySet().stream()
                                .map(key -> key.zone + "=" + rows.get(key))
                                .toList()
                                .toString())
                .sink("out", TEXT));
        write(tester, "1", "one");
        write(tester, "2", "two");
        tester.send("in", "k", "");

        assertThat(Defined.output(tester)).containsExactly("[1=one, 2=two]");
    }
}
