package dev.tidewater.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Token;
import dev.tidewater.node.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadOnlyTokenTest {
    private static final Token TOKEN = Token.random();
    private static final List<Route> ROUTES = List.of(
            new Route("GET", "/api/status", Route.Access.LEADER, Set.of(), _ -> Reply.text("whole"))
                    .orReadOnly(_ -> Reply.text("part")),
            new Route("GET", "/api/key", Route.Access.LEADER, Set.of(), _ -> Reply.text("state")));

    private final int base = Ports.free().base();
    private final Config config = Config.empty().with(Map.of("api", url(1) + "," + url(2)));

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void neitherTheLeaderNorASpareLendsItMoreRights(int asked) {
        try (var _ = start(1, Standing.LEADS);
                var _ = start(2, Standing.STANDS_BY)) {
            Config one = config.with(Map.of("api", url(asked)));
            ApiClient scraper = new ApiClient(one, TOKEN.readOnly());
            ApiClient stranger = new ApiClient(one, Token.random().readOnly());
            Request status = Request.get("/api/status");

            assertThat(new ApiClient(one, TOKEN).call(status).body()).isEqualTo("whole");
            assertThat(scraper.call(status).body()).isEqualTo("part");
            assertThatThrownBy(() -> scraper.call(Request.get("/api/key"))).hasMessageContaining("can only read");
            assertThatThrownBy(() -> stranger.call(status)).hasMessageContaining("refused the token");
        }
    }

    @Test
    void aNewTokenInTheFileRevokesBothFormerOnesWithoutARestart(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("token"), TOKEN.reveal());
        Token filed = Token.of(config.with(Map.of("token-file", file.toString())));
        try (var _ = start(1, Standing.LEADS, filed);
                var _ = start(2, Standing.STANDS_BY, filed)) {
            Config spare = config.with(Map.of("api", url(2)));
            Request status = Request.get("/api/status");
            Token next = Token.random();
            Files.writeString(file, "");
            assertThat(new ApiClient(spare, TOKEN).call(status).body()).isEqualTo("whole");
            Files.writeString(file, next.readOnly().reveal());
            assertThat(new ApiClient(spare, TOKEN).call(status).body()).isEqualTo("whole");
            Files.writeString(file, next.reveal() + "\n");

            for (Token former : List.of(TOKEN, TOKEN.readOnly())) {
                assertThatThrownBy(() -> new ApiClient(spare, former).call(status))
                        .hasMessageContaining("refused the token");
            }
            assertThat(new ApiClient(spare, next).call(status).body()).isEqualTo("whole");
            assertThat(new ApiClient(spare, next.readOnly()).call(status).body())
                    .isEqualTo("part");
        }
    }

    private ApiServer start(int number, Standing standing) {
        return start(number, standing, TOKEN);
    }

    private ApiServer start(int number, Standing standing, Token token) {
        Config own = config.with(Map.of("api-port", Integer.toString(base + number)));
        return ApiServer.start(own, new ApiHandler("c" + number, own, token, () -> standing, ROUTES));
    }

    private String url(int number) {
        return "http://127.0.0.1:" + (base + number);
    }
}
