package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarmUpTest {
    @ParameterizedTest
    @ValueSource(classes = {WorkerMessage.class, CoordinatorMessage.class, LedgerRecord.class})
    void everyKindOfRecordSurvivesJson(Class<?> family) {
        assertThat(WarmUp.samples(family))
                .hasSameSizeAs(family.getPermittedSubclasses())
                .allSatisfy(sample -> assertThat((Object) Json.read(Json.write(sample), family))
                        .isEqualTo(sample));
    }
}
