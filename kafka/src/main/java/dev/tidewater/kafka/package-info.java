/// The log on Apache Kafka: a batch-level client, the fence, and the topics of a job.
@NullMarked
package dev.tidewater.kafka;

import org.jspecify.annotations.NullMarked;
