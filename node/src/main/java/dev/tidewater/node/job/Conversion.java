package dev.tidewater.node.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.internal.graph.JobEnvironment;
import java.util.Map;

/// What `tidewater migrate` has settled about the code of a job that Tidewater 0.1.0 created.
///
/// @param environment what its workers had, and it keeps
/// @param version the newest at the time, whose JSON may stay in the state for good
/// @param mendedJars for a later version's jar, the one that runs in its place, by their names in the store
/// @param hasPlainSets see [dev.tidewater.internal.graph.StoredJson#keepSetsPlain]; false if release 0.5.0 migrated it
public record Conversion(
        JobEnvironment environment,
        JobVersion version,
        Map<String, String> mendedJars,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasPlainSets) {}
