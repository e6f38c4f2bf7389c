#!/usr/bin/python3
"""Has standbys compute other values than their owner, but only while they hedge for it. It takes the arguments of run.py.
DIES names who is then killed and loses its disk: nobody, standbys or all. If such a value reaches the sink, `status` must say so."""
from asking import *

OWNER, *STANDBYS = WORKERS
VICTIMS = {"nobody": [], "standbys": STANDBYS, "all": WORKERS}[os.environ.get("DIES", "standbys")]


class Drifting(Asking):
    def gather(self):
        self.cluster.api(f"move?stage=0&bins=0-{BINS[0] - 1}&worker={OWNER}", "POST")
        time.sleep(3)
        owners = {each["worker"] for each in self.cluster.api("owners?history=true") or [] if each["stage"] == 0 and each["toMs"] is None}
        return owners == {OWNER} and (self.cluster.api("status") or {}).get("binsWithoutStandby") == 0

    def reports(self):
        return [each for each in (self.cluster.api("status") or {}).get("problems", []) if "determin" in each]

    def record(self):
        self.cluster.configure({"param.drift": "yes"})
        model.SINKS += ["drifted"]
        self.begin()
        self.recover()
        if not wait_for(self.gather, 2 * PATIENCE):
            raise TimeoutError("the first stage's bins did not stay on one worker")
        time.sleep(20)
        if not self.gather() or self.reports():
            raise RuntimeError(f"the scene was upset: {self.cluster.command('status').stdout}")
        marks = [self.cluster.folder / f"{name}.clock.odd" for name in STANDBYS]
        time.sleep((1 - time.time()) % 3)  # Standbys do not hedge near a window's end.
        with contextlib.ExitStack() as dead:
            self.cluster.signal(SIGSTOP, OWNER)
            time.sleep(0.2)
            for change in Path.touch, Path.unlink:
                for mark in marks:
                    change(mark)
                time.sleep(0.25)
            self.cluster.signal(SIGSTOP, *VICTIMS)
            for name in VICTIMS:
                dead.enter_context(self.down(name, "empty"))
            self.cluster.signal(SIGCONT, OWNER)
        began, reports = time.time(), wait_for(self.reports, PATIENCE)
        say(f"after {time.time() - began:.0f} s, status says", reports)
        time.sleep(20)
        self.count_hedges()
        rows = self.live["drifted"]
        odd = [row for row in rows if row.value.endswith("true")]
        say(len(odd), "of", len(rows), "values are odd. Later, status says", self.reports())
        if not odd:
            raise RuntimeError("no odd value has reached the sink")
        return ["a drift is not reported"] * (not reports) + ["a value came twice"] * (len({model.number(row.value) for row in rows}) != len(rows))


main(Drifting)
