#!/usr/bin/env python3
"""Records stock clients while bins move and nodes fail, and checks the record. JAVA_HOME must be a JDK 25.

Without --config it starts a cluster in FOLDER/cluster and injects the faults. With it, it loads a new fleet job
that has window=10s, and you cause the faults between the lines "faults begin" and "faults end".
Creating FOLDER/end ends that time early.
"""
import argparse, json, os, random, subprocess, sys, threading, time, urllib.request
from collections import Counter
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

sys.dont_write_bytecode = True
import handovers

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("release", type=Path, help="an unpacked release")
parser.add_argument("folder", type=Path, help="a new folder for the record")
parser.add_argument("--config", type=Path, help="a running cluster's settings; the token is in TIDEWATER_TOKEN")
parser.add_argument("--base-port", default="7000")
parser.add_argument("--set", action="append", default=[], help="a setting of the local cluster")
parser.add_argument("--seed", type=int, required=True)
parser.add_argument("--rate", default="8000")
parser.add_argument("--calm", type=int, default=3, help="rounds of steady state and moves before any fault")
parser.add_argument("--seconds", type=int, default=240, help="how long the faults go on")
parser.add_argument("--retention", type=int, help="input-retention in seconds; the faults wait until all is trimmed")
parser.add_argument("--input-only", action="store_true", help="with --retention: do not wait for the ledgers to be trimmed")
parser.add_argument("--producer", action="append", default=[], help="a setting of the producers, as NAME=VALUE")
parser.add_argument("--transactions", action="store_true", help="add a producer that commits and aborts")
parser.add_argument("--upgrades", choices=["grace", "spelling"],
                    help="upgrade the job again and again: change the grace of a job with vehicle-windows=timers, "
                         "or only how it is written, which is all that window tables allow")
parser.add_argument("--at-commit", action="store_true", help="aim every fault at a step that waits for its release")
parser.add_argument("--old", type=Path, help="a release to start with; its nodes are replaced one at a time")
parser.add_argument("--stopped", action="store_true", help="with --old: replace them all at once, by down and up")
args = parser.parse_args()
cluster = args.folder.absolute() / "cluster"
where = ["--config", args.config] if args.config else ["--dir", cluster]
faults_over = threading.Event()
problems = []
counts = Counter()
starts_ms = {}  # By plan, for those that have a start time.
replaced = set()  # With --old, the nodes that run the new release.


def say(*words):
    print(f"{time.time():.3f} " + " ".join(map(str, words)) + "\n", end="", flush=True)


def now_ms():
    return int(time.time() * 1000)


def tidewater(*words, stderr=None, release=args.release):
    command = [release / "bin/tidewater", *words, *where]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, stderr=stderr, text=True).stdout


def up(release):
    options = [f"--set={setting}" for setting in args.set]
    options += ["--param=vehicle-windows=timers"] * (args.upgrades == "grace")
    tidewater("up", "--param", "window=10s", "--base-port", args.base_port, *options, release=release)


def release_of(node):
    return args.old if args.old and node not in replaced else args.release


def java(*words):
    return subprocess.Popen([Path(__file__).parent / "run-java", args.release, *map(str, words)])


def api(method, path):
    """The first answer of any coordinator, or None if it was refused or nobody answered."""
    for address in settings["api"].split(","):
        request = urllib.request.Request(f"{address}/api/{path}", method=method)
        request.add_header("Authorization", f"Bearer {token}")
        try:
            return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=2))
        except urllib.error.HTTPError as error:
            if error.code not in (400, 404, 503):
                problems.append(f"{path} answered {error.code}")
            if error.code != 503:
                return None
        except OSError:
            pass


def command(path):
    answer = api("POST", path)
    say("operator", path, "refused" if answer is None else answer.get("id", "done"))
    return answer or {}


