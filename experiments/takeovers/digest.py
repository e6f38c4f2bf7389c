#!/usr/bin/env python3
"""digest.py DIR [ACCOUNTS]   sums up a run of `bench --out DIR >DIR/log 2>&1` in a few lines."""
import json, re, sys

folder, accounts = sys.argv[1], int((sys.argv + [3])[2])
log = open(folder + "/log").read()
try:
    run = json.load(open(folder + "/results.json"))["results"][0]
except OSError:
    sys.exit(log[-600:])
skipped = re.compile("per_s|per_cpu|windows_p99_ratio|alerts_p99_ratio|moved_p99_ratio")
print(run["name"], "PASSED" if "PASSED" in log else "FAILED", *(
    "%s=%.4g" % (re.sub("_ms|scores_|_p99", "", name), value) for name, value in run["figures"].items() if not skipped.search(name)))

start, change, end = run["phases"][0]["from"], run["phases"][0]["to"], run["phases"][-1]["to"]
step = 1 + (end - start) // 60
for name in ("scores.stayed", "scores.watched" if "scores.watched" in run["series"] else "scores.moved"):
    p99 = {point["second"]: point["p99Ms"] for point in run["series"].get(name, [])}
    print(name[7:], *("|" * (second == change) + "*" * (second % 10 == 0 and step == 1)
                      + "%.0f" % max(p99.get(each, 0) for each in range(second, second + step)) for second in range(start, end, step)))
print("uncovered", *re.findall(r"\d+", "".join(re.findall(r"second by second: (.*)", log)))[::2 * step])
for line in re.findall(r"(?m)^ *((?:median: )?\d+ s worker.*); \{", log)[:accounts]:
    print(re.sub(r"held by nothing|orker-|,|(?<=[a-z_]{4})[a-z_]+", "", line))
