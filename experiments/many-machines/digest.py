"""digest.py DIR LOGS TIDEWATER FILE   condenses one machine's records of a run into a small file for report.py.

Times in it are seconds from the load's beginning. An instrument that left no record leaves an empty entry.
"""
import collections
import gzip
import itertools
import json
import lzma
import pathlib
import re
import statistics
import subprocess
import sys

import histogram

# Outputs are timed when they arrive, so the last phase takes in those that came after the load.
AFTERMATH_S = 3600
THREAD_KINDS = 8


def within(rows, phase):
    return [row for row in rows if phase["from"] <= row["second"] < phase["to"]]


def rates(rows, phase):
    """The growth of each total in a second, between the first and last rows of a phase. A row may be a little late."""
    rows = [row for row in rows if phase["from"] <= row["second"] < phase["to"] + 1]
    if len(rows) < 2:
        return {}
    growth = collections.Counter()
    for before, after in itertools.pairwise(rows):
        # A total falls when one of its threads ends.
        growth.update({name: max(0, total - before["totals"].get(name, 0)) for name, total in after["totals"].items()})
    return {name: round(grown / (rows[-1]["second"] - rows[0]["second"]), 2) for name, grown in growth.items() if grown}


def machine(rows, phase):
    each = rates(rows, phase)
    busiest = sorted((name[4:] for name in each if name.startswith("ran ")), key=lambda kind: -each["ran " + kind])[:THREAD_KINDS]
    return {
        "rates": {name: rate for name, rate in each.items() if " " not in name or name.partition(" ")[2] in busiest},
        "wake": histogram.merge(row["wake"] for row in rows if phase["from"] < row["second"] <= phase["to"]),
    }


def parts(events, phase):
    """For each bucket of the whole wait, the number of events that were due in a phase, and the sums of their four parts."""
    sums = collections.defaultdict(lambda: [0] * 5)
    for second, *marks in events:
        if phase["from"] <= second < phase["to"]:
            for index, value in enumerate([1, *(after - before for before, after in itertools.pairwise([0, *marks]))]):
                sums[histogram.bucket(marks[-1])][index] += value
    return sums


def cluster(rows, phase):
    """From the leader's status. Each of its accounts covers the second before it."""
    statuses = [row["status"] for row in rows if phase["from"] < row["second"] <= phase["to"]]
    before = [row["status"] for row in rows if row["second"] <= phase["from"]]
    if not statuses or not before:
        return {}
    workers = [worker for status in statuses for worker in status["workers"] if worker["alive"]]
    accounts = [worker["account"] for worker in workers if worker.get("account")]
    events = collections.defaultdict(list)
    for worker in workers:
        events[worker["name"]].append(worker["eventsPerSecond"])
    return {
        "account": {
            field: {kind: total / len(accounts) for kind, total in histogram.merge(each.get(field) or {} for each in accounts).items()}
            for field in ("spentUs", "heldUs", "costs")
        },
        "events": {name: round(statistics.mean(each)) for name, each in events.items()},
        "autopilot": any(status["autopilot"] for status in statuses[:-1]),
        "demoted": sorted({worker["name"] for worker in workers if worker.get("demoted")}),
        "grown": {name: statuses[-1][name] - before[-1][name] for name in ("handoffs", "handoffsFellBack")},
        "at_end": {name: statuses[-1][name] for name in ("movesPending", "binsWithoutStandby")},
        "store_bytes": store_growth(before[-1], statuses[-1]),
        "state_bytes": {worker["name"]: worker["stateBytes"] for worker in before[-1]["workers"] if worker["alive"]},
        "protected_s": protected_after(rows, phase),
    }


def store_growth(first, last):
    """The bytes for each use of the store, of the workers that both statuses account for."""
    before, after = ({each["name"]: (each.get("account") or {}).get("store") for each in status["workers"] if each["alive"]} for status in (first, last))
    return histogram.merge(
        {use: max(0, totals["bytes"] - before[name].get(use, {}).get("bytes", 0)) for use, totals in uses.items()}
        for name, uses in after.items()
        if uses and before.get(name)
    )


def protected_after(rows, phase):
    """The seconds until no move is pending and every bin has a warm standby, once that has not been so. It may be in a later phase."""
    later = [(row["second"], row["status"]["movesPending"] + row["status"]["binsWithoutStandby"]) for row in rows if row["second"] > phase["from"]]
    troubled = next((second for second, lacking in later if lacking and second <= phase["to"]), None)
    return 0 if troubled is None else next((second - phase["from"] for second, lacking in later if second > troubled and not lacking), None)


def last_handoffs(steps, phase, zero):
    """For each worker that gave or got bins in a phase, the seconds from its start to the last."""
    last = {"from": {}, "to": {}}
    for step in steps:
        if step["state"] == "COMPLETED" and step.get("cutMs") and phase["from"] <= (second := step["cutMs"] / 1000 - zero) < phase["to"]:
            for side, workers in last.items():
                workers[step[side]] = max(workers.get(step[side], 0), round(second - phase["from"], 1))
    return last


