package dev.tidewater.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.tools.load.Latencies.Phase;
import dev.tidewater.tools.load.Latencies.Point;
import dev.tidewater.tools.verify.Finding;
import dev.tidewater.tools.verify.Verdict;
import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;

class ScoreboardTest {
    private static final List<Case> L2 = List.of(Cases.named("L2"));

    private static Result result(String engine, double p99Ms, Finding... findings) {
        return new Result(
                "L2",
                engine,
                "",
                Map.of("scores_p99_ms", p99Ms),
                new Verdict(1, Map.of(), Map.of(), 0, 0, 0, 0, 0, List.of(), List.of(findings)),
                List.of(new Phase("steady", 100, 110)),
                Map.of(
                        "scores",
                        List.of(
                                new Point(100, 1, 1, 5, 5),
                                new Point(101, 1, 1, 6, 6),
                                new Point(105, 1, 1, p99Ms, p99Ms))));
    }

    @Test
    void endsWithTheMediansAndMissesATargetThatOneRunMissed() {
        String text = Scoreboard.of(
                L2,
                List.of(
                        result("tidewater", 20),
                        result("flink", 300),
                        result("tidewater", 60),
                        result("tidewater", 30.5)));

        assertThat(text)
                .containsPattern("30.5 +<= 50 +MISSED +20 60 30.5")
                .endsWith("\nL2 scores_p99_ms=30.5\nL2 verified=1\nL2-flink scores_p99_ms=300\nL2-flink verified=1");
    }

    @Test
    void aWrongOutputMeetsNoTarget() {
        assertThat(Scoreboard.of(L2, List.of(result("tidewater", 20)))).contains(" met");
        assertThat(Scoreboard.of(L2, List.of(result("tidewater", 20, new Finding(Finding.Kind.LOST, 0, "", "")))))
                .contains("MISSED")
                .endsWith("L2 verified=0");
    }

    @Test
    void theChartsLineBreaksWhereNoScoreArrived() throws Exception {
        byte[] svg = Chart.of("A stall", List.of(result("flink", 4000))).getBytes(UTF_8);

        NodeList paths = DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(new ByteArrayInputStream(svg))
                .getElementsByTagName("path");

        assertThat(((Element) paths.item(paths.getLength() - 2))
                        .getAttribute("d")
                        .replaceAll("[^ML]", ""))
                .isEqualTo("MLM");
    }
}
