#!/usr/bin/python3
"""Runs Asking.java on three brokers, with the arguments of run.py. Each round pauses workers, so that standbys hedge, and then strikes
the late owner, another worker or the leader. Meanwhile it erases keys, moves bins, and takes the next step that STEPS names.
With --old it first replaces each node of Relay.java under such faults, and then adds the calls by an upgrade."""
import concurrent.futures, http.server, os, sys
sys.dont_write_bytecode, os.environ["OUTSIDE_CHECK_BROKERS"] = True, "3"
from run import *
import asking_model

STEPS = os.environ.get("STEPS", "rest,upgrade,savepoint,more_bins,rest,restore,more_lanes").split(",")


class Service(http.server.BaseHTTPRequestHandler):
    """Never gives an answer twice. Some attempts fail, and some outlast their time-out."""
    attempts, answers = [], itertools.count(1)

    def do_GET(self):
        number, id = self.path[1:].split("?", 1)
        answer = next(self.answers)
        self.attempts.append((int(number), id, answer))
        time.sleep(2.5 if answer % 41 == 0 else answer % 7 * 0.05)
        with contextlib.suppress(OSError):
            self.send_response(500 if answer % 11 == 0 else 200)
            self.end_headers()
            self.wfile.write(str(answer).encode())

    def log_message(self, *_):
        pass


