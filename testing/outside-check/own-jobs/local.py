"""A local cluster that runs one of these jobs, and kcat as its client. JAVA_HOME must be a JDK 25."""
import json, os, subprocess, tempfile, time
from pathlib import Path
from signal import SIGKILL

JDK = Path(os.environ["JAVA_HOME"]) / "bin"
failures = []


def run(*words, check=True, **more):
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, **more)
    if check and done.returncode:
        raise RuntimeError(f"{words}: {done.stdout}{done.stderr}")
    return done


def expect(what, holds, detail=""):
    print(time.strftime("%T"), "ok:" if holds else "FAILED:", what, "" if holds else str(detail)[:1500], flush=True)
    failures.extend([] if holds else [what])


def within(seconds, test):
    deadline = time.time() + seconds
    while not (result := test()) and time.time() < deadline:
        time.sleep(0.5)
    return result


class Cluster:
    def __init__(self, release, folder, port):
        self.release, self.folder, self.port, self.kafka = release, folder, port, f"127.0.0.1:{port + 10}"
        folder.mkdir()

    def jar(self, job, old="", new=""):
        """Builds a job, with a piece of its source replaced if one is given."""
        classes = Path(tempfile.mkdtemp(dir=self.folder))
        (classes / "META-INF/services").mkdir(parents=True)
        (classes / "META-INF/services/dev.tidewater.api.Job").write_text(job)
        (classes / f"{job}.java").write_text((Path(__file__).parent / f"{job}.java").read_text().replace(old, new))
        run(JDK / "javac", "-proc:none", "-cp", f"{self.release}/lib/*", classes / f"{job}.java")
        run(JDK / "jar", "cf", f"{classes}.jar", "-C", classes, ".")
        return f"{classes}.jar"

    def tidewater(self, *words, check=True):
        return run(self.release / "bin/tidewater", *words, "--dir", self.folder / "cluster", check=check)

    def up(self, *words):
        self.tidewater("up", "--base-port", self.port, "--coordinators=1", "--worker-memory=512m", "--lanes=2", "--bins=32", *words)

    def status(self):
        return json.loads(self.tidewater("status", "--json").stdout)

    def pids(self, role=""):
        nodes = json.loads((self.folder / "cluster/cluster.json").read_text())["nodes"]
        return {node["name"]: node["pid"] for node in nodes if node["name"].startswith(role)}

    def crash(self, role):
        for pid in self.pids(role).values():
            os.kill(pid, SIGKILL)
        time.sleep(1)
        self.tidewater("up", check=False)

    def restart_each(self, roles):
        for name in [name for role in roles for name in self.pids(role)]:
            self.tidewater("node", "stop", name)
            self.tidewater("node", "start", name)

    def send(self, topic, *lines):
        run("kcat", "-P", "-b", self.kafka, "-t", topic, "-K:", "-Z", "-Xpartitioner=murmur2", "-Xenable.idempotence=true", input="\n".join(lines) + "\n")

    def read(self, topic):
        """Each key's values, in order."""
        values = {}
        for line in run("kcat", "-C", "-b", self.kafka, "-t", topic, "-eq", "-K:", "-X", "fetch.wait.max.ms=10").stdout.splitlines():
            key, value = line.split(":", 1)
            values.setdefault(key, []).append(value)
        return values

    def verify(self):
        done = self.tidewater("verify", check=False)
        expect("verify passes", not done.returncode, done.stdout + done.stderr)
