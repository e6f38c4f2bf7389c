package dev.tidewater.core.model;

import java.util.Map;

/// The code and parameters that a configuration names, or that a version of the job has.
///
/// @param fingerprint equal for equal code, whenever that was built
public record Release(String fingerprint, Map<String, String> params) {
    /// What `apply` does about a job that exists.
    public enum Step {
        NOTHING,
        /// Nothing either, although the job's newest version is another.
        KEEP_NEWEST,
        UPGRADE
    }

    /// The step that has a job run this release.
    ///
    /// @param isNewestFormer whether its newest version was made before 0.7.0, when configurations
    ///     had to go on naming the first
    public Step stepFor(Release first, Release newest, boolean isNewestFormer) {
        if (equals(newest)) {
            return Step.NOTHING;
        }
        return isNewestFormer && equals(first) ? Step.KEEP_NEWEST : Step.UPGRADE;
    }
}
