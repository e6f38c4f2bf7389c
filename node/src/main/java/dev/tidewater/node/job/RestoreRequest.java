package dev.tidewater.node.job;

import dev.tidewater.core.restore.Allowances;
import dev.tidewater.state.restore.Division;
import java.nio.file.Path;
import java.util.Set;
/// What an operator asks of a restore, beside the new job's settings.
///
/// @param url the savepoint's
/// @param shard which of the `shards` parts this machine restores, from 0
/// @param scratch a folder in which the state is sorted
/// @param droppedState the operators, and as `OPERATOR/STATE` the states, to leave out
/// @param isNewRegistry whether to leave out the savepoint's schemas

public record RestoreRequest(
        String url,
        int shard,
        int shards,
        Path scratch,
        Consent consent,
        Set<String> droppedState,
        Set<String> droppedParams,
        Allowances allowed,
        boolean isNewRegistry) {

    Division.Part part() {
        return new Division.Part(shard, shards);
    }
}
