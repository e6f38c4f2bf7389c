"""Why the last one of a phase was last, judged by how the nodes that it depends on differ from others of their roles."""
import statistics

import histogram
from run import role_of, uses

# For each measure: its cause, its words, and how many times the role's median and how much it must reach to stand out.
MEASURES = {
    "stolen": ("a slower machine", "lost {:.0f}% of its time", 2, 5),
    "wake": ("a slower machine", "woke {:.1f} ms late at p99", 3, 2),
    "events": ("more work", "had {:,.0f} events/s", 1.5, 1),
    "appends": ("more work", "took {:,.0f} appends a second", 1.5, 1),
    "busy": ("more work", "was {:.0f}% busy", 1.5, 50),
}
# A last one that is within so many times the median makes no tail.
TAIL = 1.25


def measures(run, phase):
    """Each measure's values by node."""
    values = {name: {} for name in MEASURES}
    for node, digest in run.by_node.items():
        spent = uses(digest, phase["from"], phase["to"]) or {}
        found = {
            "stolen": spent.get("stolen"),
            "busy": spent["computing"] + spent["kernel"] if spent else None,
            "wake": histogram.quantile_ms(digest["machine"].get(phase["name"], {}).get("wake", {}), 0.99),
            "events": run.cluster(phase).get("events", {}).get(node),
            "appends": digest["requests"].get(phase["name"], {}).get("requests Produce") if role_of(node) == "broker" else None,
        }
        for name, value in found.items():
            if value is not None:
                values[name][node] = value
    return values


def explain(suspects, faults, values):
    causes = {}
    if harmed := [f"{node} ({faults[node]})" for node in suspects if node in faults]:
        causes["a fault"] = harmed
    for name, (cause, words, times, least) in MEASURES.items():
        found = values[name]
        usual = {role: statistics.median(found[node] for node in found if role_of(node) == role) for role in set(map(role_of, found))}
        standing_out = [(found[node], node) for node in suspects if node in found and found[node] >= max(least, times * usual[role_of(node)])]
        if standing_out:
            value, node = max(standing_out)
            causes.setdefault(cause, []).append(f"{node} {words.format(value)}")
    return "; ".join(f"**{cause}:** {', '.join(each)}" for cause, each in causes.items()) or "**waiting for others:** none of its nodes stands out"


def why_last(run, phase, results, suspects=None):
    """`results` has a time for each node. Without `suspects`, they are the nodes that serve the last one's lanes."""
    if not results:
        return ""
    last = max(results, key=results.get)
    if results[last] <= TAIL * histogram.rank(results.values(), 0.5):
        return "No tail"
    return f"{last}, {explain(suspects or run.depends_on(last), run.faults(phase), measures(run, phase))}"
