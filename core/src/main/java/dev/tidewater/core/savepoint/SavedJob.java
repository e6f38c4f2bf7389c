package dev.tidewater.core.savepoint;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Stage;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// What a savepoint holds, apart from the job's record and code.
///
/// @param timeMs see [SaveOrder]
/// @param stopped whether the job has stopped there, having sent nothing of that time or later
/// @param version the number of the version that was in force just before that time
/// @param upgrades all versions after the first, also those that had yet to begin
/// @param stages all but the bridges, which have no state.
/// @param ledgerEnd null unless it [#wasOffline]; then where the cluster's ledger ended, as it does until the job runs
public record SavedJob(
        String name,
        long timeMs,
        boolean stopped,
        int version,
        List<JobVersion> upgrades,
        List<SavedStage> stages,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long ledgerEnd) {
    public SavedJob(
            String name,
            long timeMs,
            boolean stopped,
            int version,
            List<JobVersion> upgrades,
            List<SavedStage> stages) {
        this(name, timeMs, stopped, version, upgrades, stages, null);
    }

    /// Whether it was taken while the job was down. It then has all that any lane had read, whatever its time.
    public boolean wasOffline() {
        return ledgerEnd != null;
    }

    public long items() {
        return shares().stream().mapToLong(Share::items).sum();
    }

    public long bytes() {
        return shares().stream().mapToLong(Share::bytes).sum();
    }

    /// The saved stage whose state a stage of some layout takes over. A table that is loaded again has none.
    public Optional<SavedStage> stageFor(Layout layout, Stage stage) {
        String wanted = SavedStage.nameOf(layout, stage);
        Restoration start = layout.spec().restoration();
        if (start != null
                && start.timeMs() == timeMs
                && stage.kind() == Stage.Kind.SOURCE
                && start.reloaded().contains(wanted)) {
            return Optional.empty();
        }
        return stages.stream()
                .filter(saved -> saved.kind() == stage.kind() && saved.name().equals(wanted))
                .findFirst();
    }

    /// The stage that a [Share] names, by the number that it had in the job.
    public SavedStage stage(int number) {
        return stages.stream()
                .filter(stage -> !stage.shares().isEmpty() && stage.number() == number)
                .findFirst()
                .orElseThrow();
    }

    public List<Share> shares() {
        return stages.stream().flatMap(stage -> stage.shares().stream()).toList();
    }
}
