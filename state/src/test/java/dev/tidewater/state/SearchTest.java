package dev.tidewater.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CellSearch;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.StateBackend.Capture;
import dev.tidewater.core.state.StateBackend.Urgency;
import dev.tidewater.state.format.Manifest;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.store.StoreClient;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Finding some of a bin's cells, and ridding the store of them.
class SearchTest extends OnFakeTime {
    private static final byte[] SECRET = "what has to go".getBytes(ISO_8859_1);

    private static final Set<String> WANTED = IntStream.range(0, 100)
            .mapToObj(number -> textOf(Driver.key(number * 100)))
            .collect(Collectors.toSet());

    private static String textOf(Slice name) {
        return new String(name.toArray(), ISO_8859_1);
    }

    private static boolean isWanted(Slice name, Slice value) {
        return WANTED.contains(textOf(name));
    }

    private static Set<String> removeAll(Driver driver, BinState bin, CellSearch search) {
        Set<String> names = new HashSet<>();
        driver.await(() -> {
            for (Slice name; (name = search.peek()) != null; search.advance()) {
                names.add(textOf(name));
                bin.remove(name);
            }
            return search.isOver();
        });
        search.close();
        return names;
    }

    @Test
    void itFindsCellsInFilesInMemoryAndThoseWrittenSince() throws IOException {
        Driver driver = boot(disk, 2 * MIB);
        BinState bin = driver.filled(0, 9_000, 500);
        assertThat(driver.get(bin, 9_900)).isNull(); // Memory may now say that it is absent.

        CellSearch search = bin.search(SearchTest::isWanted);
        driver.pass(1_000);
        IntStream.range(9_000, 10_000).forEach(key -> driver.put(bin, key, new byte[0]));

        assertThat(removeAll(driver, bin, search)).isEqualTo(WANTED);
        assertThat(driver.get(bin, 100)).isNull();
        assertThat(driver.get(bin, 101)).isNotNull();
    }

    @Test
    void itReadsTheStoreForABinThatHasYetToBeCopied() throws IOException {
        Driver first = boot(disk, 2 * MIB);
        CheckpointId id = first.checkpoint(List.of(first.filled(0, 10_000, 500)));
        Driver second = boot(otherDisk, 2 * MIB);
        second.backend.setCopyRate(1);
        BinState bin = second.restore(id, 0, Urgency.PACED);

        assertThat(removeAll(second, bin, bin.search(SearchTest::isWanted))).isEqualTo(WANTED);
        assertThat(bin.missingBytes()).isPositive();
    }

    @Test
    void noFileOfARepackedCheckpointHasWhatWasCompactedAway() throws IOException {
        Driver driver = boot(disk, 2 * MIB);
        BinState bin = driver.filled(0, 20, 20);
        BinState neighbour = driver.filled(1, 100, 20);
        driver.put(bin, 0, SECRET);
        driver.checkpoint(List.of(bin, neighbour));
        removeAll(driver, bin, bin.search(SearchTest::isWanted));
        assertThat(filesOf(driver.checkpoint(List.of(bin, neighbour)))).contains(textOf(Slice.of(SECRET)));

        bin.compact();
        driver.await(bin::isCompacted);
        assertThat(filesOf(driver.checkpoint(List.of(bin, neighbour))))
                .as("the file that the neighbour shares")
                .contains(textOf(Slice.of(SECRET)));
        CheckpointId id = driver.nextId();
        driver.await(driver.backend.checkpoint(
                Driver.LANE,
                id,
                List.of(
                        new Capture(0, bin, () -> new byte[0]).repacked(),
                        new Capture(1, neighbour, () -> new byte[0]).repacked())));

        assertThat(filesOf(id)).doesNotContain(textOf(Slice.of(SECRET)));
        driver.assertFilled(driver.restore(id, 1, Urgency.NOW), 100, 20);
    }

    /// All bytes of the files that a checkpoint names.
    private String filesOf(CheckpointId id) throws IOException {
        Manifest manifest = StoreClient.readManifest(store, Driver.LANE, id);
        StringBuilder all = new StringBuilder();
        for (StoreFile file : manifest.bins().values().stream()
                .flatMap(Manifest.Entry::pieces)
                .map(piece -> piece.place().file())
                .distinct()
                .toList()) {
            all.append(textOf(Slice.of(store.get(StoreFile.folder(Driver.LANE), file.name()))));
        }
        return all.toString();
    }
}