class Records:
    """One machine's files."""

    def __init__(self, logs, tidewater):
        self.logs, self.tidewater = logs, tidewater
        self.about = self.json("about.json")
        self.zero, self.phases = self.about["run"]["zero"], self.about["run"]["phases"]

    def text(self, name):
        path = self.logs / name
        if not path.exists():
            return ""
        return (gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()).decode(errors="replace")

    def json(self, name):
        try:
            return json.loads(self.text(name))
        except ValueError:
            return None

    def rows(self, name):
        rows = []
        for line in self.text(name).splitlines():
            try:
                row = json.loads(line)
            except ValueError:
                continue
            rows.append(row | {"second": row["second"] - self.zero})
        return rows

    def by_phase(self, condense, rows):
        return {phase["name"]: condense(rows, phase) for phase in self.phases} if rows else {}

    def latencies(self):
        """Histograms by phase and output, and each second's p99 in ms by output."""
        counts, seconds = collections.defaultdict(dict), collections.defaultdict(dict)
        last = self.phases[-1] | {"to": self.phases[-1]["to"] + AFTERMATH_S}
        for log, phases in ("floor.hlog", self.phases[:1]), ("run.hlog", [*self.phases[1:-1], last]):
            if not (self.logs / log).exists():
                continue
            options = [f"--phase={each['name']}={self.zero + each['from']}..{self.zero + each['to']}" for each in phases]
            answer = subprocess.run([self.tidewater, "load", "report", "--json", self.logs / log, *options], stdout=subprocess.PIPE)
            read = json.loads(answer.stdout) if answer.returncode == 0 else {"phases": [], "seconds": []}
            for each in read["phases"]:
                if each["output"] != "scores.stayed":
                    counts[each["phase"]][each["output"]] = histogram.merge({histogram.bucket(int(us)): n} for us, n in each["counts"].items())
            for each in read["seconds"]:
                if each["output"] in ("scores", "alerts"):
                    seconds[each["output"]] |= {point["second"] - self.zero: round(point["p99Ms"]) for point in each["points"]}
        return {"latency": counts, "seconds": seconds}

    def totals(self, name):
        found = re.search(r"Sent ([\d,]+) events, and received ([\d,]+) of ([\d,]+)", self.text(name))
        return found and dict(zip(("sent", "received", "due"), (int(each.replace(",", "")) for each in found.groups())))

    def checked(self):
        found = re.search(r"([\d,]+) inputs,", self.text("verify.txt"))
        return int(found[1].replace(",", "")) if found else 0

    def traced(self):
        rows = [list(map(int, line.split())) for name in ("floor.trace", "run.trace") for line in self.text(name).splitlines()]
        return [(due / 10**6 - self.zero, *marks) for due, *marks in rows if len(marks) == 4]

    def pauses(self):
        found = [
            {"node": path.stem, "second": round(int(ms) / 1000 - self.zero, 1), "ms": int(ns) // 10**6, "kind": kind}
            for path in self.logs.glob("*.pauses")
            for ms, kind, ns in re.findall(r'(\d+)ms] Safepoint "(\w+)".*Total: (\d+) ns', path.read_text())
        ]
        during = within(found, {"from": self.phases[1]["from"], "to": self.phases[-1]["to"]})
        return sorted((each for each in during if each["ms"] >= 10), key=lambda each: -each["ms"])[:5]

    def leader(self):
        rows = [row for row in self.rows("status.jsonl.gz") if row["status"] and "workers" in row["status"]]
        steps = self.json("moves.json")
        evictions = {
            (worker["name"], round(worker["evicted"]["timeMs"] / 1000 - self.zero, 1), worker["evicted"]["reason"])
            for row in rows
            for worker in row["status"]["workers"]
            if worker.get("evicted")
        }
        return {
            "cluster": self.by_phase(cluster, rows),
            "handoffs": self.by_phase(lambda steps, phase: last_handoffs(steps, phase, self.zero), steps if isinstance(steps, list) else []),
            "evictions": [{"node": node, "second": second, "reason": reason} for node, second, reason in sorted(evictions)],
            "orders": self.rows("orders.jsonl"),
            "owners": self.json("owners.json"),
            "last_owners": self.json("last-owners.json"),
            "prepared": self.json("prepared.json"),
        }

    def digest(self):
        samples = self.rows("machine.jsonl")
        return self.about | self.latencies() | self.leader() | {
            "ticks": {row["second"]: row["ticks"] for row in samples},
            "machine": self.by_phase(machine, samples),
            "requests": self.by_phase(rates, self.rows("requests.jsonl")),
            "trips": self.by_phase(lambda rows, phase: histogram.of(us for row in within(rows, phase) for us in row["us"]), self.rows("trips.jsonl")),
            "parts": self.by_phase(parts, self.traced()),
            "offsets": [[row["ahead_us"], row["error_us"]] for row in self.rows("offsets.jsonl") if row["second"] >= self.phases[0]["from"]],
            "lanes": self.json("lanes.json"),
            "faults": self.rows("faults.jsonl"),
            "pauses": self.pauses(),
            "floor": self.totals("floor.txt"),
            "load": self.totals("run.txt"),
            "verify": self.text("verify-code.txt") and {"code": self.json("verify-code.txt"), "said": self.text("verify.txt").strip()[-300:], "inputs": self.checked()},
        }


if __name__ == "__main__":
    data, logs, tidewater, file = map(pathlib.Path, sys.argv[1:])
    link = data / "link.json"
    whole = Records(logs, tidewater).digest() | {"link": int(link.read_text() or 0) if link.exists() else 0}
    file.write_bytes(lzma.compress(json.dumps(whole, separators=(",", ":")).encode()))
