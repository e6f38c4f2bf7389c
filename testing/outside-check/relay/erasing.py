#!/usr/bin/python3
"""Erases keys from files as people write them, and looks for their bytes in the store once `erase --list` calls them gone.
It then restores an earlier savepoint on an empty Kafka, where they must stay erased. It takes the arguments of run.py."""
from asking import *

KEYS = {"bom": "Qz7bomXw41", "crlf": "Qz7crlfXw42", "utf": "Qz7Zoë Xw43", "hex": "Qz7hexXw44", "other stage": "Qz7stageXw45", "kept": "Qz7keptXw46"}
STAYING = {"other stage", "kept"}


class Erasing(Asking):
    def counts(self):
        """Sends each key one event, and returns the counts that answer."""
        producer, start, number = Producer(KAFKA | {"enable.idempotence": True}), len(self.live["first"]), next(self.numbers)
        for key in KEYS.values():
            producer.produce("in", str(number), key)
        producer.flush(PATIENCE)

        def answers():
            return {name: int(row.value.split()[1]) for name, key in KEYS.items() for row in self.live["first"][start:] if row.key == key}

        wait_for(lambda: len(answers()) == len(KEYS), PATIENCE)
        return answers()

    def expect(self, what, found, wanted):
        say(what, found)
        self.problems += [f"{what} {found}, and should be {wanted}"] * (found != wanted)

    def found_in(self, folder):
        found = set()
        for file in (self.cluster.folder / folder).rglob("*"):
            with contextlib.suppress(OSError):
                data = file.read_bytes()
                found |= {name for name, key in KEYS.items() if key.encode()[3:] in data}
        return found

    def erase_file(self, data, *more):
        (self.folder / "keys").write_bytes(data)
        return self.give("erase", "--from-file", self.folder / "keys", *more).returncode

    def record(self):
        cluster, self.numbers = self.cluster, itertools.count(8_000_000, 4)
        # By default, a standby may keep old files for half an hour.
        cluster.configure({"input-retention": "1m", "checkpoint-interval": "200ms"})
        sender = self.begin()
        self.recover()
        self.counts(), self.counts()
        earlier = self.savepoint()
        self.expect("before, the store has", wait_for(lambda: self.found_in("store"), PATIENCE) and self.found_in("store"), set(KEYS))
        refused = [self.erase_file(b""), self.erase_file("\n".join(map(str, range(100_001))).encode()),
                   self.erase_file(KEYS["kept"].encode("utf-16")), self.erase_file(KEYS["kept"].encode(), "--stage", "none")]
        self.expect("bad requests fail:", all(refused), True)
        self.erase_file("\ufeff{bom}\r\n\r\n{crlf}\r\n{utf}".format_map(KEYS).encode())
        self.give("erase", "--stage", "groups", KEYS["other stage"])
        self.during_faults(lambda: self.insist("erase", "--wait", "--hex", KEYS["hex"].encode().hex()))
        self.recover()

        def gone():
            listed = cluster.api("erasures")
            return listed and not any(each["lanesPending"] or each["lanesWithCopies"] or each["restorePoints"] for each in listed)

        began = time.time()
        self.expect("the copies are called gone:", bool(wait_for(gone, 420, 5)), True)
        say(f"after {time.time() - began:.0f} s:", cluster.command("erase", "--list").stdout)
        self.expect("the store has", self.found_in("store"), STAYING)
        self.expect("the logs have", self.found_in("logs"), set())
        after = {name: 3 if name in STAYING else 1 for name in KEYS}
        self.expect("the counts are", self.counts(), after)

        self.input_over.set(), sender.join(), self.over.set()
        self.kill(*NODES)
        for name in NODES + ["store"]:
            shutil.rmtree(cluster.folder / name)
        self.start(*BROKERS)
        say(cluster.command("create", "--from", earlier).stdout)
        self.start(*COORDINATORS, *WORKERS)
        threading.Thread(target=read, args=(["first"], self.live, threading.Event()), daemon=True).start()
        self.expect("after the restore, the counts are", self.counts(), after)
        return self.problems


main(Erasing)