class Asking(Run):
    JOBS = ["Relay"] if args.old else ["Asking", "Relay"]

    def __init__(self, folder):
        super().__init__(folder)
        self.done = {"erasures": [], "savepoints": [], "attempts": Service.attempts, "askingMs": 0}
        self.lanes, self.unerased, self.hedges = 4, [f"k{n}" for n in self.rng.sample(range(300), 300)], {}
        self.stores, self.savepoints = folder, []
        model.SINKS += [] if args.old else ["asked"]
        http.server.ThreadingHTTPServer.request_queue_size = 1000
        threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 7099), Service).serve_forever, daemon=True).start()

    def place(self, rng, number):
        """For 20 s in 40, keys that end in 3 or 7 go to any partition. They get no number whose count stays hidden."""
        while (key := f"k{int(1500 * rng.random() ** 2)}")[-1] in "37" and number % 4 == 3:
            pass
        return key, rng.randrange(4) if key[-1] in "37" and time.time() % 40 < 20 else home(key)

    def give(self, *words):
        done = self.cluster.command(*map(str, words), timeout=4 * PATIENCE)
        say(f"  {words[0]} ({done.returncode}):", done.stdout.strip()[:250].replace("\n", " "))
        return done

    def insist(self, *words):
        if not wait_for(lambda: not self.give(*words).returncode, PATIENCE, 3):
            raise TimeoutError(f"{words} did not succeed")

    def count_hedges(self):
        for topic in Producer(KAFKA).list_topics(timeout=30).topics:
            if topic.startswith("relay.ledger"):
                records = subprocess.run(["kcat", "-Cqe", "-b", addresses(BROKERS, 0), "-t", topic], capture_output=True, timeout=60).stdout
                self.hedges[topic] = max(self.hedges.get(topic, 0), records.count(b'"type":"Hedged"'))
        say("  hedges so far:", self.hedges)

    def erase(self, *more):
        """A command that fails may have erased all the same, so the list of erasures decides."""
        keys, self.unerased = self.unerased[:12], self.unerased[12:]
        self.give("erase", *keys, *more)
        return [[key for key in keys if home(key, self.lanes) == lane] for lane in range(self.lanes)]

    def note_erasure(self, lanes):
        listed = wait_for(lambda: (answer := self.cluster.api("erasures", timeout=10)) is not None and [answer], PATIENCE)[0]
        newest_ms = max((time_ms for time_ms, _ in self.done["erasures"]), default=0)
        self.done["erasures"] += [(each["timeMs"], lanes) for each in listed if each["timeMs"] > newest_ms]

    def rest(self):
        pass

    def upgrade(self):
        self.insist("upgrade", "--param", f"release={time.time_ns()}", "--wait")

    def savepoint(self, *more):
        place = self.stores / f"savepoint-{time.time_ns()}"
        self.insist("savepoint", "--to", place, *more)
        runs = wait_for(lambda: self.cluster.api("savepoints"), PATIENCE)["runs"]
        self.savepoints.append((next(run["timeMs"] for run in runs if place.name in run["url"] and run["state"] == "WHOLE"), place))
        return place

    def saved_counts(self, place):
        dump = subprocess.run([args.release / "bin/tidewater", "savepoint", "dump", place, "--operator", "count-0"], stdout=subprocess.PIPE, check=True)
        return {item["key"]: int(item["value"]) for item in map(json.loads, dump.stdout.splitlines()) if item["kind"] == "value"}

    def restore(self):
        self.final = self.savepoint("--final")

    def start_from_final(self):
        self.kill(*COORDINATORS, *WORKERS)
        self.cluster.configure({"store": self.stores / f"store-{time.time_ns()}", "lanes": self.lanes, "bins": int(self.cluster.settings["bins"]) + 8})
        self.insist("create", "--from", self.final)
        self.start(*COORDINATORS, *WORKERS)

    def more_bins(self):
        self.insist("resize", "--bins", 64, "--exchange-bins", 12, "--wait")

    def more_lanes(self):
        self.insist("resize", "--lanes", 8, "--wait")
        self.lanes = 8

    def pauses(self):
        rng, cluster = self.rng, self.cluster
        for _ in range(5):
            with self.paused(name := rng.choice(WORKERS)):
                time.sleep(seconds := 0.1 * 9 ** rng.random())
            say(f"  paused {name} for {seconds:.2f} s")
            time.sleep(rng.uniform(0.2, 1.5))
        owner, other, third = rng.sample(WORKERS, 3)
        leader = (cluster.api("leader") or {}).get("leader") or COORDINATORS[0]
        with contextlib.ExitStack() as blows:
            if args.sick:
                blows.enter_context(self.sick(patient := rng.choice([owner, owner, other])))
                say("  sick:", patient)
            if rng.random() < 0.5:
                self.hand_on(rng.choice(WORKERS), f"&plannedMs={int(time.time() * 1000) + 3000}")
                time.sleep(rng.uniform(2.3, 3))
            how = rng.choice(["pause", "pause", "pause, then kill", "pause, then empty", "slow", "cut", "cut"])
            say(f"  {how} {owner}")
            with contextlib.ExitStack() as late:
                ways, peers = rng.choice([["out"], ["in"], ["in", "out"]]), rng.choice([BROKERS, COORDINATORS, BROKERS + COORDINATORS])
                late.enter_context(cluster.cut(owner, peers, ways) if how == "cut" else
                                   aimed.throttled(cluster, owner) if how == "slow" else self.paused(owner))
                time.sleep(rng.uniform(0.15, 0.9))
                for name in rng.choice([[], [other], [other], [leader], [other, leader], [rng.choice(BROKERS)]]):
                    blows.enter_context(self.blow(rng.choice(["kill", "pause", "empty"]), name))
                if "then" in how:
                    blows.enter_context(self.down(owner, "empty" if "empty" in how else "kept"))
                time.sleep(seconds := rng.choice([0.1, 0.5, 2, 5, 20]))
            say(f"  that lasted {seconds} s")
            time.sleep(rng.uniform(0, 2))

    def during_faults(self, *steps):
        """Returns what the steps return. Faults may delay those, so none begins after a minute."""
        with concurrent.futures.ThreadPoolExecutor(1) as operator:
            results = operator.submit(lambda: [step() for step in steps])
            calm = time.time() + 60
            self.pauses()
            while not results.done() and time.time() < calm:
                self.pauses()
            return results.result()

    def settle(self):
        self.recover()
        self.cluster.api("rebalance", "POST")
        wait_for(lambda: (self.cluster.api("status") or {}).get("binsWithoutStandby") == 0, 20)
        self.count_hedges()
        for problem in (self.cluster.api("status") or {}).get("problems", []):
            say("  status:", problem)
            self.problems += [problem] * ("determin" in str(problem))

    def roll(self):
        for name in self.rng.sample(NODES, len(NODES)):
            self.replace(name)
            self.recover()
            if name in WORKERS:
                self.pauses()
                self.recover()
        self.cluster.release = args.release
        self.during_faults()
        self.settle()
        self.insist("upgrade", "--job", build(self.folder / "new", ["Asking", "Relay"], args.release), "--wait")
        self.done["askingMs"] = wait_for(lambda: self.cluster.api("versions"), PATIENCE)[-1]["fromMs"]
        threading.Thread(target=read, args=(["asked"], self.live, self.over), daemon=True).start()
        model.SINKS = [*model.SINKS, "asked"]

    def strike(self):
        if args.old:
            self.roll()
        self.settle()
        for step in itertools.islice(itertools.cycle(STEPS), args.rounds):
            say("round with", step)
            erased, _ = self.during_faults(self.erase, getattr(self, step))
            self.note_erasure(erased)
            if step == "restore":
                self.start_from_final()
            self.settle()

    def judge(self, log, tenures):
        self.done["savepoints"] = [(time_ms, self.saved_counts(place)) for time_ms, place in self.savepoints]
        (self.folder / "done.json").write_text(json.dumps(self.done | {"live": self.live, "confirmed": self.confirmed}))
        say(len(self.done["erasures"]), "erasures,", len(self.done["savepoints"]), "savepoints,", len(Service.attempts), "attempts,", sum(self.hedges.values()), "hedges")
        return asking_model.faults(log, self.live, self.confirmed, tenures, self.done)


if __name__ == "__main__":
    main(Asking)
