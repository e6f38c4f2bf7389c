"""A cluster whose brokers forget producers as soon as the release allows, and whose network delivers requests after that."""
from cables import *

IDLE_MS = 10_000


class Forgetful(Cabled):
    def create(self):
        """Tries an expiry of 10 s, which connections outlast. If that is refused, it takes the least that the manual allows."""
        plain = Path(self.conf).read_text() + "broker.producer.id.expiration.check.interval.ms = 1000\n"
        Path(self.conf).write_text(plain + "broker.producer.id.expiration.ms = 10000\n")
        try:
            super().create()
        except SetUp as refusal:
            if "producer.id.expiration.ms" not in str(refusal):
                raise
            say(f"An expiry of 10 s is refused: {refusal}")
            self.kill(*self.ids)
            for n in self.ids:
                shutil.rmtree(self.disk(n))
            Path(self.conf).write_text(plain + f"broker.connections.max.idle.ms = {IDLE_MS}\nbroker.producer.id.expiration.ms = {IDLE_MS + 60_000}\n")
            super().create()

    def load(self, *nodes):
        self.start(*nodes)
        self.feed("steady", 500)
        ends = lambda: self.kcat("-Q", *(f"-tout:{lane}:-1" for lane in range(self.lanes))).splitlines()
        need("the output keeps up", lambda: 3000 < len(self.acked()) < sum(int(line.split()[-1]) for line in ends()) + 200)

    def hold_appends(self, senders):
        """Until `deliver_late`, nothing passes either way on a connection of these processes from its next Produce request on."""
        # A closed socket is to go on sending for as long as an open one.
        Path("/proc/sys/net/ipv4/tcp_orphan_retries").write_text("15")
        # Such a request begins with a size below 65,536 and the key 0.
        nft(f"""add set inet cuts held {{ type inet_service; flags dynamic; }}
                add rule inet cuts out {self.traffic(senders, self.ids)} @ih,0,16 0 @ih,32,16 0 add @held {{ tcp sport }}
                add rule inet cuts in tcp sport @held drop
                add rule inet cuts in tcp dport @held drop""")
        need("a request is held", self.held, 10)

    def held(self):
        """The bytes that each held connection has yet to deliver."""
        listing = json.loads(subprocess.check_output(["nft", "-j", "list", "set", "inet", "cuts", "held"]))
        ports = listing["nftables"][1]["set"].get("elem", [])
        sockets = [line.split() for line in subprocess.check_output(["ss", "-Htn"], text=True).splitlines()]
        return [int(unsent) for _, _, unsent, local, _ in sockets if int(local.rsplit(":", 1)[1]) in ports and int(unsent) > 1]

    def deliver_late(self):
        self.client("forgotten", "Forgotten", "out", self.lanes)
        need("the brokers forget the sink's producers", lambda: self.running["forgotten"].poll() == 0, 240)
        if not self.held():
            raise SetUp("no request has outlasted the expiry")
        say(f"The brokers remember no producer of the sink. Requests of {self.held()} bytes may now arrive.")
        nft("flush chain inet cuts in")
        need("TCP sends them again", lambda: not self.held(), 130)
        say("They have arrived.")
        time.sleep(5)
