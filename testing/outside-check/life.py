"""What an operator does to the job while all-faults.py strikes: savepoints, restores and resizes."""
import json, re, subprocess, time

from aimed import PATIENCE, until
from nodes import BROKERS, COORDINATORS, WORKERS, addresses, wait_for

STORMY = 45  # The seconds for which faults go on during a step. They may delay it, so it then gets PATIENCE without any.


def outlast(run, what, test):
    if result := wait_for(test, STORMY, rest=0.05):
        return result
    with run.calm():
        return until(what, lambda: time.sleep(0.05) or test())


def save(run, final=False):
    """Notes what the savepoint holds, and returns its place and time. One that fails is asked for again."""
    place = run.folder / f"savepoint-{time.time_ns()}"

    def whole():
        answer = run.cluster.api("savepoints")
        last = answer and max((each for each in answer["runs"] if place.name in each["url"]), key=lambda each: each["id"], default=None)
        if answer and (not last or last["state"] == "FAILED"):
            if run.cluster.api(f"savepoint?to={place}&final={str(final).lower()}", "POST") and last:
                run.say("a savepoint FAILED:", last["reason"])
        return last and last["state"] == "WHOLE" and last

    saved_ms = outlast(run, "a savepoint", whole)["timeMs"]
    dump = subprocess.run([run.cluster.release / "bin/tidewater", "savepoint", "dump", place], stdout=subprocess.PIPE, check=True)
    items = (json.loads(line) for line in dump.stdout.splitlines() if b'"codebooks"' not in line)
    fields = "operator", "key", "startMs", "closingMs"
    run.note("savepoints", {"timeMs": saved_ms, "items": [
        " ".join(str(item.get(field)) for field in (fields if item["kind"] == "window" else (*fields[:2], "value"))) for item in items]})
    return place, saved_ms


def restore(run):
    """Replaces the job by one with other bins, and with the first lanes. The first attempt is killed, and the workers keep their old disks."""
    cluster, (place, saved_ms) = run.cluster, save(run, final=True)
    with run.holding(*COORDINATORS, *WORKERS, BROKERS[0]):
        run.kill(*COORDINATORS, *WORKERS)
        run.lanes, run.bins = 4, run.bins + 32
        cluster.configure({"store": f"store-{saved_ms}", "lanes": run.lanes, "bins": run.bins})
        try:
            done = cluster.command("create", "--from", place, timeout=run.random("restore").uniform(2, 8))
        except subprocess.TimeoutExpired as killed:
            run.say(f"the restore was killed after {killed.timeout:.1f} s")
            done = cluster.command("create", "--from", place)
        run.say("create --from:", done.stdout.strip())
        done.check_returncode()
        note_layout(run, saved_ms)
        run.plans.clear()
        cluster.start(*COORDINATORS, *WORKERS)
    outlast(run, "the restored job's output", lambda: run.answered_ms() > saved_ms + 10_000)


def resize(run, lanes, bins):
    """Kills a worker or the leader as soon as the takeover is seen to be decided.

    One that is late fails the run. It is cancelled, since the checker would know nothing of a later takeover.
    """
    cluster, rng, states = run.cluster, run.random(f"resize {lanes} {bins}"), [None]

    def reached(*wanted):
        answer = cluster.api("resize")
        state = answer and (answer["state"] if (answer["sizes"]["lanes"], answer["sizes"]["bins"]) == (lanes, bins) else "UNASKED")
        if state and state != states[-1]:
            states.append(state)
            run.say(f"the resize to {lanes} lanes and {bins} bins is {state}", answer["reason"] or "")
        if state in ("UNASKED", "FAILED"):
            cluster.api(f"resize?lanes={lanes}&bins={bins}", "POST")
        return state in wanted

    def cancelled():
        cluster.api("resize/cancel", "POST")
        state = (cluster.api("resize") or {}).get("state")
        return state in ("FAILED", "DECIDED", "DONE") and state

    try:
        outlast(run, "a resize to be decided", lambda: reached("DECIDED", "DONE"))
    except TimeoutError as late:
        if until("a resize to be cancelled", cancelled) == "FAILED":
            raise
        run.problems.append(str(late))
    run.former.append((run.lanes, run.bins, run.suffix, dict(run.plans)))
    run.plans.clear()
    run.aside(run.try_crash, rng, "kill", rng.choice(["worker", "leader"]))
    outlast(run, "a resize to end", lambda: reached("DONE"))
    run.lanes, run.bins = lanes, bins
    run.plans.clear()
    note_layout(run, until("the job's record", takeover_ms))


def note_layout(run, from_ms):
    """The names of its topics end in a higher number than any before."""
    ledgers = (path.name for name in BROKERS for path in (run.cluster.folder / name / "data").glob("fleet.ledger.*-0"))
    run.suffix = f".{max(int(re.split('[.-]', name)[2]) for name in ledgers)}"
    run.layouts.append({"fromMs": from_ms, "lanes": run.lanes, "bins": run.bins, "suffix": run.suffix})
    run.note("layouts", run.layouts[-1])


def note_undoing(run):
    """A loss of input or output from before a layout's first restore point takes the job back to its former layout."""
    if run.former:
        records = map(json.loads, until("the job's record", job_records).splitlines())
        job = max(records, key=lambda record: record.get("amendment", 0)).get("job", {})
        while job.get("undone") and int(run.suffix[1:] or 1) > (job["spec"].get("restoration") or {}).get("incarnation", 1):
            run.say("the resize to", run.lanes, "lanes and", run.bins, "bins is undone")
            run.note("undone", run.layouts.pop())
            run.lanes, run.bins, run.suffix, run.plans = run.former.pop()


def job_records():
    records = subprocess.run(["kcat", "-Cqe", "-b", addresses(BROKERS, 0), "-t", "fleet.job"], capture_output=True)
    return b"" if records.returncode else records.stdout


def takeover_ms():
    """The job's record has that time for each stage, and the fleet job's stages all have the same."""
    if found := re.findall(rb'"takeover":{"timesMs":({.*?})', job_records()):
        (time_ms,) = set(json.loads(found[-1]).values())
        return time_ms


STEPS = {
    "savepoint": save,
    "restore": restore,
    "bins": lambda run: resize(run, run.lanes, run.bins + 64),
    "lanes": lambda run: resize(run, run.lanes * 2, run.bins),
}
