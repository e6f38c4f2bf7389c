#!/usr/bin/env python3
"""Runs the fleet job under load and moves, through overlapping crashes, slow nodes, wrong clocks and lost logs.

It does so with each partitioning in turn, and Verdict.java holds what stock clients saw against the promises.
It exits with 0 if all were kept, 1 if one was broken, and 2 if the run could not be made. The record is kept unless
it exits with 0. It needs root, for a network namespace of its own, and nft, gcc, kcat, confluent_kafka and a JDK 25 in JAVA_HOME.
"""
import argparse, contextlib, itertools, json, random, shutil, subprocess, sys, tempfile, threading, time, traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGCONT, SIGSTOP, SIGTERM, signal

sys.dont_write_bytecode = True
import aimed, handovers, life
from aimed import PATIENCE
from nodes import BROKERS, COORDINATORS, HERE, NODES, WORKERS, Cluster, addresses, isolate, wait_for

# The partitions that may go back, of which a loss takes one or two. With "all", the brokers' whole disks do.
# So they do with "power", which also kills every node, so that only the store knows what there was.
# The braces stand for the suffix of a later layout's topics.
LOSSES = {
    "power": [],
    "all": [],
    "source": [f"fleet.telemetry-{i}" for i in range(4)],
    "sink": [f"fleet.scores-{i}" for i in range(4)],
    "exchange": ["fleet.exchange.*[a-z]{}-0", "fleet.exchange.*[a-z]{}-1"],
    "ledger": [f"fleet.ledger{{}}-{i}" for i in range(5)],
    "plans": ["fleet.ledger{}-0"],
}
# A wipe is a kill after which the node's disk is empty. After a rewind, it is some seconds old.
CRASHES = [*itertools.product(["kill", "pause", "cut", "slow"], ["worker", "leader", "broker"]), ("wipe", "worker"), ("rewind", "worker")]

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("release", type=lambda path: Path(path).resolve(), help="an unpacked release")
parser.add_argument("seed", type=int)
parser.add_argument("--partitioning", nargs="+", choices=["any", "java"], default=["any", "java"])
parser.add_argument("--lose", nargs="*", choices=LOSSES, help="the logs to lose; by default one with input and one without")
parser.add_argument("--life", nargs="+", choices=life.STEPS, default=[], help="what to do to the job, in this order, before logs are lost")
parser.add_argument("--clocks", type=int, default=1, choices=[0, 1, 2], help="how many are wrong at a time")
parser.add_argument("--crashes", type=int, default=2, help="how many kills, pauses and cuts there are at a time")
parser.add_argument("--aim", choices=aimed.SETTINGS, help="replace all faults and moves by a scene of aimed.py")
parser.add_argument("--rate", type=int, default=2000, help="events a second from the Java producer; librdkafka adds a quarter")
parser.add_argument("--retention", type=int, default=86400, help="input-retention in seconds")
parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting of the cluster")
parser.add_argument("--keep", action="store_true", help="keep the record of a good run too")
args = parser.parse_args()


def now_ms():
    return int(time.time() * 1000)


