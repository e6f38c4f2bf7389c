"""A cluster in a network namespace of its own, whose links can be cut. Rules know each process by its group id, so this needs root."""
from rig import *

if os.environ.get("OWN_NETWORK") != str(os.getpid()):
    if os.geteuid():
        print("SET-UP FAILED: this needs root, for a network namespace")
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "OWN_NETWORK": str(os.getpid())})


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text + "\n", text=True, check=True)


def any_of(numbers):
    return "{ " + ", ".join(map(str, numbers)) + " }"


class Cabled(Cluster):
    def __init__(self, **options):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        super().__init__(**options)
        self.groups = {}
        # Packets are marked as they leave and dropped as they arrive, so that the sender's TCP takes them for lost.
        nft("""table inet cuts {
                   chain out { type filter hook output priority 0; }
                   chain in { type filter hook input priority 0; meta mark 1 drop; }
               }""")

    def spawn(self, name, words):
        super().spawn(name, words, self.groups.setdefault(name, 4200 + len(self.groups)))

    def traffic(self, senders, ids):
        """Matches what these processes send to those brokers."""
        ports = (self.base + shift + n for n in ids for shift in (0, 10))
        return f"meta skgid {any_of(self.groups[name] for name in senders)} tcp dport {any_of(ports)}"

    def cut(self, senders, ids):
        nft(f"add rule inet cuts out {self.traffic(senders, ids)} meta mark set 1")

    def mend(self):
        nft("flush chain inet cuts out")
