"""A mock schema registry that fails for seconds at a time, a producer that keeps bringing new schemas, and what must come of those."""
import collections, http.server, itertools, json, random, struct, threading, time

from model import compare

PORT = 7098


def zigzag(number):
    number *= 2
    return bytes(number >> shift & 127 | 128 * (number >> shift > 127) for shift in range(0, max(number.bit_length(), 1), 7))


class Registry(http.server.BaseHTTPRequestHandler):
    schemas = {}

    def do_GET(self):
        if time.time() % 17 < 4:
            code, body = 500, {"error_code": 50001, "message": "Error in the backend data store"}
        elif schema := self.schemas.get(int(self.path.split("?")[0].split("/")[-1])):
            code, body = 200, {"schema": schema}
        else:
            code, body = 404, {"error_code": 40403, "message": "Schema not found"}
        self.send_response(code)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def log_message(self, *_):
        pass


class Payments:
    def __init__(self, seed, producer):
        self.rng, self.producer, self.ids, self.numbers = random.Random(seed), producer, itertools.count(1), itertools.count(1_000_000)
        self.sent, self.withheld = collections.defaultdict(list), []
        server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT), Registry)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def new_schema(self):
        """Returns its id and its fields."""
        id = next(self.ids)
        fields = [("number", "long")] + self.rng.sample([("note", "string"), (f"extra{id}", "long")], self.rng.randrange(3))
        self.rng.shuffle(fields)
        return id, fields

    def register(self, id, fields):
        Registry.schemas[id] = json.dumps({"type": "record", "name": "Payment", "fields": [{"name": name, "type": kind} for name, kind in fields]})

    def pay(self, key, id, fields):
        number, note = next(self.numbers), f"n{id}" if ("note", "string") in fields else "none"
        body = b"".join(zigzag(len(note)) + note.encode() if name == "note" else zigzag(number) for name, _ in fields)
        self.producer.produce("payments", struct.pack(">bi", 0, id) + body, key)
        self.producer.poll(0)
        self.sent[key].append(f"{number} {note} {len(self.sent[key]) + 1}")

    def send(self, over):
        schemas = []
        for turn in itertools.count():
            if turn % 200 == 0:
                schemas.append(self.new_schema())
                self.register(*schemas[-1])
            self.pay(f"p{self.rng.randrange(100)}", *self.rng.choice([schemas[-1], self.rng.choice(schemas)]))
            if over.wait(0.05):
                return

    def withhold(self):
        """Sends payments of a schema that the registry lacks, each with a new key, and returns that schema."""
        schema = self.new_schema()
        for _ in range(40):
            self.withheld.append(f"r{len(self.withheld)}")
            self.pay(self.withheld[-1], *schema)
        return schema

    def faults(self, lines, rejects):
        """Each withheld payment is rejected once, and counts once when it is sent again."""
        return [*compare("lines", self.sent, [row._replace(value=row.value.rpartition(" ")[0]) for row in lines]),
                *["other payments are rejected than were withheld"] * (sorted(row.key for row in rejects) != sorted(self.withheld))]
