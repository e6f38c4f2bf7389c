package dev.tidewater.node.job;

import dev.tidewater.node.config.UserError;
import dev.tidewater.state.savepoint.SavepointWriter;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/// An empty file in the store, named by the job's id. Two jobs in one store would collect each other's checkpoints.
final class StoreClaim {
    static final String FOLDER = CheckpointStore.JOB_FOLDER;
    private static final String PROBE = "probe";
    /// Like any temporary file, a bid is no claim.
    private static final String BID = ".bid.tmp";

    private StoreClaim() {}

    /// Sees that the store can be written, and that no job or savepoint has it, before its URL is recorded for good.
    static void checkFree(String url) {
        try (CheckpointStore store = CheckpointStore.open(url)) {
            demandOnly(store, url, PROBE);
            if (SavepointWriter.hasBegunIn(store)) {
                throw new UserError(
                        "The store " + url + " holds a savepoint. Give the job a directory or prefix of its own.");
            }
            store.put(FOLDER, PROBE, _ -> {});
            store.delete(FOLDER, PROBE);
        } catch (IOException | IllegalArgumentException e) {
            throw unusable(url, e);
        }
    }

    static void claim(String url, String job) {
        try (CheckpointStore store = CheckpointStore.open(url)) {
            claim(store, url, job);
        } catch (IOException e) {
            throw unusable(url, e);
        }
    }

    /// A store has no atomic step, so each claimant first leaves a bid, and then looks for others. Of two jobs, at
    /// least one sees the other's bid, or the claim that is written before a bid is taken back.
    static void claim(CheckpointStore store, String url, String job) throws IOException {
        if (demandOnly(store, url, job).contains(job)) {
            return;
        }
        String bid = job + "." + UUID.randomUUID() + BID;
        store.put(FOLDER, bid, _ -> {});
        try {
            if (store.list(FOLDER).stream().anyMatch(name -> name.endsWith(BID) && !name.startsWith(job + "."))) {
                throw taken(url);
            }
            demandOnly(store, url, job);
            store.put(FOLDER, job, _ -> {});
        } finally {
            store.delete(FOLDER, bid);
        }
    }

    /// For a job that has run, whose store must be the one that holds its checkpoints.
    static void demand(String url, String job) {
        String advice = "Check that it is mounted. If it is lost for good, see docs/guarantees.md.";
        try (CheckpointStore store = CheckpointStore.attach(url)) {
            if (!demandOnly(store, url, job).contains(job)) {
                throw new UserError("The store %s lacks the file %s/%s. %s".formatted(url, FOLDER, job, advice));
            }
        } catch (IOException e) {
            throw new UserError("Cannot read the store %s: %s. %s".formatted(url, e.getMessage(), advice), e);
        }
    }

    private static List<String> demandOnly(CheckpointStore store, String url, String job) throws IOException {
        // A folder's marker in S3 has no name, and a write that was cut short leaves a temporary file.
        List<String> claims = store.list(FOLDER).stream()
                .filter(name -> !name.isEmpty() && !name.endsWith(".tmp"))
                .toList();
        if (!List.of(job, PROBE).containsAll(claims)) {
            throw taken(url);
        }
        return claims;
    }

    private static UserError taken(String url) {
        return new UserError(
                "The store " + url + " belongs to another job. Give each job a directory or prefix of its own.");
    }

    private static UserError unusable(String url, Exception cause) {
        return new UserError(
                "Cannot use the store %s: %s. Check its address and permissions.".formatted(url, cause), cause);
    }
}
