package dev.tidewater.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Int32Value;
import com.google.protobuf.Int64Value;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.testkit.workload.Framed;
import dev.tidewater.testkit.workload.SchemasJob;
import java.time.Duration;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;

class RegistryCodecsTest {
    private static final byte[] KEY = "k".getBytes(UTF_8);

    private static Codec<GenericRecord> registered(Schema schema) {
        return Codecs.registry(Codecs.avro(schema));
    }

    private static GenericRecord reading(Schema schema, int amount) {
        return new GenericRecordBuilder(schema)
                .set("amount", amount)
                .set("dueMs", 9L)
                .build();
    }

    @Test
    void recordsOfOtherSchemasAreReadAsTheJobsOwnAndAnUpgradeChangesTheSinksId() {
        JobTester tester = new JobTester(SchemasJob::new);
        for (int edition = 1; edition <= 4; edition++) {
            Schema other = Framed.readingIn(edition);
            tester.sendBytes(SchemasJob.READINGS, KEY, tester.encode(registered(other), reading(other, edition)));
        }
        tester.upgrade(SchemasJob::new, Map.of("edition", "2"));
        tester.send(SchemasJob.READINGS, "k", reading(SchemasJob.READING, 100));

        assertThat(tester.output(SchemasJob.SUMS, Codecs.strings(), registered(SchemasJob.sumIn(1))))
                .map(each -> each.value().get("sum"))
                .containsExactly(1L, 3L, 6L, 10L, 110L);
        assertThat(tester.output(SchemasJob.SUMS, Codecs.strings(), Codecs.bytes()))
                .map(each -> Framed.idOf(each.value()))
                .containsExactly(2, 2, 2, 2, 7);
    }

    @Test
    void bothKindsOfTableAndASinksOwnKeysHaveSchemas() {
        JobTester tester = new JobTester(SchemasJob::new, Map.of("tables", "1"));
        tester.send(SchemasJob.RATES, "rate", reading(SchemasJob.READING, 10));
        tester.send(SchemasJob.ACCOUNTS, SchemasJob.accountOf("a2"), reading(SchemasJob.READING, 5));
        tester.advance(Duration.ofSeconds(5));
        tester.send(SchemasJob.READINGS, "k", reading(SchemasJob.READING, 2));
        tester.advance(Duration.ofSeconds(5));

        assertThat(tester.output(SchemasJob.BILLED, registered(SchemasJob.ACCOUNT), registered(SchemasJob.READING)))
                .map(each -> each.key().get("name") + " owes " + each.value().get("amount"))
                .containsExactly("a2 owes 25");
    }

    @Test
    void anotherMessageOfTheSameFileIsRejected() {
        JobTester tester = new JobTester(SchemasJob::new);
        Codec<Int32Value> other = Codecs.registry(Codecs.protobuf(Int32Value.getDefaultInstance()));
        tester.sendBytes(SchemasJob.PARCELS, KEY, tester.encode(other, Int32Value.of(1)));
        tester.send(SchemasJob.PARCELS, "k", 2L);
        tester.advance(Duration.ofSeconds(1));

        assertThat(tester.output(
                        SchemasJob.SHIPPED,
                        Codecs.strings(),
                        Codecs.registry(Codecs.protobuf(Int64Value.getDefaultInstance()))))
                .map(each -> each.value().getValue())
                .containsExactly(2L);
        assertThat(tester.rejects())
                .singleElement()
                .matches(reject -> reject.reason().contains("'Int32Value'"));
    }

    @Test
    void anUnknownIdIsNotRejected() {
        JobTester tester = new JobTester(SchemasJob::new);

        assertThatThrownBy(() -> tester.sendBytes(SchemasJob.READINGS, KEY, Framed.number(57, 1)))
                .hasMessageContaining("waits, since schema 57 is not known");
    }

    @Test
    void aSinkIsRefusedKeysThatHaveLostTheirIds() {
        Codec<GenericRecord> accounts = registered(SchemasJob.ACCOUNT);

        assertThatThrownBy(() -> Defined.tester(flow -> flow.source("in", Codecs.strings(), Codecs.strings())
                        .keyBy("accounts", SchemasJob::accountOf, accounts, Codecs.strings())
                        .sink("out", Codecs.strings())))
                .hasMessageContaining("keys of stage 'accounts', which have no schema id");
    }
}