class Run:
    def __init__(self, folder, partitioning):
        self.folder, self.partitioning = folder, partitioning
        # Every wrong clock meets some rounds of the leader's trimming, and of Kafka's retention and expiry of producers.
        settings = {"input-retention": f"{args.retention}s", "cleanup-interval": "3s", "broker.log.retention.check.interval.ms": 3000,
                    "broker.log.initial.task.delay.ms": 1000, "broker.producer.id.expiration.check.interval.ms": 3000}
        settings |= {"param.partitioning": "java"} if partitioning == "java" else {}
        settings |= aimed.SETTINGS.get(args.aim, {})
        self.cluster = Cluster(args.release, folder / "cluster", settings | dict(s.split("=", 1) for s in args.set))
        self.over, self.problems, self.counts = threading.Event(), [], Counter()
        self.phase, self.plans, self.suffix = "with no loss", {}, ""
        # The layouts after the first, and what the job had before each resize.
        self.layouts, self.former = [], []
        self.lanes, self.bins, self.calmed, self.living = 4, 128, False, bool(args.life)
        self.pool, self.tasks = ThreadPoolExecutor(16), []
        # A node has one crash at a time, and so have the brokers together.
        self.locks = {name: threading.Lock() for name in NODES} | dict.fromkeys(BROKERS, threading.Lock())

    def say(self, *words):
        line = time.strftime("%T ", time.gmtime()) + " ".join(map(str, words)) + "\n"
        print(line, end="", flush=True)
        with open(self.folder / "story", "a") as story:
            story.write(line)

    def note(self, file, *items):
        with open(self.folder / file, "a") as lines:
            lines.writelines(json.dumps(item) + "\n" for item in items)

    def random(self, use):
        return random.Random(f"{args.seed} {self.partitioning} {use}")

    def choose(self, rng, role):
        drawn = rng.choice({"worker": WORKERS, "broker": BROKERS, "leader": COORDINATORS}[role])
        return role == "leader" and (self.cluster.api("leader", timeout=1) or {}).get("leader") or drawn

    def kill(self, *names):
        self.problems += [f"{name} stopped by itself" for name in self.cluster.kill(*names)]

    def aside(self, *call):
        self.tasks.append(self.pool.submit(*call))
        return self.tasks[-1]

    @contextlib.contextmanager
    def holding(self, *names):
        """Keeps other crashes away from these nodes."""
        with contextlib.ExitStack() as held:
            for name in names:
                held.enter_context(self.locks[name])
            yield

    @contextlib.contextmanager
    def calm(self):
        """No crash or wrong clock begins meanwhile. Bins go on moving."""
        self.say("calm begins")
        self.calmed = True
        try:
            yield
        finally:
            self.calmed = False
            self.say("calm ends")

    def waited_for(self, test):
        return wait_for(lambda: self.over.is_set() or test(), PATIENCE)

    def status(self):
        status = self.cluster.api("status")
        if status:
            self.note("statuses", {"atMs": now_ms()} | {field: status[field] for field in ("leader", "running", "problems", "movesPending")})
        return status

    def settled(self):
        status = self.status()
        return (status and status["running"] and not status["movesPending"]
                and all(worker["alive"] and worker["lagMs"] < 2000 for worker in status["workers"])
                # A worker's lag leaves out its waits for others.
                and any(sample["lagMs"] < 2000 for sample in (self.cluster.api("latency") or [])[-1:]))

    def move_bins(self):
        rng = self.random("moves")
        while not self.over.wait(rng.uniform(0.3, 1.2)):
            worker, stage = rng.choice(WORKERS), rng.choice([0, 0, 1, 2])
            bins = 16 if stage else self.bins
            first = rng.randrange(bins)
            move = f"move?stage={stage}&bins={first}-{min(bins - 1, first + rng.randrange(bins // 3))}&worker={worker}"
            path = rng.choice([move] * 4 + [f"{move}&plannedMs={now_ms() // 1000 * 1000 + 3000}", "rebalance", f"drain?worker={worker}"])
            if (status := self.status()) and status["movesPending"] < 12:
                for drained in (worker["name"] for worker in status["workers"] if worker["draining"]):
                    self.cluster.api(f"undrain?worker={drained}", "POST")
                self.cluster.api(path, "POST")

    def remember_plans(self):
        """The leader lists only the latest 256."""
        while not self.over.wait(20):
            steps = self.cluster.api("moves") or []
            self.plans |= {plan: [step for step in steps if step["plan"] == plan] for plan in {step["plan"] for step in steps}}

    def crash_nodes(self, number):
        """A crash whose node is busy keeps its turn, and the next one takes its place."""
        rng, deck = self.random(f"crashes {number}"), []
        while not self.over.wait(rng.uniform(3, 9)):
            if self.calmed:
                continue
            if len(set(deck)) < len(CRASHES):
                deck += rng.sample(CRASHES, len(CRASHES))
            if done := next((card for card in dict.fromkeys(deck) if self.try_crash(rng, *card)), None):
                deck.remove(done)

    def crash_soon(self, rng):
        """Makes sure that a short phase has a crash of its own."""
        if not self.over.wait(rng.uniform(0.5, 3)):
            self.waited_for(lambda: self.try_crash(rng, *rng.choice(CRASHES)))

    def try_crash(self, rng, how, role):
        name = self.choose(rng, role)
        if not self.locks[name].acquire(blocking=False):
            return False
        try:
            self.counts.update([f"{how} of a {role}", f"crashes {self.phase}"])
            self.crash(rng, how, name, rng.choice([1, 2, 3, 5, 8, 12]))
        finally:
            self.locks[name].release()
        return True

    def crash(self, rng, how, name, seconds):
        match how:
            case "kill" | "wipe" | "rewind":
                disk, copy = self.cluster.folder / name, self.cluster.folder / f"old-{name}"
                if how == "rewind":
                    wait_for(disk.exists, PATIENCE)
                    self.copy([name], {disk: copy})
                    self.over.wait(10)
                self.say(how, name, "for", seconds, "s")
                self.kill(name)
                if how != "kill":
                    shutil.rmtree(disk, ignore_errors=True)
                if how == "rewind":
                    copy.rename(disk)
                self.over.wait(seconds)
                self.cluster.start(name)
                self.over.wait(10 if name in BROKERS else 3)
            case "pause":
                self.say("pause", name, "for", seconds, "s")
                self.cluster.signal(SIGSTOP, name)
                self.over.wait(seconds)
                self.cluster.signal(SIGCONT, name)
            case "slow":
                self.say("slow", name, "for", seconds + 5, "s")
                with aimed.throttled(self.cluster, name):
                    self.over.wait(seconds + 5)
            case "cut":
                peers = rng.choice([NODES, BROKERS, COORDINATORS if name in WORKERS else WORKERS])
                ways = rng.choice([["in", "out"], ["in", "out"], ["in"], ["out"]])
                self.say("cut", name, ways, "from", *(["all"] if peers is NODES else peers), "for", seconds, "s")
                with self.cluster.cut(name, set(peers) - {name}, ways):
                    self.over.wait(seconds)

    def copy(self, names, copies):
        """Copies folders as they are at one moment, while these nodes stand still."""
        self.cluster.signal(SIGSTOP, *names)
        time.sleep(0.2)
        for path, copy in copies.items():
            subprocess.run(["cp", "-a", path, copy], check=True)
        self.cluster.signal(SIGCONT, *names)

    def step_clocks(self, number):
        """Each role's clock is ahead and behind, by seconds and by days. That repeats while steps of --life are left."""
        rng = self.random(f"clocks {number}")
        deck = rng.sample(list(itertools.product(["worker", "leader", "broker"], [1, -1], [[3, 7, 20, 45], [2 * 86400, 8 * 86400]])), 12)
        for role, sign, sizes in itertools.chain(deck, itertools.takewhile(lambda _: self.living, itertools.cycle(deck))):
            self.waited_for(lambda: not self.calmed)
            if self.over.wait(2):
                return
            name, seconds = self.choose(rng, role), sign * rng.choice(sizes)
            self.say(f"the clock of {name} is off by {seconds:+} s")
            self.counts["wrong clocks"] += 1
            from_ms = now_ms()
            self.cluster.set_clock(name, seconds)
            self.over.wait(rng.uniform(7, 13))
            self.cluster.set_clock(name, 0)
            self.note("clocks", {"name": name, "offMs": seconds * 1000, "fromMs": from_ms, "toMs": now_ms()})
            self.say(f"the clock of {name} is right")

    def live(self):
        self.over.wait(20)
        for step in args.life:
            self.phase = f"in the step {step}"
            self.say("the step", step, "begins")
            life.STEPS[step](self)
            self.say("the step", step, "has ended")
        self.phase, self.living = "with no loss", False

    def lose_logs(self):
        rng = self.random("losses")
        kinds = rng.sample([rng.choice(["all", "source"]), rng.choice(["sink", "exchange", "ledger"])], 2)
        for number, kind in enumerate(kinds if args.lose is None else args.lose):
            # The first loss meets a new layout before that has a restore point, if it can.
            if self.over.wait(0 if args.life and not number else 10) or self.problems:
                return
            with self.locks[BROKERS[0]]:
                self.lose(rng, kind)
                self.phase = "before a loss was reported"
                reported = self.waited_for(self.open_losses)
            if not reported:
                return self.problems.append(f"the loss ({kind}) was not reported")
            self.phase = "in an acceptance"
            first = self.aside(self.crash_soon, random.Random(rng.random()))
            if not self.waited_for(self.accept):
                return self.problems.append(f"the loss ({kind}) could not be accepted")
            self.phase, accepted_ms = "in a replay", now_ms()
            again = self.aside(self.crash_soon, random.Random(rng.random()))
            if not self.waited_for(lambda: self.answered_ms() > accepted_ms):
                return self.problems.append(f"the replay after the loss ({kind}) did not end")
            self.say("the replay has ended")
            life.note_undoing(self)
            self.phase = "with no loss"
            first.result(), again.result()

    def spoil_disks(self):
        """This follows the losses, since a broker that is still refilling has no log to copy."""
        rng = self.random("disks")
        with self.locks[BROKERS[0]]:
            for how in "rewind", "wipe":
                if not self.waited_for(self.brokers_in_sync):
                    return self.problems.append("a broker stayed behind for two minutes")
                self.counts[f"{how} of a broker"] += 1
                self.crash(rng, how, rng.choice(BROKERS), 2)

    def brokers_in_sync(self):
        """Only then does the manual have an empty disk heal without an operator."""
        status = self.status()
        return status and status["running"] and not any("is down or behind" in problem for problem in status["problems"])

    def lose(self, rng, kind):
        """Copies logs on all brokers at one moment, and puts them back once the job has answered later input."""
        home = self.cluster.folder
        patterns = rng.sample(LOSSES[kind], min(len(LOSSES[kind]), rng.choice([1, 2]))) if LOSSES[kind] else []
        patterns = [pattern.format(self.suffix) for pattern in patterns]
        paths = [path for name in BROKERS for pattern in patterns for path in (home / name / "data").glob(pattern)]
        paths = paths if patterns else [home / name for name in BROKERS]
        from_ms = now_ms()
        self.copy(BROKERS, {path: home / f"backup-{i}" for i, path in enumerate(paths)})
        self.say("copied", kind, *patterns)
        until_ms = now_ms() + rng.randrange(3000, 9000)
        if not self.waited_for(lambda: self.answered_ms() > until_ms):
            self.problems.append("output stood still for two minutes")
        others = COORDINATORS + WORKERS if kind == "power" else []
        with self.holding(*others):
            self.kill(*BROKERS, *others)
            for i, path in enumerate(paths):
                shutil.rmtree(path)
                (home / f"backup-{i}").rename(path)
            partitions = sorted({path.name for path in paths}) if patterns else ["all"]
            self.note("damage", {"fromMs": from_ms, "toMs": now_ms(), "partitions": partitions})
            self.say("LOST", now_ms() - from_ms, "ms of", *partitions)
            self.counts[f"loss ({kind})"] += 1
            self.cluster.start(*BROKERS, *others)

    def answered_ms(self):
        """In every lane, the consumer has the score of an event that was sent at this time or later."""
        return int((self.folder / "answered").read_text().split()[-1])

    def open_losses(self):
        losses = self.cluster.api("losses")
        return losses and [loss for loss in losses if loss["acceptedMs"] is None]

    def output_counts(self):
        ended_ms = now_ms()

        def reached():
            counts = self.cluster.api("losses/counts")
            return counts and all(count["reachedMs"] >= ended_ms for count in counts)

        if not wait_for(reached, PATIENCE):
            self.problems.append("the counts of output stood still for two minutes")
        return self.cluster.api("losses/counts", timeout=20)

    def accept(self):
        done = self.cluster.command("accept-loss", "--yes")
        self.note("acceptances", {"atMs": now_ms(), "exit": done.returncode, "text": done.stdout})
        self.say("accept-loss:", done.stdout.strip().splitlines()[-1] if done.returncode else "done")
        # A command whose answer was lost may have taken effect all the same.
        return not done.returncode or (self.status() or {}).get("running")

    def strike(self):
        with self.pool:
            try:
                self.aside(self.move_bins), self.aside(self.remember_plans)
                for i in range(args.crashes):
                    self.aside(self.crash_nodes, i)
                clocks = [self.aside(self.step_clocks, i) for i in range(args.clocks)]
                self.live()
                self.lose_logs()
                if not self.problems:
                    self.spoil_disks()
                for task in clocks:
                    task.result()
            except TimeoutError as error:
                self.problems.append(str(error))
            finally:
                self.over.set()
        for task in self.tasks:
            task.result()

    def record(self):
        cluster = self.cluster
        cluster.start(*BROKERS)
        if (created := cluster.command("create")).returncode:
            raise RuntimeError(created.stdout)
        cluster.start(*COORDINATORS, *WORKERS)
        if not wait_for(self.settled, PATIENCE):
            raise RuntimeError("the job did not start")
        self.note("job", {"partitioning": self.partitioning, "bins": self.bins, "retentionSeconds": args.retention})
        for file in "damage", "clocks", "layouts", "undone", "savepoints":
            self.note(file)
        self.note("answered", 0)
        with open(self.folder / "clients.log", "w") as log:
            clients = java("LastingClients", addresses(BROKERS, 0), self.folder, args.rate, args.seed, stdout=log, stderr=log)
            second = subprocess.Popen([sys.executable, HERE / "rdkafka.py", addresses(BROKERS, 0), self.folder, str(args.rate // 4),
                                       str(args.seed), self.partitioning], stdout=log, stderr=log)
        cluster.processes |= {"clients": clients, "rdkafka": second}
        threading.Thread(target=handovers.record, args=(cluster.folder / "logs", self.folder, lambda: clients.poll() is None), daemon=True).start()
        if not wait_for(self.answered_ms, PATIENCE):
            raise RuntimeError("the clients got no output")
        self.say("faults begin, with partitioning", self.partitioning)
        if args.aim:
            aimed.strike(self, args.aim)
        else:
            self.strike()
        self.say("faults end:", dict(sorted(self.counts.items())))
        if not wait_for(self.settled, PATIENCE):
            self.problems.append(f"not settled two minutes after the repair: {cluster.command('status').stdout}")
        (self.folder / "stop").touch()
        self.say("input ends")
        if second.wait() or clients.wait():
            raise RuntimeError("the clients failed; see clients.log")
        self.note("counts", *self.output_counts() if cluster.api("losses") else [])
        steps = cluster.api("moves", timeout=20)
        oldest = min((step["plan"] for step in steps), default=0)
        self.note("moves", *(step for plan, older in self.plans.items() if plan < oldest for step in older), *steps)
        for file, path in ("owners", "owners?history=true"), ("losses", "losses"):
            self.note(file, *cluster.api(path, timeout=20))
        self.say("status lists", self.status()["problems"] or "no problem")

    def kept_promises(self):
        try:
            self.record()
            self.kill(*NODES)
        finally:
            self.cluster.kill(*self.cluster.processes)
            self.say("RECOVERS:", self.problems or "no fault")
        verdict = java("Verdict", self.folder).wait()
        return verdict == 0 and not self.problems


def java(*words, **options):
    return subprocess.Popen([HERE / "run-java", args.release, *map(str, words)], **options)


isolate()
signal(SIGTERM, lambda *_: sys.exit(2))
records = Path(tempfile.mkdtemp(prefix=f"all-faults-{args.seed}-"))
try:
    code = 0 if all([Run(records / each, each).kept_promises() for each in args.partitioning]) else 1
except Exception:
    traceback.print_exc()
    code = 2
print(["Every promise was kept.", "A promise was BROKEN.", "The run could not be made."][code])
if code or args.keep:
    print("The record is in", records)
else:
    shutil.rmtree(records)
sys.exit(code)
