package dev.tidewater.core.log;

/// A replica of an outside topic on a broker that Kafka lists as dead, and for which it therefore gives no address.
public record DeadReplica(String topic, int broker) {}
