package dev.tidewater.node.job;

import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Topic;
import dev.tidewater.internal.registry.Schemas;
import dev.tidewater.kafka.FenceSelfTest;
import dev.tidewater.kafka.TopicIdentity;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.rejects.RejectRetry;
import dev.tidewater.state.savepoint.SavepointWriter;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Removes a job that is down. The record goes last, so a deletion that was cut short is simply run again.
public final class JobDeletion {
    /// Only these folders are emptied, since a user may keep other things beside them. Resizes add the numbers.
    private static final Pattern FOLDERS = Pattern.compile("(lane-\\d+-\\d+|logbook)(\\.\\d+)?|resize-\\d+-.+"
            + "|amendments|brokers|erasures|extensions|home|restore|retention|schemas|versions");

    private final Topics kafka;
    private final JobRecord job;
    private final Layout layout;
    private final Set<Topic.Use> usersToo;
    private final @Nullable String store;

    /// @param kafka must not be bound to the job, since some of its topics may be gone
    /// @param usersToo whether the sources or the sinks go as well
    /// @param store null to leave it alone
    public JobDeletion(Topics kafka, JobRecord job, Layout layout, Set<Topic.Use> usersToo, @Nullable String store) {
        this.kafka = kafka;
        this.job = job;
        this.layout = layout;
        this.usersToo = usersToo;
        this.store = store;
    }

    /// The topics that are to go, ending with the record's. One that somebody has made anew is no longer the job's.
    public List<String> topics() {
        Stream<String> recorded = layout.topics().stream()
                .filter(topic -> !TopicClaims.isUsers(layout, topic) || usersToo.contains(topic.use()))
                .map(Topic::name)
                .filter(kafka::exists)
                .filter(name -> Optional.ofNullable(job.topics().get(name))
                        .filter(known -> known.id().equals(kafka.identify(name).id()))
                        .isPresent());
        return Stream.concat(
                        Stream.concat(leftByResizes().stream(), recorded),
                        Stream.of(
                                        Schemas.topicOf(job.name()),
                                        RejectRetry.topicOf(job.name()),
                                        FenceSelfTest.topic(job.name()),
                                        job.name() + ".job")
                                .filter(name -> !job.topics().containsKey(name)
                                        && !layout.existingTopics().contains(name))
                                .filter(kafka::exists))
                .toList();
    }

    /// Those that the store or the record has for the job's other layouts.
    private List<String> leftByResizes() {
        Map<String, TopicIdentity> known =
                new TreeMap<>(job.ofSuccessor().map(JobRecord::topics).orElse(Map.of()));
        try (CheckpointStore files = store == null ? null : CheckpointStore.attach(store)) {
            if (files != null && files.list(StoreClaim.FOLDER).contains(job.id())) {
                known.putAll(new StoredAmendments(files).topicsOfAllLayouts());
            }
        } catch (IOException e) {
            throw storeFailed(e);
        }
        known.keySet().removeAll(job.topics().keySet());
        return StoredAmendments.leftOf(known, kafka);
    }

    public void run() {
        new JobWrites(kafka, layout).demandStopped();
        List<String> leftovers = leftByResizes();
        List<String> topics =
                topics().stream().filter(name -> !leftovers.contains(name)).toList();
        try (CheckpointStore files = store == null ? null : CheckpointStore.attach(store)) {
            boolean isOwn = files != null && isOwn(files);
            // Only the store knows these, so they go before it.
            new TopicSetup(kafka).delete(leftovers);
            if (files != null && isOwn) {
                empty(files);
            }
            TopicClaims.unlabel(kafka, layout);
            new TopicSetup(kafka).delete(topics.subList(0, topics.size() - 1));
            new TopicSetup(kafka).delete(List.of(topics.getLast()));
            if (files != null) {
                files.removeIfEmpty();
            }
        } catch (IOException e) {
            throw storeFailed(e);
        }
    }

    private UserError storeFailed(IOException cause) {
        return new UserError(
                "Cannot empty the store %s: %s. Give the command again, with --keep-store if it is lost for good."
                        .formatted(store, cause.getMessage()),
                cause);
    }

    /// This comes before the topics go, since only the ledger proves whose store it is.
    private boolean isOwn(CheckpointStore files) throws IOException {
        if (!files.list(StoreClaim.FOLDER).contains(job.id())) {
            return false;
        }
        if (!StoreToken.isOf(kafka, files, job)) {
            throw new UserError(
                    ("The store %s was last used with other logs than these, so another copy of this cluster may need it."
                                    + " Nothing has been deleted. Add --keep-store to delete the job without its store.")
                            .formatted(store));
        }
        return true;
    }

    private void empty(CheckpointStore files) throws IOException {
        // Release 0.5.0 let a savepoint lie in the store's own place, where the two share the folder of code.
        boolean sparesCode = SavepointWriter.hasBegunIn(files);
        for (String folder : files.folders()) {
            if (FOLDERS.matcher(folder).matches() && !(sparesCode && folder.equals("versions"))) {
                files.deleteAll(folder, files.list(folder));
            }
        }
        files.deleteAll(StoreClaim.FOLDER, files.list(StoreClaim.FOLDER));
    }
}
