"""One run, as the sum of its machines' digests. This is the report's arithmetic."""
import collections
import json
import lzma
import math

import histogram
from sample import INTERVAL_S

ROLES = ["worker", "broker", "coordinator", "store", "load"]
USES = {"computing": ["user", "nice"], "kernel": ["system", "irq", "softirq"], "disk": ["iowait"], "stolen": ["steal"], "idle": ["idle"]}
# A replicated append is two round trips: the producer's, and a follower's fetch. A score needs two appends. Reading
# shares a trip with appending, since a waiting fetch is answered in place of the acknowledgement.
SCORE_TRIPS = 4
# What passes through an exchange, or waits for a frontier, needs at least a trip more.
ALERT_TRIPS = SCORE_TRIPS + 1
# A phase in which less than this share of the rate was sent did not test that rate.
LEAST_SENT = 0.95


def role_of(node):
    return node.rpartition("-")[0]


def spread(values):
    """What half, 90% and all of some values do not exceed."""
    return [histogram.rank(values, share) for share in (0.5, 0.9, 1)] if values else [None] * 3


def uses(digest, begin, end):
    """Percent of a machine's processor time by use, between two of its samples. None if one is missing."""
    before, after = digest["ticks"].get(str(begin)), digest["ticks"].get(str(end))
    if not before or not after or before == after:
        return None
    whole = sum(after.values()) - sum(before.values())
    return {use: 100 * sum(after[kind] - before[kind] for kind in kinds) / whole for use, kinds in USES.items()}


def mean_parts(buckets, low, high):
    """The mean parts in ms of the traced events between two shares of the ranking. A bucket at an edge counts in part."""
    total = sum(sums[0] for sums in buckets.values())
    taken, below = [0] * 5, 0
    for key in sorted(buckets, key=int):
        count = buckets[key][0]
        share = max(0, min(below + count, high * total) - max(below, low * total)) / count
        taken = [so_far + share * more for so_far, more in zip(taken, buckets[key])]
        below += count
    return [each / taken[0] / 1000 for each in taken[1:]] if total else None


