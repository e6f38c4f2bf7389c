"""A demoted worker hands its bins over without a plan's step. The leader's log names them."""
import contextlib, itertools, json, re, time

HANDOVER = re.compile(r"Handing bins (?P<bins>\S+) of stage (?P<stage>\d+) from (?P<from>\S+) to (?P<to>\S+)")


def record(logs, folder, goes_on):
    """Appends each handover to FOLDER/handovers, with this script's time, since the logs' own may be wrong."""
    with contextlib.ExitStack() as files:
        out = files.enter_context(open(folder / "handovers", "a", buffering=1))
        logs = [files.enter_context(open(log)) for log in logs.glob("coordinator*.log")]
        while goes_on():
            for found in filter(None, map(HANDOVER.search, itertools.chain(*logs))):
                print(json.dumps(found.groupdict() | {"atMs": int(time.time() * 1000)}), file=out)
            time.sleep(0.05)
