#!/usr/bin/python3
"""Follows docs/schema-registry.md with a mock registry. Producers keep bringing new schemas, while the registry and the nodes fail.
Each readable record must count once and in its key's order, and each other one must be rejected once."""
import argparse, collections, http.server, itertools, json, random, struct, sys, threading, time
from pathlib import Path
from confluent_kafka import Consumer, Producer, TopicPartition
from local import Cluster, expect, failures, within

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("release", type=Path)
parser.add_argument("folder", type=Path, help="a new folder")
parser.add_argument("--seed", type=int, required=True)
parser.add_argument("--base-port", type=int, default=7000)
parser.add_argument("--set", action="append", default=[])
args = parser.parse_args()
cluster, rng, ids = Cluster(args.release, args.folder, args.base_port), random.Random(args.seed), itertools.count(1)
schemas, subjects, mood = {}, {}, "well"
# By number: its key, and its note if it must count, None if it must be rejected, and a list of the note if it may do either.
sent, numbers = {}, itertools.count(1_000_000)


class Registry(http.server.BaseHTTPRequestHandler):
    def answer(self, code, body):
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        self.send_response(code)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body[:len(body) // 2] if mood == "cut short" else body)

    def do_GET(self):
        id = int(self.path.split("?")[0].split("/")[-1])
        match mood:
            case "down": return
            case "hanging": return within(60, lambda: mood != "hanging")
            case "failing": return self.answer(500, {"error_code": 50001, "message": "Error in the backend data store"})
            case "a login page": return self.answer(200, b"<html>Please sign in</html>")
            case "a proxy's 404": return self.answer(404, b"<html>Not found</html>")
        if mood == "lagging" or id not in schemas:
            return self.answer(404, {"error_code": 40403, "message": "Schema not found"})
        self.answer(200, {"schema": schemas[id]})

    def do_POST(self):
        schema = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["schema"]
        name = self.path.split("/")[2].split("?")[0], schema
        if mood == "down":
            return
        if self.path.split("?")[0].endswith("/versions") and name not in subjects:
            subjects[name] = next(ids)
            schemas[subjects[name]] = schema
        self.answer(*(200, {"id": subjects[name], "version": 1}) if name in subjects else (404, {"error_code": 40401, "message": "Subject not found"}))

    def log_message(self, *_):
        pass


def zigzag(number):
    number *= 2
    return bytes(number >> shift & 127 | 128 * (number >> shift > 127) for shift in range(0, max(number.bit_length(), 1), 7))


def new_schema(rng, register=True):
    """Returns an id, its schema, and a function from a number to a record and the note that the job must see."""
    id = next(ids)
    fields = [("number", rng.choice(["long", "int"]))] + rng.sample([("note", "string"), (f"extra{id}", "long"), ("more", "string")], rng.randrange(4))
    rng.shuffle(fields)
    name = "Refund" if register and rng.random() < 0.15 else "Payment"
    schema = json.dumps({"type": "record", "name": name, "fields": [{"name": field, "type": kind} for field, kind in fields]})
    schemas.update({id: schema} if register else {})

    def write(number):
        texts = {"note": f"n{id}", "more": "x"}
        body = b"".join(zigzag(len(texts[field])) + texts[field].encode() if field in texts else zigzag(number if field == "number" else 7) for field, _ in fields)
        return struct.pack(">bi", 0, id) + body, None if name == "Refund" else texts["note"] if ("note", "string") in fields else "none"
    return id, schema, write


def send(rng, write, fate=lambda note: note):
    number, key = next(numbers), f"key{rng.randrange(200)}"
    value, note = write(number)
    with sending:
        sent[number] = key, fate(note), value
        producer.produce("payments", value, key)  # Its default partitioner misplaces most records.


def load(rng):
    writers = [new_schema(rng)[2]]
    while not over.wait(0.02):
        if bringing and rng.random() < 0.01:
            writers.append(new_schema(rng)[2])
        send(rng, rng.choice(writers[-3:] + [rng.choice(writers)]) if rng.random() < 0.99 else lambda number: (b"no header %d" % number, None))


def read(topic):
    consumer = Consumer({"bootstrap.servers": cluster.kafka, "group.id": "unused", "enable.auto.commit": False, "enable.partition.eof": True,
                         "fetch.wait.max.ms": 1, "log_level": 0})  # Only an empty answer shows the end.
    left, records = set(consumer.list_topics(topic, 30).topics[topic].partitions), []
    consumer.assign([TopicPartition(topic, partition, 0) for partition in left])
    while left:
        for record in consumer.consume(1000, 0.1):
            left.discard(record.partition()) if record.error() else records.append((record.key().decode(), record.value()))
    consumer.close()
    return records


def caught_up(what):
    count = len(sent)
    expect(f"all is answered {what}", within(120, lambda: len(read("counts")) + len(read("registered.rejects")) >= count), problems())


def problems():
    return cluster.tidewater("status", check=False).stdout


def judge():
    (sink_id,), lines, wanted = subjects.values(), collections.defaultdict(list), collections.defaultdict(list)
    outputs = read("lines")
    for key, value in outputs:
        lines[key].append(value[6:].decode())
    expect("each output has the sink's id", all(value[:6] == struct.pack(">bi", 0, sink_id) + zigzag(len(value) - 6) for _, value in outputs))
    rejects, due = collections.Counter(read("registered.rejects")), collections.Counter()
    for number, (key, note, value) in sent.items():
        if isinstance(note, list):
            note = None if rejects[key, value] else note[0]
        wanted[key].append(f"{number} {note} {len(wanted[key]) + 1}") if note else due.update([(key, value)])
    wrong = [(key, [pair for pair in itertools.zip_longest(lines[key], wanted[key]) if pair[0] != pair[1]][:2]) for key in {*lines, *wanted} if lines[key] != wanted[key]]
    expect(f"{len(outputs)} outputs of {len(schemas)} schemas are right", not wrong, (len(wrong), wrong[:5]))
    expect(f"{rejects.total()} rejects are right", rejects == due, (rejects - due, due - rejects))
    expect("the later stage has counted each once", [int(value) for _, value in read("counts")] == list(range(1, len(outputs) + 1)))


server = http.server.ThreadingHTTPServer(("127.0.0.1", args.base_port + 90), Registry)
server.handle_error = lambda *_: None
threading.Thread(target=server.serve_forever, daemon=True).start()
over, sending, bringing = threading.Event(), threading.Lock(), True
sender = threading.Thread(target=load, args=(random.Random(args.seed + 1),), daemon=True)
try:
    jar = cluster.jar("Registered")
    cluster.up("--job", jar, "--workers=2", f"--set=registry=http://127.0.0.1:{args.base_port + 90}", *(f"--set={each}" for each in args.set))
    producer = Producer({"bootstrap.servers": cluster.kafka, "enable.idempotence": True, "log_level": 0})
    sender.start()
    for mood in rng.sample(["down", "hanging", "failing", "a login page", "a proxy's 404", "lagging", "cut short"], 7):
        was = mood
        send(rng, new_schema(rng)[2])
        time.sleep(rng.uniform(1, 4))
        cluster.tidewater("move", f"{rng.randrange(16)}-{rng.randrange(16, 32)}", "--to", f"worker-{rng.randrange(2)}", check=False)
        if rng.random() < 0.5:
            mood = "well"
        cluster.crash(victim := rng.choice(["worker-0", "worker-1", "coordinator", "worker"]))
        mood = "well"
        caught_up(f"after the registry was {was}, with a kill of {victim}")

    id, schema, write = new_schema(rng, register=False)
    for _ in range(20):
        send(rng, write, lambda _: None)
    expect("status names the id that the registry lacks", within(60, lambda: f"schema {id}" in problems()), problems())
    print(cluster.tidewater("schemas").stdout[-300:], cluster.tidewater("schemas", "give-up").stdout)
    cluster.crash("coordinator")
    caught_up("after an id was given up")
    schemas[id] = schema
    expect("status asks for an upgrade once the registry has that id", within(120, lambda: "upgrade" in problems()), problems())
    for _ in range(20):
        send(rng, write, lambda _: None)
    cluster.tidewater("upgrade", "--job", jar, "--wait")
    for _ in range(20):
        send(rng, write)
    caught_up("after the upgrade")

    # Here the registry returns just as its id is given up, so the records may go either way.
    mood, bringing, (id, schema, write) = "down", False, new_schema(rng)
    for _ in range(20):
        send(rng, write, lambda note: note and [note])
    time.sleep(3)
    threading.Timer(rng.uniform(0.5, 2), lambda: globals().update(mood="well")).start()
    print(cluster.tidewater("schemas", "give-up", id, check=False))
    cluster.crash("worker")
    caught_up("after a race with give-up")

    mood = "down"
    cluster.tidewater("node", "stop", "coordinator-0")
    cluster.crash("worker-0")
    caught_up("with no registry")
    cluster.verify()
    cluster.tidewater("savepoint", "--to", args.folder / "saved", "--final")
    restored = cluster.tidewater("up", "--from", args.folder / "saved", "--bins=48", check=False)
    expect("a restore needs no registry", not restored.returncode, restored.stdout + restored.stderr)
    if restored.returncode:
        mood = "well"
        cluster.tidewater("up", "--from", args.folder / "saved", "--bins=48")
    time.sleep(5)
    over.set()
    sender.join()
    expect("all input is confirmed", not producer.flush(60))
    caught_up("after the restore")
    time.sleep(5)
    judge()
finally:
    over.set()
    cluster.tidewater("down", check=False)
sys.exit(bool(failures))
