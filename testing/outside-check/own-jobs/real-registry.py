#!/usr/bin/python3
"""Follows docs/schema-registry.md with a real registry, which must be empty and on loopback. Every input must count once."""
import argparse, collections, itertools, json, struct, sys, urllib.request
from pathlib import Path
from confluent_kafka import Consumer, Producer, TopicPartition
from local import Cluster, expect, failures, within

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("release", type=Path)
parser.add_argument("folder", type=Path, help="a new folder")
parser.add_argument("registry", help="its address")
parser.add_argument("--base-port", type=int, default=7000)
args = parser.parse_args()
cluster, numbers, wanted, editions = Cluster(args.release, args.folder, args.base_port), itertools.count(1), collections.Counter(), itertools.count()
sent = 0


def ask(path, body=None, method=None):
    request = urllib.request.Request(args.registry + path, body and json.dumps(body).encode(), {"Content-Type": "application/vnd.schemaregistry.v1+json"}, method=method)
    with urllib.request.urlopen(request, timeout=60) as answer:
        return json.load(answer)


def varint(number):
    return bytes(number >> shift & 127 | 128 * (number >> shift > 127) for shift in range(0, max(number.bit_length(), 1), 7))


def long_in(data):
    return sum((byte & 127) << 7 * place for place, byte in enumerate(data)) >> 1


def register_avro():
    """Its records have an int, and another field before it."""
    fields = [{"name": f"extra{next(editions)}", "type": "string", "default": ""}, {"name": "number", "type": "int"}]
    return ask("/subjects/payments-value/versions", {"schema": json.dumps({"type": "record", "name": "Payment", "fields": fields})})["id"]


def register_protobuf():
    text = f'syntax = "proto3";\nmessage Other{next(editions)} {{ string text = 1; }}\nmessage Int64Value {{ int64 value = 1; }}\n'
    return ask("/subjects/numbers-value/versions", {"schema": text, "schemaType": "PROTOBUF"})["id"]


def send(topic, id, count=50):
    global sent
    for number in itertools.islice(numbers, count):
        body = b"\2x" + varint(2 * number) if topic == "payments" else b"\2\2\x08" + varint(number)
        producer.produce(topic, struct.pack(">bi", 0, id) + body, f"key{number % 20}")
        wanted[f"key{number % 20}"] += number
    sent += count
    producer.flush(60)


def read(topic):
    consumer = Consumer({"bootstrap.servers": cluster.kafka, "group.id": "unused", "enable.partition.eof": True, "fetch.wait.max.ms": 1, "log_level": 0})
    left, records = set(consumer.list_topics(topic, 30).topics[topic].partitions), []
    consumer.assign([TopicPartition(topic, partition, 0) for partition in left])
    while left:
        for record in consumer.consume(1000, 0.1):
            left.discard(record.partition()) if record.error() else records.append((record.key().decode(), record.value()))
    consumer.close()
    return records


def judge(what):
    within(180, lambda: len(read("sums")) >= sent)
    sums = read("sums")
    expect(f"{sent} inputs have counted once {what}", len(sums) == sent and {key: long_in(value[5:]) for key, value in sums} == wanted, (len(sums), status()))
    return json.loads(ask(f"/schemas/ids/{struct.unpack('>bi', sums[-1][1][:5])[1]}")["schema"])["fields"][0]["name"]


def status():
    return cluster.tidewater("status", check=False).stdout


try:
    cluster.up("--job", cluster.jar("Mixed"), "--workers=2", f"--set=registry={args.registry}")
    producer = Producer({"bootstrap.servers": cluster.kafka, "enable.idempotence": True, "log_level": 0})
    for _ in range(20):
        send("payments", register_avro())
        send("numbers", last := register_protobuf())
    expect("the registry knows the sink's id", judge("under 40 new schemas") == "sum")

    send("payments", last + 1)
    expect("status names an id that the registry lacks", within(120, lambda: "the registry has no such id" in status()), status())
    expect("the registry hands that id out next", register_avro() == last + 1)
    judge("after their schema has come")

    send("payments", last + 2)
    within(120, lambda: cluster.tidewater("schemas", "give-up", last + 2, check=False).returncode == 0)
    expect("an id that is given up has its records rejected", within(120, lambda: len(read("mixed.rejects")) == 50), status())
    expect("the registry hands that id out next", register_avro() == last + 2)
    cluster.tidewater("upgrade", "--param=field=sum", "--wait")
    expect("an upgrade finds its schema in the subject", ask("/subjects/sums-value/versions") == [1])
    cluster.tidewater("rejects", "retry")
    judge("after `rejects retry`")

    ask("/config/sums-value", {"compatibility": "BACKWARD"}, "PUT")
    refused = cluster.tidewater("upgrade", "--param=field=total", check=False)
    expect(f"an incompatible sink is refused: {refused.stderr.strip()}", refused.returncode)
    ask("/config/sums-value", {"compatibility": "NONE"}, "PUT")
    cluster.tidewater("upgrade", "--param=field=total", "--wait")
    cluster.crash("")
    for _ in range(5):
        send("payments", register_avro())
    expect("the sink has its new schema", judge("after an upgrade and a crash") == "total")
    cluster.verify()

    added = cluster.tidewater("upgrade", "--param=protobuf-sink=1", "--wait", check=False)
    print("A Protobuf sink is", f"refused: {added.stderr.strip()}" if added.returncode else "taken.")
    send("numbers", last)
    judge("after that")
finally:
    cluster.tidewater("down", check=False)
sys.exit(bool(failures))
