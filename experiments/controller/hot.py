#!/usr/bin/env python3
"""hot.py RUSH CALM SECONDS LANE... : with the autopilot on, gives each lane in turn RUSH times its traffic, and the others CALM times theirs. Each worker begins with one lane, whose events
take 36% of its thread. It needs two cores for each worker. Exits with 1 if an output is wrong."""
from rig import *
WORKERS, SHARE, (RUSH, CALM, SECONDS) = int(os.environ.get("WORKERS", 4)), float(os.environ.get("SHARE", 0.36)), map(float, sys.argv[1:4])
BINS, EACH = 256 * WORKERS, int(os.environ.get("EACH", 4000))

with Cluster(workers=WORKERS, lanes=WORKERS, bins=BINS, rounds=160_000_000 // EACH) as c:
    c.even(WORKERS * EACH // 2), time.sleep(6), c.even(WORKERS * EACH), time.sleep(12)
    each = int(EACH * SHARE / np.percentile([w["account"]["spentUs"]["EVENTS"] / 1e6 for _, s, _ in c.seen[-16:] for w in s["workers"]], 20))
    base = f"0-{BINS - 1}:{WORKERS * each}"
    c.traffic(base), time.sleep(3), c.settle(), c.post("autopilot", on="true"), time.sleep(8)
    steady, even_plans = c.report(f"steady, {each} events/s each", c.now() - 9, c.now() - 1)["scores"][0], len(c.get("plans"))
    spans = []
    for lane in map(int, sys.argv[4:]):
        bins, start = list(range(lane * 256, lane * 256 + 256)), c.now()
        c.traffic(f"0-{BINS - 1}:{WORKERS * CALM * each} {lane * 256}-{lane * 256 + 255}:{(RUSH - CALM) * each}"), time.sleep(SECONDS)
        spans.append((lane, start, c.now(), bins))
    time.sleep(1)
    figures = []
    for lane, start, end, bins in spans:
        seen = c.report(f"{RUSH}x on lane {lane} at {c.zero + start:.3f}", start, end, bins)
        sink, _, due, wait = c.rows(start)
        everyone = np.percentile(wait[(sink == SCORES) & (due >= start) & (due < end)], 99) * 1e3
        c.trace(f"lane {lane}", start, end)
        figures.append(f"p99 {everyone:.0f} its {seen['its'][0]:.0f} max {seen['its'][1]:.0f}/{seen['alerts'][1]:.0f}")
    moved = [(step["stage"], bin) for step in c.steps() for bin in numbers(step["bins"])]
    print("plans:", [(p["kind"], p["createdMs"], p["bins"], p["stepsRolledBack"]) for p in c.get("plans")], "fell back:", c.last["handoffsFellBack"])
    right = c.check()
print(f"RESULT steady {steady:.0f}, plans {even_plans};", "; ".join(figures), f"; moved {len(moved)} again {len(moved) - len(set(moved))}", "right" if right else "WRONG")
sys.exit(not right)
