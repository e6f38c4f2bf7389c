package dev.tidewater.core.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.Json;
import dev.tidewater.core.schema.SchemaFact.GivenUp;
import dev.tidewater.core.schema.SchemaFact.GivenUpAbove;
import dev.tidewater.core.schema.SchemaFact.Known;
import dev.tidewater.internal.registry.SchemaAwaited;
import dev.tidewater.internal.registry.SchemaText;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SchemaCatalogTest {
    private static final List<String> VERSIONS = List.of("", "a", "b");
    private static final String WAITS = "waits";
    private static final String REJECTS = "rejects";

    private static Known known(int id, String text) {
        return new Known(id, SchemaText.of(SchemaText.AVRO, text));
    }

    private static String answer(SchemaCatalog catalog, String version, int id) {
        try {
            return catalog.sourceOf(version, _ -> {}).schemaOf(id).main().text();
        } catch (SchemaAwaited _) {
            return WAITS;
        } catch (IllegalArgumentException _) {
            return REJECTS;
        }
    }

    /// The first proposal that bears on a version and an id decides.
    private static String rightAnswer(List<SchemaFact> proposals, String version, int id) {
        boolean hasLimit = false;
        for (int i = 0; i < proposals.size(); i++) {
            SchemaFact fact = proposals.get(i);
            if (fact instanceof GivenUpAbove limit && limit.version().equals(version) && !hasLimit) {
                List<SchemaFact> before = proposals.subList(0, i);
                hasLimit = IntStream.range(limit.highest() + 1, 3)
                        .allMatch(above -> List.of(WAITS, REJECTS).contains(rightAnswer(before, version, above)));
                if (hasLimit && id > limit.highest()) {
                    return REJECTS;
                }
            }
            if (fact instanceof Known each && each.id() == id) {
                return each.schema().main().text();
            }
            if (fact.equals(new GivenUp(id, version))) {
                return REJECTS;
            }
        }
        return WAITS;
    }

    @Test
    void anyOfTheSettledFactsInAnyOrderGiveTheFirstProposalsAnswerOrNone() {
        Random random = new Random(1);
        for (int round = 0; round < 2_000; round++) {
            List<SchemaFact> proposals = new ArrayList<>();
            for (int i = 0; i < 6; i++) {
                int id = random.nextInt(3);
                String version = VERSIONS.get(random.nextInt(3));
                proposals.add(List.of(known(id, "s" + i), new GivenUp(id, version), new GivenUpAbove(id, version))
                        .get(random.nextInt(3)));
            }
            SchemaCatalog leaders = new SchemaCatalog(proposals);
            List<SchemaFact> stored = new ArrayList<>(leaders.facts());
            stored.replaceAll(fact -> Json.read(Json.write(fact), SchemaFact.class));
            Collections.shuffle(stored, random);
            SchemaCatalog workers = new SchemaCatalog(stored.subList(0, random.nextInt(stored.size() + 1)));
            SchemaCatalog successors = new SchemaCatalog(workers.facts());
            proposals.forEach(successors::add);

            for (String version : VERSIONS) {
                for (int id = 0; id < 3; id++) {
                    String right = rightAnswer(proposals, version, id);
                    assertThat(answer(leaders, version, id)).isEqualTo(right);
                    assertThat(answer(successors, version, id)).isEqualTo(right);
                    assertThat(answer(workers, version, id)).isIn(right, WAITS);
                }
            }
        }
    }

    @Test
    void aRestoredJobRejectsWhatItsVersionDidAndIsStillUnknown() {
        SchemaCatalog former =
                new SchemaCatalog(List.of(new GivenUp(1, "a"), new GivenUp(2, ""), new GivenUp(3, "a"), known(3, "s")));
        SchemaCatalog restored = new SchemaCatalog(former.restoredFrom("a"));

        assertThat(List.of(1, 2, 3)).map(id -> answer(restored, "", id)).containsExactly(REJECTS, WAITS, "s");
    }
}
