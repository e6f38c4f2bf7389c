/// Apache Kafka brokers that Tidewater starts itself, each as a process of its own.
@NullMarked
package dev.tidewater.broker;

import org.jspecify.annotations.NullMarked;
