#!/usr/bin/env python3
"""Runs the outside check on a local cluster whose store is Garage behind throttle.py, and reports what the store was asked.

One worker is killed, and then twice all workers. Their disks are emptied, as a power cut would leave them.
JAVA_HOME must be a JDK 25. Options after FOLDER that this script does not know go to throttle.py.
"""
import argparse, json, os, shutil, signal, subprocess, sys, time
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("release", type=Path, help="an unpacked release")
parser.add_argument("garage", type=Path, help="Garage's program")
parser.add_argument("folder", type=Path, help="a new folder, best on tmpfs")
parser.add_argument("--seed", required=True)
parser.add_argument("--base-port", type=int, default=7000)
args, throttling = parser.parse_known_args()
HERE, SECRET = Path(__file__).parent, "0123456789abcdef" * 4
WORKERS = [f"worker-{i}" for i in range(4)]
# Seconds after the faults begin, and the victims.
FAULTS = [(20, WORKERS[1:2]), (50, WORKERS), (110, WORKERS)]
folder, cluster = args.folder.absolute(), args.folder.absolute() / "cluster"
rpc_port, s3_port, proxy_port = (args.base_port + 990 + i for i in range(3))
os.environ.update(AWS_ACCESS_KEY_ID="GK" + SECRET[:24], AWS_SECRET_ACCESS_KEY=SECRET, RUST_LOG="warn")


def start(log, *command):
    return subprocess.Popen(list(map(str, command)), stdout=(folder / log).open("a"), stderr=subprocess.STDOUT)


def tidewater(*words):
    return start("commands.log", args.release / "bin/tidewater", *words, "--dir", cluster)


def garage(*words):
    command = [args.garage, "-c", folder / "garage.toml", *words]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def start_store():
    (folder / "garage.toml").write_text(f"""
        metadata_dir = '{folder}/store/meta'
        data_dir = '{folder}/store/blocks'
        db_engine = 'sqlite'
        replication_factor = 1
        compression_level = 'none'
        rpc_bind_addr = '127.0.0.1:{rpc_port}'
        rpc_public_addr = '127.0.0.1:{rpc_port}'
        rpc_secret = '{SECRET}'
        s3_api = {{ s3_region = 'us-east-1', api_bind_addr = '127.0.0.1:{s3_port}' }}""")
    yield start("garage.log", args.garage, "-c", folder / "garage.toml", "server")
    time.sleep(3)
    garage("layout", "assign", "-z", "one", "-c", "20G", garage("node", "id", "-q")[:16])
    garage("layout", "apply", "--version", "1")
    garage("key", "import", "--yes", "-n", "test", os.environ["AWS_ACCESS_KEY_ID"], SECRET)
    garage("bucket", "create", "tidewater")
    garage("bucket", "allow", "--read", "--write", "tidewater", "--key", "test")
    yield start("requests", HERE / "throttle.py", proxy_port, s3_port, *throttling)


def cut_power(names):
    for node in json.loads((cluster / "cluster.json").read_text())["nodes"]:
        if node["name"] in names:
            os.kill(node["pid"], signal.SIGKILL)
    time.sleep(5)
    for name in names:
        for file in list((cluster / name).rglob("*.runs")):
            file.unlink()
    assert not any([node.wait() for node in [tidewater("node", "start", name) for name in names]])


def check():
    assert not tidewater("up", "--param", "window=10s", "--base-port", args.base_port, "--threads", 2,
                         "--set", "java-options=-XX:ActiveProcessorCount=2",
                         "--store", f"s3://tidewater/fleet?endpoint=http://127.0.0.1:{proxy_port}").wait()
    os.environ["TIDEWATER_TOKEN"] = (cluster / "token").read_text().strip()
    run = start("run.log", HERE / "../../testing/outside-check/run.py", args.release, folder / "record", "--seed", args.seed,
                "--config", cluster / "tidewater.conf", "--rate", 3000, "--calm", 1, "--seconds", 140)
    while run.poll() is None and "faults begin" not in (folder / "run.log").read_text():
        time.sleep(0.2)
    began = time.time()
    for at, names in FAULTS:
        time.sleep(max(0, began + at - time.time()))
        cut_power(names)
    return run.wait()


folder.mkdir()
servers = []
try:
    for server in start_store():
        servers.append(server)
    failed = check()
finally:
    tidewater("down").wait()
    for server in servers:
        server.kill()
    shutil.rmtree(folder / "store")
subprocess.run([HERE / "report.py", folder / "run.log", folder / "record", folder / "requests"], check=True)
sys.exit(failed)
