package dev.tidewater.kafka;

/// Fetched bytes are not a record batch that this client can read.
final class DamagedBatchException extends RuntimeException {
    DamagedBatchException(String message) {
        super(message);
    }
}
