package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DoorTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private Door door;

    @BeforeEach
    void open(@TempDir Path dir) throws IOException {
        door = new Door(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), new Disk(List.of(dir), dir), true);
        door.open();
    }

    @AfterEach
    void close() throws IOException {
        door.close();
    }

    @Test
    void aSilentConnectionIsClosed() throws IOException {
        try (Wire wire = Wire.to(door.address(), PATIENCE)) {
            assertThat(wire.socket().getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void aHugeQuestionIsRefusedButAPeerMayAskAboutAnyNumberOfLogs() throws IOException {
        var partition = new Partition("t".repeat(249), Uuid.randomUuid().toString(), 0, List.of(0));
        List<Partition> many = Collections.nCopies(8_000, partition);
        try (Wire wire = Wire.to(door.address(), PATIENCE)) {
            assertThatThrownBy(() -> {
                        wire.sendInt(Question.GREETING);
                        wire.sendJson(new Question(Question.Kind.ENDS, many, 0));
                        wire.receive();
                    })
                    .isInstanceOf(IOException.class);
        }
        assertThat(new Peer(door.address()).ends(many)).hasSize(8_000);
    }

    @Test
    void aWaiverEndsWhenItsBrokerIsBackAndWhole() throws IOException {
        door.waivers().add(Set.of(1, 2));
        door.waivers()
                .endForThoseBack(Map.of(
                        1, new Report("ours", true, null, LogEnd.NOTHING, 0, 0, Set.of()),
                        2, new Report("ours", true, "was empty", LogEnd.NOTHING, 0, 0, Set.of())));
        assertThat(door.report().waived()).containsExactly(2);
    }
}
