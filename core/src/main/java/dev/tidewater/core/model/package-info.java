/// The design's nouns (stage, lane, bin, writer), and how a job is laid out over topics.
@NullMarked
package dev.tidewater.core.model;

import org.jspecify.annotations.NullMarked;
