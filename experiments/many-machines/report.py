"""report.py FOLDER...   prints where a run's time went, as Markdown. The folders hold its machines' results, at any depth.

It exits with 1 unless every machine reported, every score came and every output was checked.
"""
import pathlib
import statistics
import sys

import causes
import histogram
from run import ALERT_TRIPS, ROLES, SCORE_TRIPS, USES, Run, mean_parts, spread, uses

APPEND_PARTS = ["RequestQueue", "Local", "Remote", "ResponseQueue", "ResponseSend"]


def cell(value):
    if value is None:
        return "–"
    if isinstance(value, list):
        return "; ".join(map(cell, value)) if any(each is not None for each in value) else "–"
    if isinstance(value, str):
        return value.replace("|", "\\|")
    return f"{value:,.1f}" if isinstance(value, float) and abs(value) < 9.95 else f"{value:,.0f}"


def table(headings, rows):
    print("\n| " + " | ".join(headings) + " |\n|" + "---|" * len(headings))
    for row in rows:
        print("| " + " | ".join(map(cell, row)) + " |")


def quantiles(counts, *shares):
    return [histogram.quantile_ms(counts, share) for share in shares or (0.5, 0.99)]


def mean(values):
    return statistics.fmean(found) if (found := list(values)) else None


def named(rates, prefix, most):
    """The largest of the rates whose names begin so."""
    return [(name.removeprefix(prefix), rate) for name, rate in rates.most_common() if name.startswith(prefix)][:most]


def listing(pairs):
    return ", ".join(f"{name} {cell(value)}" for name, value in pairs) or None


def print_method(run):
    about = run.about
    print(f"# Where the time went: {about['build']}, profile `{about['profile']}`\n")
    print(f"{about['rate']:,} events/s, {about['vehicles']:,} vehicles, {about['state']} of state, {about['lanes']} lanes, {about['bins']:,} bins, seed {about['seed']}.",
          *([f"Also `{' '.join(about['settings'].split())}`."] if about["settings"].strip() else []))
    print("Nodes on machines:", ", ".join(f"{role} {about['counts'][role]} on {len(run.machines(role))}" for role in ROLES if about["counts"][role]) + ". Latencies are in ms, and up to 2% too high.")
    if offsets := run.gathered("offsets"):
        print(f"Clocks were {'' if about['clocks_set'] else '**not** '}set. Those of the brokers and the load differed from the reference by at most",
              f"{max(abs(ahead) for ahead, _ in offsets) / 1000:.1f} ms, give or take {max(error for _, error in offsets) / 1000:.1f}. That is the error of alerts, windows and a score's parts.")
    if doubts := run.doubts():
        print("\n**This run is not whole.**\n", *(f"- {doubt}" for doubt in doubts), sep="\n")
    else:
        print(f"\nAll {sum(each['load']['received'] for each in run.machines('load')):,} scores came, and `verify` passed on all {about['lanes']} lanes.")


def print_limits(run):
    print(f"\n## Against the limit\n\nA score's limit is two replicated appends, or {SCORE_TRIPS} round trips, of which one is slow for the slowest 1%.",
          f"Alerts and windows need at least {ALERT_TRIPS}.\nTrips are timed from the load to the brokers in the same phase. The floor is a bare relay in place of each worker.")
    floor = histogram.quantile_ms(run.latency(run.phases[0], "scores"), 0.99)

    def row(phase):
        scores = run.latency(phase, "scores")
        ratio = f"{histogram.quantile_ms(scores, 0.99) / floor:.2f}" if scores and floor else None
        return [phase["name"], quantiles(run.trips(phase)), run.limit(phase, SCORE_TRIPS), quantiles(scores), ratio, histogram.quantile_ms(scores, 1),
                quantiles(run.latency(phase, "scores.moved")), run.limit(phase, ALERT_TRIPS),
                *(quantiles(run.latency(phase, output)) for output in ("alerts", "vehicle_windows", "fleet_windows"))]

    table(["Typical; slowest 1%", "A round trip", "Scores' limit", "Scores", "p99 over the floor's", "The longest", "Moved keys' scores", "The others' limit",
           "Alerts", "Vehicles' windows", "Fleets' windows"], map(row, run.phases))


def print_parts(run):
    print("\n## A score's wait\n\nThese are means, of a sample from one lane of each load machine. The third part is the worker's, and a bridge's.")
    table(["Typical; slowest 1%", "Events traced", "Until its input is appended", "Until that is read", "Until the score is appended", "Until that is read"], (
        [phase["name"], sum(sums[0] for sums in buckets.values()), *map(list, zip(mean_parts(buckets, 0.45, 0.55), mean_parts(buckets, 0.99, 1)))]
        for phase in run.phases
        if (buckets := run.parts(phase))
    ))