def settle(deadline=None):
    """Waits until every worker is alive and every step has ended. Returns whether that happened in time."""
    deadline = deadline or time.time() + 120
    status = None
    while time.time() < deadline:
        status = api("GET", "status")
        if status and status["running"] and not status["movesPending"] and all(w["alive"] for w in status["workers"]):
            return True
        time.sleep(0.05)
    problems.append(f"not settled after two minutes: {status}")
    return False


def last_look():
    """`moves` and the history at one settled moment. Only a plan that the leader has just begun excuses a pending step."""
    deadline = time.time() + 120
    while True:
        earlier = {plan["id"] for plan in api("GET", "plans") or []}
        settled = settle(deadline)
        moves = tidewater("moves", "--json")
        owners = tidewater("owners", "--history", "--json")
        pending = {step["plan"] for step in map(json.loads, moves.splitlines()) if step["state"] == "PENDING"}
        if not settled or pending & earlier or not pending and moves == tidewater("moves", "--json"):
            return moves, owners
        say("looking again, after plans", pending)


def next_closing_ms():
    return (now_ms() - 1500) // 10000 * 10000 + 12000


def calm_spans():
    """Warms up, then alternates 10 s of steady state with 10 s of moves. Each has one closing of the windows."""
    for turn in range(-1, args.calm) if args.calm else []:
        start = now_ms()
        time.sleep(10)
        spans = [{"moving": False, "fromMs": start, "toMs": now_ms()}]
        while now_ms() < start + 20000:
            worker = workers[(turn + len(spans) // 2) % len(workers)]
            for path in f"drain?worker={worker}", "rebalance":
                began = now_ms()
                command(path)
                settle()
                spans.append({"moving": True, "fromMs": began, "toMs": now_ms()})
                command(f"undrain?worker={worker}")
        time.sleep(1)
        yield from spans if turn >= 0 else []


def operate(rng):
    while not faults_over.wait(rng.uniform(0.2, 1.5)):
        worker, stage = rng.choice(workers), rng.choice([0, 0, 1, 2])
        bins = 64 if stage else 1024
        first = rng.randrange(bins)
        move = f"move?stage={stage}&bins={first}-{min(bins - 1, first + rng.randrange(bins // 3))}&worker={worker}"
        match rng.choice(["drain", "rebalance", "move", "at closing", "pause", "cancel", "autopilot", "preview", "start", "rest"]):
            case "drain":
                command(f"drain?worker={worker}")
                time.sleep(rng.uniform(0, 3))
                for drained in workers:
                    api("POST", f"undrain?worker={drained}")
            case "rebalance":
                command("rebalance")
            case "move":
                command(move)
            case "at closing":
                command(f"{move}&plannedMs={next_closing_ms() + rng.choice([-1, 0, 0, 1, 1000])}")
            case "preview":
                apply_preview(rng.choice(["rebalance?", f"{move}&"]), rng.choice([0, 0, 1]))
            case "start":
                start_ms = now_ms() + rng.randrange(1000, 8000)
                if plan := command(f"{move}&startAtMs={start_ms}").get("id"):
                    starts_ms[plan] = start_ms
            case "rest":
                faults_over.wait(rng.uniform(0, 15) if has_standbys() else 0)
            case "autopilot":
                command("autopilot?on=" + rng.choice(["true", "false"]))
            case verb if plan := command(move).get("id"):
                time.sleep(rng.uniform(0, 0.2))
                command(f"plan/{verb}?id={plan}")
                if verb == "pause":
                    time.sleep(rng.uniform(0, 2))
                    command(f"plan/{rng.choice(['resume', 'cancel'])}?id={plan}")


def has_standbys():
    return settings.get("standbys") != "0"


def apply_preview(path, seconds):
    """A preview that is not refused starts the very steps that it showed."""
    def steps(plan):
        return sorted((step["stage"], step["bins"], step["from"], step["to"]) for step in plan["steps"])

    if (shown := command(f"{path}dryRun=true")).get("preview"):
        time.sleep(seconds)
        if started := command(f"plan/apply?preview={shown['preview']}"):
            counts["previews applied"] += 1
            if steps(started) != steps(shown):
                problems.append(f"the preview {shown} started {started}")


def schedule():
    """Adds a daily rebalance for each minute. Whoever leads, each gets one plan, which is for its time."""
    wanted, plans, last_ms = set(), {}, 0
    while True:
        over, at_ms = faults_over.wait(1), (now_ms() + 10_000) // 60_000 * 60_000 + 60_000
        listed = api("GET", "plans")
        plans |= {plan["id"]: plan["startAtMs"] for plan in listed or [] if plan["kind"] == "DAILY"}
        if over and listed and now_ms() > last_ms:
            break
        if not over and at_ms not in wanted and api("POST", time.strftime("schedule/add?zone=UTC&at=%H:%M", time.gmtime(at_ms / 1000))):
            wanted.add(last_ms := at_ms)
        time.sleep(over)
    starts_ms.update(plans)
    counts["daily plans"] = len(plans)
    if len(set(plans.values())) < len(plans) or wanted - set(plans.values()):
        problems.append(f"the schedules for {sorted(wanted)} made the plans {plans}")


def check_starts(steps):
    """Only a takeover or another plan may bring a step's bins before its plan's start."""
    def arrival(step):
        return step["stage"], step["lane"], step["to"], step["cutMs"]

    completed = [step for step in steps if step["state"] == "COMPLETED"]
    due = {arrival(step) for step in completed if step["endedMs"] >= starts_ms.get(step["plan"], 0)}
    for step in completed:
        counts["steps with a start time"] += step["plan"] in starts_ms
        if not step["fellBack"] and arrival(step) not in due:
            problems.append(f"{step} ended before its start, {starts_ms[step['plan']]}")


def upgrade_job(rng, accepted):
    """A version that is due late is often overridden by the next. In an outage, lanes hear of one after its time."""
    while not faults_over.wait(rng.uniform(1, 6)):
        grace = f"{rng.randrange(500, 4000)}ms" if args.upgrades == "grace" else "0" * (len(accepted) % 3) + "2000ms"
        at = rng.choice([[], [], ["--at", "+60s"]])
        try:
            say("operator", tidewater("upgrade", "--param", f"grace={grace}", *at).strip())
            accepted.append(grace)
        except subprocess.CalledProcessError:
            say("operator upgrade refused")


class Faults:
    """Signals the local cluster's processes. Faults overlap, but a node has one at a time."""

    def __init__(self):
        self.lock, self.hit = threading.Lock(), set()

    def pids(self):
        return {node["name"]: node["pid"] for node in json.loads((cluster / "cluster.json").read_text())["nodes"]}

    def runs(self, pid, path=cluster):
        try:
            return bytes(path) in Path(f"/proc/{pid}/cmdline").read_bytes()
        except OSError:
            return False

    def choose(self, rng, kind):
        """The victims, and for how many seconds."""
        nodes = list(self.pids())
        brokers = [name for name in nodes if name.startswith("broker")]
        match kind:
            case "worker":
                return rng.sample(workers, rng.choice([1, 1, 2])), rng.uniform(0.5, 5)
            case "worker at a closing":
                time.sleep(max(0, next_closing_ms() - now_ms() + rng.uniform(-150, 80)) / 1000)
                return [rng.choice(workers)], rng.uniform(0.5, 4)
            case "warm worker" | "owner and standby":
                # A worker's standbys are on three others, so any two workers share some bins.
                deadline = time.time() + 15
                while (cold := (api("GET", "status") or {}).get("binsWithoutStandby")) != 0 and time.time() < deadline:
                    time.sleep(0.1)
                counts[f"faults ({kind}) with {'all' if cold == 0 else 'not all'} standbys warm"] += 1
                return rng.sample(workers, 1 if kind == "warm worker" else 2), rng.uniform(2, 6)
            case "end of a move":
                for _ in range(50):
                    if steps := [step for step in api("GET", "moves") or [] if step["state"] == "PENDING"]:
                        return [rng.choice(steps)[rng.choice(["from", "to"])]], rng.uniform(0.5, 4)
                    time.sleep(0.1)
                return [], 0
            case "leader":
                return [(api("GET", "leader") or {}).get("leader")], rng.uniform(1, 6)
            case "coordinators":
                return [name for name in nodes if name.startswith("coordinator")], rng.uniform(1, 5)
            case "broker":
                return rng.sample(brokers, rng.choice([1, 1, 1, 2])), rng.uniform(1, 6)
            case "backlog":
                return workers, rng.uniform(12, 22)
            case "everything":
                return nodes, rng.uniform(1, 4)

    def inject(self, rng, kinds):
        deck = []
        while not faults_over.wait(rng.uniform(2, 7)):
            deck = deck or rng.sample(kinds, len(kinds))
            kind, signal = deck.pop()
            names, seconds = self.choose(rng, kind)
            with self.lock:
                pids = {name: pid for name, pid in self.pids().items() if name in names and name not in self.hit}
                self.hit |= pids.keys()
            if pids:
                say(f"fault ({kind}): {signal.name} for {seconds:.1f} s to", *pids)
                self.strike(pids, signal, seconds)
            with self.lock:
                self.hit -= pids.keys()

    def inject_at_commit(self, rng):
        """Strikes a step's destination once `moves` shows that the step is committed, and the leader with it or after.

        The release would follow within milliseconds, so the source or two brokers are often paused to hold it up.
        """
        while not faults_over.wait(0.01):
            leader, pids = (api("GET", "leader") or {}).get("leader"), self.pids()
            steps = [step for step in api("GET", "moves") or [] if step["detail"].endswith("to release the bins")]
            if not leader or not steps:
                continue
            step, either = rng.choice(steps), [SIGKILL, SIGSTOP]
            held = rng.choice([[], [step["from"]], [step["from"]], ["broker-0", "broker-1"]])
            blows = [(0, held, SIGSTOP, rng.uniform(0.5, 3)), (0, [step["to"]], rng.choice(either), rng.uniform(0.5, 6)),
                     (rng.choice([0, 0.05, 0.3, 1.5, 2]), [leader], rng.choice(either), 4)]
            timers = [threading.Timer(delay, self.strike, ({name: pids[name] for name in names}, signal, seconds))
                      for delay, names, signal, seconds in blows if names]
            for timer in timers:
                timer.start()
            say(f"fault (commit of step {step['plan']}.{step['step']}):",
                *(f"after {delay} s {signal.name} for {seconds:.1f} s to {names};" for delay, names, signal, seconds in blows))
            for timer in timers:
                timer.join()

    def replace_nodes(self):
        """Upgrades as the changelog says, with the coordinators last. The other faults go on, except during `down`."""
        time.sleep(args.seconds / 5)
        names = [name for role in ("worker", "broker", "coordinator") for name in self.pids() if name.startswith(role)]
        for group in [names] if args.stopped else [[name] for name in names]:
            self.reserve(group)
            api("POST", f"move?bins=0-1023&worker={workers[len(replaced) % len(workers)]}")
            say("replacing", *group, "with", (api("GET", "status") or {}).get("movesPending"), "steps pending")
            problems.extend(f"{name} stopped by itself" for name in group if not self.runs(self.pids()[name]))
            tidewater(*["down"] if args.stopped else ["node", "stop", *group], release=args.old)
            replaced.update(group)
            up(args.release) if args.stopped else self.restart(group)
            if not all(self.runs(self.pids()[name], args.release.resolve()) for name in group):
                problems.append(f"{group} do not run the new release")
            say("replaced", *group)
            with self.lock:
                self.hit -= set(group)
            time.sleep(args.seconds / 40)
        command("rebalance")

    def reserve(self, names):
        """Takes each of these nodes as soon as it has no other fault."""
        wanted = set(names)
        while wanted:
            with self.lock:
                free = wanted - self.hit
                self.hit |= free
            wanted -= free
            time.sleep(0.05)

    def strike(self, pids, signal, seconds):
        for name, pid in pids.items():
            if self.runs(pid):
                os.kill(pid, signal)
            else:
                problems.append(f"{name} stopped by itself")
        time.sleep(seconds)
        if signal == SIGSTOP:
            for pid in filter(self.runs, pids.values()):
                os.kill(pid, SIGCONT)
        else:
            while any(map(self.runs, pids.values())):
                time.sleep(0.1)
            self.restart(pids)
        say("repaired", *pids)

    def restart(self, names):
        # Starting a node waits for it to join, which may need the other nodes of this fault.
        starts = [subprocess.Popen([release_of(name) / "bin/tidewater", "node", "start", name, *where]) for name in names]
        problems.extend(f"{start.args[3]} did not start" for start in starts if start.wait())

    def threads(self):
        def both(*kinds):
            return [(kind, signal) for kind in kinds for signal in (SIGKILL, SIGSTOP)]

        if args.at_commit:
            return [threading.Thread(target=self.inject_at_commit, args=(random.Random(args.seed + 1),))]
        small = both("worker", "worker at a closing", "end of a move", "leader") + [("worker", SIGTERM)]
        small += both("warm worker", "owner and standby") * 2 * has_standbys()
        large = both("broker", "broker", "coordinators", "backlog") + [("everything", SIGKILL)]
        threads = [threading.Thread(target=self.inject, args=(random.Random(args.seed + i), kinds))
                   for i, kinds in enumerate([small, large], 1)]
        return threads + [threading.Thread(target=self.replace_nodes)] * bool(args.old)


class Trims:
    """Puts together the history that trimming removes, and holds each sight of it against the earlier ones."""

    def __init__(self):
        self.tenures, self.over = {}, threading.Event()
        # A time before which each tenure had not ended. Its `toMs` is logical, and may be far earlier, or even 0.
        self.lasted_ms, self.asked_ms = {}, began_ms
        self.thread = threading.Thread(target=self.watch, daemon=True)
        self.thread.start()

    def watch(self):
        while not self.over.wait(3):
            asked_ms = now_ms()
            if history := api("GET", "owners?history=true"):
                self.add(history)
                self.asked_ms = asked_ms

    def add(self, history):
        shown = {(t["stage"], t["bin"], t["generation"]): t for t in history}
        if len(shown) < len(history):
            problems.append("a generation has two tenures")
        for key, known in self.tenures.items():
            if key not in shown and self.lasted_ms.get(key, now_ms()) > now_ms() - args.retention * 1000:
                problems.append(f"gone before its time: {known}")
            elif key in shown and known["toMs"] is not None and shown[key] != known:
                problems.append(f"{known} became {shown[key]}")
        for key, tenure in shown.items():
            if tenure["toMs"] is not None:
                self.lasted_ms.setdefault(key, max(tenure["toMs"], self.asked_ms))
        self.tenures |= shown

    def starts(self):
        starts = json.loads((args.folder / "starts").read_text().splitlines()[-1])
        return {name: offset for name, offset in starts.items() if not (args.input_only and "ledger" in name)}

    def await_first(self):
        deadline = time.time() + 900
        time.sleep(args.retention)
        while not all(self.starts().values()) and time.time() < deadline:
            time.sleep(1)
        say("first offsets", self.starts())
        if not all(self.starts().values()):
            problems.append("not everything was trimmed after 15 minutes")

    def finish(self):
        """Replaces `owners` with the whole history."""
        self.over.set()
        self.thread.join()
        last = [json.loads(line) for line in (args.folder / "owners").read_text().splitlines()]
        self.add(last)
        say("first offsets", self.starts(), "and", len(self.tenures) - len(last), "tenures trimmed")
        shown = tidewater("owners", "--history", stderr=subprocess.STDOUT)
        trimmed = len(last) < len(self.tenures)
        if (trimmed or not args.input_only) and not (trimmed and "have been trimmed" in shown):
            problems.append("the history was not trimmed, or does not say so")
        (args.folder / "owners").write_text("".join(json.dumps(t) + "\n" for t in self.tenures.values()))


def record():
    trims = Trims() if args.retention else None
    clients = java("Clients", settings["kafka"], args.folder, args.rate, args.seed,
                   *["trimmed"] * bool(trims), *["transactions"] * args.transactions, *args.producer)
    (args.folder / "calm").write_text("".join(json.dumps(span) + "\n" for span in calm_spans()))
    faults = None if args.config else Faults()
    command(f"move?bins=0,256,512,768&worker={workers[0]}")  # Check needs a step of the first plan.
    operator = threading.Thread(target=operate, args=(random.Random(args.seed),))
    operator.start()
    if trims:
        trims.await_first()
    threads = faults.threads() if faults else []
    threads.append(threading.Thread(target=schedule))
    graces = []
    if args.upgrades:
        threads.append(threading.Thread(target=upgrade_job, args=(random.Random(args.seed + 3), graces)))
    say("faults begin")
    for thread in threads:
        thread.start()
    deadline = time.time() + args.seconds
    while time.time() < deadline and not (args.folder / "end").exists():
        time.sleep(0.2)
        if faults and args.old and len(replaced) < len(faults.pids()) and not problems:
            deadline = max(deadline, time.time() + args.seconds / 2)  # The new format has its share of faults.
    faults_over.set()
    for thread in operator, *threads:
        thread.join()
    say("faults end")
    while not command("autopilot?on=false"):
        time.sleep(1)
    for plan in api("GET", "plans") or []:
        if plan["state"] == "PAUSED":
            command(f"plan/resume?id={plan['id']}")
    settle()
    (args.folder / "stop").touch()
    if clients.wait():
        problems.append("the clients failed")
    moves, owners = last_look()
    (args.folder / "moves").write_text(moves)
    (args.folder / "owners").write_text(owners)
    check_starts(map(json.loads, moves.splitlines()))
    (args.folder / "versions").write_text(tidewater("versions", "--json"))
    if args.upgrades and not graces:
        problems.append("no upgrade of the job was accepted")
    listed = iter(version["params"].get("grace") for version in api("GET", "versions"))
    if not all(grace in listed for grace in graces):
        problems.append(f"`versions` does not list these in order: {graces}")
    if trims:
        trims.finish()
    say(tidewater("status"), dict(counts))
    if faults:
        problems.extend(f"{name} stopped by itself" for name, pid in faults.pids().items() if not faults.runs(pid))


threading.excepthook = lambda failure: problems.append(f"this script failed: {failure.exc_value!r}")
args.folder.mkdir()
began_ms = now_ms()
if not args.config:
    args.set += [f"input-retention={args.retention}s"] if args.retention else []
    up(args.old or args.release)
    threading.Thread(target=handovers.record, args=(cluster / "logs", args.folder, lambda: True), daemon=True).start()
try:
    lines = (args.config or cluster / "tidewater.conf").read_text().splitlines()
    settings = dict(line.split(" = ", 1) for line in lines if " = " in line)
    token = os.environ["TIDEWATER_TOKEN"] if args.config else (cluster / "token").read_text().strip()
    workers = [worker["name"] for worker in api("GET", "status")["workers"]]
    record()
finally:
    (args.folder / "stop").touch()
    if not args.config:
        tidewater("down")
say("Problems:", problems or "none")
sys.exit(java("Check", args.folder).wait() or bool(problems))
