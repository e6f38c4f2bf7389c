"""rdkafka.py KAFKA FOLDER RATE SEED PARTITIONING   is a second producer beside LastingClients, for the same vehicles.

It has librdkafka's defaults, but for idempotence, and for Java's partitioner where the job declares that.
It writes FOLDER/sent-rdkafka in the form of Row.java.
"""
import itertools, random, struct, sys, time
from pathlib import Path

from confluent_kafka import Producer

kafka, folder, rate, rng, partitioning = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3]), random.Random(sys.argv[4]), sys.argv[5]
settings = {"bootstrap.servers": kafka, "enable.idempotence": True} | ({"partitioner": "murmur2_random"} if partitioning == "java" else {})
numbers = itertools.count(1 << 40)


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def telemetry(vehicle):
    now_us = time.time_ns() // 1000
    signals = [(6, 2 * (500 * i + rng.randrange(40))) for i in range(8)]
    fields = [(1, next(numbers)), (2, now_us // 1000), (3, vehicle % 197), (4, 2000 * vehicle), *signals, (7, now_us)]
    return b"".join(varint(field << 3) + varint(value) for field, value in fields)


def note(error, record):
    place = (-1, -1, -1) if error else (record.partition(), -1 if record.offset() is None else record.offset(), record.timestamp()[1])
    sized = b"".join(struct.pack(">i", len(part)) + part for part in (record.key(), record.value()))
    sent.write(struct.pack(">biqqq", 0, *place, time.time_ns() // 1000) + sized + struct.pack(">i?", -1, False))


def stopped():
    return (folder / "stop").exists()


with open(folder / "sent-rdkafka", "wb") as sent:
    while not stopped():
        damage, producer = (folder / "damage").read_text(), Producer(settings)
        while not stopped() and (folder / "damage").read_text() == damage:
            for _ in range(rate // 50):
                vehicle = int(20_000 * rng.random() ** 3)
                producer.produce("fleet.telemetry", telemetry(vehicle), f"bil-å{vehicle}", on_delivery=note)
            producer.poll(0)
            time.sleep(0.02)
        producer.flush(60 if stopped() else 0)
        producer.purge()
        producer.flush()