def print_tails(run):
    print("\n## Each phase, and why the last were last\n\nA cause is named where a node that serves the last one stands out from its role. Alerts depend on all nodes.")
    rows = []
    for phase in run.phases:
        for output, trips, suspects in ("scores", SCORE_TRIPS, None), ("alerts", ALERT_TRIPS, sorted(run.by_node)):
            if each := run.p99_by_load(phase, output):
                rows.append([phase["name"], f"p99 of {output} on each load machine, ms", *spread(each.values()), run.limit(phase, trips)[1],
                             causes.why_last(run, phase, each, suspects)])
        if {"drain", "return"} & set(phase["events"]):
            last, pending = run.handoffs(phase), run.cluster(phase).get("at_end", {}).get("movesPending")
            what = f"Last handoff of each worker ({len(last)} in all), s, with {run.copy_bytes(phase) / 1e6:,.0f} MB to copy"
            rows.append([phase["name"], what + (f". **{pending} steps were unfinished**" if pending else ""), *spread(last.values()), run.move_limit(phase),
                         causes.why_last(run, phase, last)])
    table(["Phase", "What", "Half", "90%", "The last", "The limit", "Why"], rows)
    print(f"\nA move's limit is {SCORE_TRIPS} round trips, and its copies over the links of the store or of those who get them, whichever are fewer.",
          f"One connection carried {run.link / 1e6:,.0f} MB/s.")


def print_faults(run):
    print("\n## Faults and the leader's remedies")

    def row(phase):
        cluster, faults = run.cluster(phase), run.faults(phase)
        return [phase["name"], ", ".join(f"{node} ({event})" for node, event in sorted(faults.items())) or None,
                histogram.quantile_ms(run.latency(phase, "scores.watched"), 1), ", ".join(cluster.get("demoted", [])) or None,
                {True: "on", False: "off"}.get(cluster.get("autopilot")),
                [cluster.get("grown", {}).get(name) for name in ("handoffs", "handoffsFellBack")], cluster.get("at_end", {}).get("binsWithoutStandby")]

    table(["Phase", "Harmed, or evicted unharmed", "Longest wait of the keys that the paused, killed and slowed workers began with", "Seen demoted", "Autopilot",
           "Handoffs; those that fell back", "Bins without a standby at its end"], map(row, run.phases[1:]))
    print()
    for each in sorted(run.leader["evictions"], key=lambda each: each["second"]):
        print(f"- {each['node']} was evicted at {each['second']} s: {each['reason']}")
    for each in sorted(run.gathered("pauses"), key=lambda each: -each["ms"])[:5]:
        print(f"- The JVM of {each['node']} paused for {each['ms']} ms at {each['second']} s, for {each['kind']}.")


def print_state(run):
    print("\n## State, and who fetches what\n")
    if prepared := run.leader.get("prepared"):
        print(f"Preparing took {prepared['seconds']} s. By then, workers had copied {prepared['copiedGb']:,} GB. The state came from `{run.about['fill']}`.")
    if not run.about["counts"]["store"]:
        print("The store is a stand-in for S3 on the workers' machines, with one copy, no login and no syncing.")
    pairs = [sum(map(len, run.leader.get(name) or [])) or None for name in ("owners", "last_owners")]
    print(f"(Worker, lane) pairs in which the worker owned bins, at the start; at the end: {cell(pairs)}. Those fetched are estimated from bytes.")

    def row(phase):
        cluster, ratio = run.cluster(phase), run.uploaded_ratio(phase)
        protected = cluster.get("protected_s")
        return [phase["name"], sum(cluster.get("state_bytes", {}).values()) / 1e9, "**Never**" if cluster and protected is None else protected,
                [cluster.get("store_bytes", {}).get(use, 0) / 1e6 for use in ("CHECKPOINT", "COPY", "RECOVERY", "AWAITED")],
                None if ratio is None else f"{ratio:.2f}", spread([rate / 1e6 for rate in run.rates("worker", phase, "fetched")]), run.pairs_fetched(phase)]

    table(["Phase", "Owned state, GB", "Until moves had ended and all had standbys, s", "MB uploaded; copied; recovered; read while output waited",
           "Uploaded, over the drained state", "MB/s that a worker's machine fetched: half; 90%; last", "Pairs fetched"], map(row, run.phases[1:]))


