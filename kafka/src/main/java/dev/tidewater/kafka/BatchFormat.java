package dev.tidewater.kafka;

import java.util.zip.CRC32C;

/// Where the fields of a Kafka record batch (format 2) lie.
///
/// ```
/// batch:  base offset 8 | length 4 | leader epoch 4 | magic 1 | CRC 4 | attributes 2 | last offset delta 4 |
///         first time 8 | max time 8 | producer id 8 | producer epoch 2 | first sequence 4 | count 4 | records
/// record: length | attributes 1 | time delta | offset delta | key | value | header count | (name | value)...
/// ```
/// A record's numbers are zigzag varints, and its byte strings follow their length, which is -1 for null.
final class BatchFormat {
    static final int LENGTH = 8;
    /// The length counts the bytes from here on.
    static final int LEADER_EPOCH = 12;

    static final int MAGIC = 16;
    static final int CRC = 17;
    /// The CRC covers the bytes from here on.
    static final int ATTRIBUTES = 21;

    static final int LAST_OFFSET_DELTA = 23;
    static final int FIRST_TIME = 27;
    static final int MAX_TIME = 35;
    static final int PRODUCER_ID = 43;
    static final int PRODUCER_EPOCH = 51;
    static final int FIRST_SEQUENCE = 53;
    static final int COUNT = 57;
    static final int RECORDS = 61;

    static final byte VERSION = 2;
    static final int CODEC_BITS = 0x07;
    static final int APPEND_TIME_BIT = 0x08;
    static final int TRANSACTIONAL_BIT = 0x10;
    static final int CONTROL_BIT = 0x20;

    private BatchFormat() {}

    static int checksum(byte[] bytes, int batchStart, int batchEnd) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, batchStart + ATTRIBUTES, batchEnd - batchStart - ATTRIBUTES);
        return (int) crc.getValue();
    }
}
