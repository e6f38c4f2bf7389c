"""The fleet job's nodes as child processes, each with a clock of its own and a group id by which nft can cut it off."""
import contextlib, http.client, json, os, struct, subprocess, sys, time, urllib.error, urllib.request
from pathlib import Path

HERE = Path(__file__).resolve().parent
BROKERS = [f"broker-{i}" for i in range(int(os.environ.get("OUTSIDE_CHECK_BROKERS", 3)))]
COORDINATORS = [f"coordinator-{i}" for i in range(2)]
WORKERS = [f"worker-{i}" for i in range(3)]
NODES = BROKERS + COORDINATORS + WORKERS
PORTS = {name: (7010 + i, 7020 + i) for i, name in enumerate(BROKERS)}
PORTS |= {name: (7001 + i, 7030 + i) for i, name in enumerate(COORDINATORS)}
GROUPS = {name: 61000 + i for i, name in enumerate(NODES)}


def isolate():
    """Starts this script again in a network namespace of its own."""
    if "OUTSIDE_CHECK_ISOLATED" not in os.environ:
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"OUTSIDE_CHECK_ISOLATED": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def addresses(names, which, scheme=""):
    return ",".join(f"{scheme}127.0.0.1:{PORTS[name][which]}" for name in names)


def wait_for(test, seconds, rest=0.5):
    deadline = time.time() + seconds
    while not (result := test()) and time.time() < deadline:
        time.sleep(rest)
    return result


def nft_table(name, hook, rules):
    text = "\n".join([f"table ip {name} {{", "chain rules {", f"type filter hook {hook} priority 0;", *rules, "}", "}", ""])
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


class Cluster:
    def __init__(self, release, folder, settings):
        self.release, self.folder, self.processes, self.failure = release, folder, {}, None
        self.token, self.config = os.urandom(32).hex(), folder / "tidewater.conf"
        (folder / "logs").mkdir(parents=True)
        (folder / "token").write_text(self.token)
        self.settings = {
            "job": "fleet", "param.window": "10s", "store": "store", "token-file": "token", "lanes": 4, "bins": 128,
            "exchange-lanes": 2, "exchange-bins": 16, "kafka": addresses(BROKERS, 0), "broker-quorum": addresses(BROKERS, 1),
            "api": addresses(COORDINATORS, 0, "http://"), "coordinators": addresses(COORDINATORS, 1),
            "expected-workers": len(WORKERS), "threads": 1, "worker-memory": "700m", "coordinator-memory": "400m",
            "broker-cores": 2}
        self.configure(settings)
        subprocess.run(["gcc", "-shared", "-fPIC", "-O2", "-o", folder / "clock.so", HERE / "clock.c"], check=True)
        nft_table("marks", "output", [f"ct state new meta skgid {group} ct mark set {group}" for group in GROUPS.values()])
        for name in NODES:
            (folder / f"{name}.clock").write_bytes(struct.pack("l", 0))

    def configure(self, settings):
        self.settings |= settings
        lines = [f"{name} = {value}" for name, value in self.settings.items()]
        for i, name in enumerate(BROKERS):
            lines += [f"[{name}]", f"broker-id = {i}"]
        for name in COORDINATORS:
            lines += [f"[{name}]", f"api-port = {PORTS[name][0]}", f"link-port = {PORTS[name][1]}"]
        self.config.write_text("\n".join(lines) + "\n")

    def start(self, *names):
        for name in names:
            clock = {"LD_PRELOAD": self.folder / "clock.so", "CLOCK_FILE": self.folder / f"{name}.clock"}
            with open(self.folder / "logs" / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    [self.release / "bin/tidewater", name.split("-")[0], "--config", self.config, "--name", name],
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=os.environ | clock, group=GROUPS[name])

    def signal(self, number, *names):
        for name in names:
            self.processes[name].send_signal(number)

    def kill(self, *names):
        """Returns those that had already stopped by themselves."""
        stopped = [name for name in names if self.processes[name].poll() is not None]
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()
        return stopped

    def set_clock(self, name, seconds):
        with open(self.folder / f"{name}.clock", "r+b") as clock:
            clock.write(struct.pack("l", seconds))

    @contextlib.contextmanager
    def cut(self, name, peers, ways):
        """Drops what goes "out" of the node to its peers, or comes "in". A connection's mark is its opener's group."""
        rules = []
        for peer in peers:
            for opener, server, sides in (name, peer, {"out": "dport", "in": "sport"}), (peer, name, {"out": "sport", "in": "dport"}):
                rules += [f"ct mark {GROUPS[opener]} tcp {sides[way]} {port} drop" for way in ways for port in PORTS.get(server, [])]
        nft_table(name, "input", rules)
        yield
        subprocess.run(["nft", "delete", "table", "ip", name], check=True)

    def command(self, *words, timeout=None):
        return subprocess.run([self.release / "bin/tidewater", *words, "--config", self.config],
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout)

    def api(self, path, method="GET", timeout=3):
        """The first answer of any coordinator, or None if it was refused or nobody answered. `failure` then says which."""
        for address in addresses(COORDINATORS, 0, "http://").split(","):
            request = urllib.request.Request(f"{address}/api/{path}", method=method, headers={"Authorization": f"Bearer {self.token}"})
            try:
                return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=timeout))
            except urllib.error.HTTPError as error:
                with contextlib.suppress(OSError, http.client.HTTPException):
                    self.failure = error.read().decode()
                if error.code != 503:
                    return None
            except (OSError, http.client.HTTPException) as error:
                self.failure = repr(error)