def print_machines(run):
    print("\n## What the machines did\n\nThese are percents of their processors' time, in a move until 90% of its workers were done.")

    def row(phase, role):
        spent = [found for each in run.machines(role) if (found := uses(each, phase["from"], run.until_90(phase)))]
        samples = [found for each in run.machines(role) if (found := each["machine"].get(phase["name"]))]
        late = [histogram.quantile_ms(each["wake"], 0.99) for each in samples if each["wake"]]
        return [phase["name"], role, *(mean(each[use] for each in spent) for use in USES), spread([each["stolen"] for each in spent]), spread(late),
                [mean(each["rates"].get(name, 0) / 1e6 for each in samples) for name in ("sent", "received", "written")]]

    table(["Phase", "Role", "Computing", "Sending, and the rest of the kernel", "Waiting for a disk", "Stolen", "Idle", "Stolen: half; 90%; last",
           "p99 of waking late, ms: half; 90%; last", "MB/s sent; received; written"], (row(phase, role) for phase in run.phases for role in ROLES if run.machines(role)))

    def threads(phase, role):
        machines = run.machines(role)
        rates = histogram.merge(each["machine"].get(phase["name"], {}).get("rates", {}) for each in machines)
        return [phase["name"], role, listing(
            (kind, [ran / 10 / len(machines), rates["queued " + kind] / 10 / len(machines), round(rates["woken " + kind] / len(machines))])
            for kind, ran in named(rates, "ran ", 5))]

    table(["Phase", "Role", "Threads of a machine: percent of a core running; waiting for one; wake-ups a second"],
          (threads(phase, role) for phase in run.phases[:3] for role in ROLES[:3]))

    def account(phase):
        fields = run.cluster(phase).get("account", {})
        return [phase["name"], *(
            listing((kind.lower(), amount / unit) for kind, amount in named(histogram.merge([fields.get(field, {})]), "", 9) if amount >= unit / 20)
            for field, unit in (("spentUs", 1000), ("heldUs", 1000), ("costs", 1)))]

    table(["Phase", "A writer's second, ms. Idle is waiting for Kafka or for input", "Its events were held up for, ms", "Its requests and wake-ups"], map(account, run.phases[1:]))


def print_requests(run):
    print("\n## Requests a second")

    def row(phase):
        rates = run.requests(phase)
        appends = rates["requests Produce"]
        each = [rate for digest in run.machines("broker") if (rate := digest["requests"].get(phase["name"], {}).get("requests Produce"))]
        return [phase["name"], sum(rate for _, rate in named(rates, "requests ", None)), appends, rates["requests FetchConsumer"], rates["requests FetchFollower"],
                listing(pair for pair in named(rates, "requests ", 5) if pair[0] not in ("Produce", "FetchConsumer", "FetchFollower")),
                spread(each), [rates["ms " + part] / appends for part in APPEND_PARTS] if appends else None, listing(named(rates, "batches ", 4))]

    table(["Phase", "All", "Appends", "Fetches", "Replicas' fetches", "The commonest others", "A broker's appends: half; 90%; last",
           "An append's ms: queued; written; waiting for replicas; queued; answered", "Batches by topic"], map(row, run.phases))


def print_load(run):
    print("\n## How late the load sent\n\nScores' latency includes this.")

    def row(phase):
        late = run.latency(phase, "sent_late")
        return [phase["name"], f"{phase['from']} to {phase['to']}", round(run.sent_rate(phase)), quantiles(late, 0.5, 0.99, 1),
                spread(run.p99_by_load(phase, "sent_late").values())]

    table(["Phase", "Seconds", "Events sent a second", "Typical; slowest 1%; longest", "A machine's p99: half; 90%; last"], map(row, run.phases))
    for output in "scores", "alerts":
        worst = {}
        for each in run.machines("load"):
            for second, p99 in each["seconds"].get(output, {}).items():
                worst[int(second)] = max(p99, worst.get(int(second), 0))
        print(f"\nThe worst load machine's p99 of {output}, second by second:\n\n```")
        for start in sorted({second // 10 * 10 for second in worst if second >= run.phases[0]["from"]}):
            print(f"{start:4}:", *(f"{worst.get(second, '-'):>5}" for second in range(start, start + 10)))
        print("```")


def main(folders):
    try:
        run = Run.read(map(pathlib.Path, folders))
    except ValueError as error:
        return str(error)
    for section in print_method, print_limits, print_parts, print_tails, print_faults, print_state, print_machines, print_requests, print_load:
        section(run)
    return 1 if run.doubts() else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]) if sys.argv[1:] else __doc__)