class Run:
    def __init__(self, digests):
        if len(beginnings := {each["run"]["zero"] for each in digests}) != 1:
            raise ValueError(f"These are the digests of {len(beginnings)} runs, and a report is of one.")
        # A machine may have been fetched both before and after its check.
        self.digests = list({each["host"]: each for each in sorted(digests, key=lambda each: bool(each["verify"]))}.values())
        self.about = self.digests[0]["run"]
        self.phases = self.about["phases"]
        self.by_node = {node: each for each in self.digests for node in each["nodes"]}
        self.leader = self.by_node.get("coordinator-0", {"cluster": {}, "handoffs": {}, "evictions": [], "orders": [], "owners": None})
        self.trios = next((each["lanes"] for each in self.digests if each["lanes"]), [])
        self.link = max(each["link"] for each in self.digests)

    @staticmethod
    def read(folders):
        return Run([json.loads(lzma.decompress(path.read_bytes())) for folder in folders for path in folder.rglob("digest.json.xz")])

    def nodes(self, role):
        return [node for node in self.by_node if role_of(node) == role]

    def machines(self, role):
        return [each for each in self.digests if role in map(role_of, each["nodes"])]

    def gathered(self, field):
        return [item for each in self.digests for item in each[field]]

    def cluster(self, phase):
        return self.leader["cluster"].get(phase["name"], {})

    def latency(self, phase, output):
        return histogram.merge(each["latency"].get(phase["name"], {}).get(output, {}) for each in self.digests)

    def p99_by_load(self, phase, output):
        found = {node: self.by_node[node]["latency"].get(phase["name"], {}).get(output) for node in self.nodes("load")}
        return {node: histogram.quantile_ms(each, 0.99) for node, each in found.items() if each}

    def sent_rate(self, phase):
        return sum(self.latency(phase, "sent_late").values()) / (phase["to"] - phase["from"])

    def trips(self, phase):
        return histogram.merge(each["trips"].get(phase["name"], {}) for each in self.digests)

    def limit(self, phase, trips):
        """The least ms for so many round trips: all typical, and with one of the slowest 1%."""
        if not (taken := self.trips(phase)):
            return [None, None]
        typical, slow = (histogram.quantile_ms(taken, share) for share in (0.5, 0.99))
        return [trips * typical, (trips - 1) * typical + slow]

    def parts(self, phase):
        buckets = collections.defaultdict(lambda: [0] * 5)
        for each in self.digests:
            for key, sums in each["parts"].get(phase["name"], {}).items():
                buckets[key] = [left + right for left, right in zip(buckets[key], sums)]
        return buckets

    def handoffs(self, phase):
        """Seconds until the last handoff of each worker that is drained, or that gets its share back."""
        side = "from" if "drain" in phase["events"] else "to" if "return" in phase["events"] else None
        last = self.leader["handoffs"].get(phase["name"], {}).get(side, {})
        return {worker: second for worker, second in last.items() if worker in self.drained()}

    def drained(self):
        return {order["call"].partition("drain?worker=")[2] for order in self.leader["orders"]}

    def uploaded_ratio(self, phase):
        """All checkpoints' bytes in a drain's phase, the usual ones too, over the drained workers' state."""
        cluster = self.cluster(phase)
        state = sum(size for worker, size in cluster.get("state_bytes", {}).items() if worker in self.drained())
        return cluster["store_bytes"].get("CHECKPOINT", 0) / state if state and "drain" in phase["events"] else None

    def rates(self, role, phase, name):
        return [found["rates"].get(name, 0) for each in self.machines(role) if (found := each["machine"].get(phase["name"]))]

    def pairs_fetched(self, phase):
        """How many lanes' worth of input the workers fetched together. Their exchanges and scans count too."""
        sent = sum(self.rates("load", phase, "sent"))
        return sum(self.rates("worker", phase, "fetched")) / sent * self.about["lanes"] if sent else None

    def copy_bytes(self, phase):
        orders = [order for order in self.leader["orders"] if phase["from"] <= order["second"] < phase["to"]]
        return sum((order["answer"] or {}).get("copyBytes") or 0 for order in orders)

    def move_limit(self, phase):
        """The least seconds to copy a move's bytes over the links of the store or of those who get them, and hand over."""
        takers = {self.by_node[worker]["host"] for worker in self.leader["handoffs"].get(phase["name"], {}).get("to", {}) if worker in self.by_node}
        links = min(len(takers), self.about["counts"]["store"] or len(takers))
        handoff_ms = self.limit(phase, SCORE_TRIPS)[0]
        return self.copy_bytes(phase) / (links * self.link) + handoff_ms / 1000 if links and self.link and handoff_ms else None

    def until_90(self, phase):
        """The sample by which 90% of a move's workers were done, or the phase's end."""
        if not (last := self.handoffs(phase)):
            return phase["to"]
        return min(phase["to"], phase["from"] + INTERVAL_S * max(1, math.ceil(histogram.rank(last.values(), 0.9) / INTERVAL_S)))

    def requests(self, phase):
        return histogram.merge(each["requests"].get(phase["name"], {}) for each in self.digests)

    def faults(self, phase):
        """What the script did and whom the leader evicted in a phase, by node."""
        evictions = [each | {"event": "evicted"} for each in self.leader["evictions"]]
        return {each["node"]: each["event"] for each in evictions + self.gathered("faults") if phase["from"] <= each["second"] < phase["to"]}

    def serving(self, lanes):
        """The brokers that hold some lanes, and the workers that owned them when the run began."""
        owners = self.leader["owners"] or []
        return sorted(
            {f"broker-{broker}" for lane in lanes for trio in self.trios[lane : lane + 1] for broker in trio}
            | {worker for lane in lanes for each in owners[lane : lane + 1] for worker in each}
        )

    def depends_on(self, node):
        """A load machine or a worker, and the nodes that serve its lanes."""
        if role_of(node) == "load":
            lanes = range(int(node.rpartition("-")[2]), self.about["lanes"], self.about["counts"]["load"])
        else:
            lanes = [lane for lane, owners in enumerate(self.leader["owners"] or []) if node in owners]
        return sorted({node, *self.serving(lanes)})

    def doubts(self):
        """All that keeps this from being a whole and checked run."""
        found = [
            f"{count - len(self.nodes(role))} of {count} nodes of the role {role} left no digest."
            for role, count in self.about["counts"].items()
            if len(self.nodes(role)) < count
        ]
        for node in self.nodes("load"):
            for part in "floor", "load":
                if not (totals := self.by_node[node][part]):
                    found.append(f"{node} did not finish its {part}, whose latencies are therefore too low.")
                elif totals["received"] < totals["due"]:
                    found.append(f"{node} never got {totals['due'] - totals['received']:,} scores of its {part}, whose latencies are therefore too low.")
        found += [
            f"In {phase['name']}, the load sent only {self.sent_rate(phase):,.0f} events/s."
            for phase in self.phases
            if self.sent_rate(phase) < LEAST_SENT * self.about["rate"]
        ]
        checks = {each["host"]: each["verify"] for each in self.digests if each["verify"]}
        found += [f"`verify` ended with {check['code']} on {host}: {' '.join(check['said'].split())}" for host, check in checks.items() if check["code"] != 0]
        if len(checks) < self.about["checkers"]:
            found.append(f"Only {len(checks)} of {self.about['checkers']} shards of `verify` have run.")
        checked, sent = sum(check["inputs"] for check in checks.values()), sum(each["load"]["sent"] for each in self.machines("load") if each["load"])
        if checked < sent:
            found.append(f"`verify` covered {checked:,} inputs, and {sent:,} were sent.")
        harmed = {fault["event"] for fault in self.gathered("faults")}
        found += [
            f"The event {event} harmed no node."
            for phase in self.phases
            for event in phase["events"]
            if event not in {"steady", "drain", "return", "rush", *harmed}
        ]
        found += [f"The leader did not take `{each['call']}`: {each['answer']}" for each in self.leader["orders"] if (each["answer"] or {}).get("bins") is None]
        return found
