package dev.tidewater.core.coordinator.view;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Where a key lives.
///
/// @param bin its number within the stage
/// @param worker null while the bin has no owner
/// @param generation of the owner's tenure, or 0
/// @param values each state, or null if the owner did not answer or is behind
/// @param timeMs the values reflect all input before this logical time; 0 if it is not known
public record KeyView(
        int stage,
        int lane,
        int bin,
        @Nullable String worker,
        int generation,
        @Nullable Map<String, JsonNode> values,
        long timeMs) {}
