"""One clock for all machines, and what the network allows. It only ever answers with times, or with zeros.

clock.py serve ZERO               tells this machine's time, and the Unix time at which the load begins
clock.py zero HOST PATIENCE       prints that beginning, once HOST tells of one that is still to come
clock.py set HOST PATIENCE        sets this machine's clock to HOST's
clock.py follow HOST UNTIL SETS   prints how far it is ahead every five seconds, and with SETS=1 takes out what is certain
clock.py trips HOST UNTIL         prints each second's round trips
clock.py link HOST                prints the bytes a second that one connection from HOST carries
"""
import contextlib
import json
import socket
import struct
import sys
import threading
import time

PORT = 7040
ANSWER = struct.Struct(">qq")
TRIPS_FOR_OFFSET = 20


def now_us():
    return time.time_ns() // 1000


def serve(zero):
    threading.Thread(target=send_zeros, daemon=True).start()
    with socket.socket(type=socket.SOCK_DGRAM) as link:
        link.bind(("", PORT))
        while True:
            _, asker = link.recvfrom(1)
            link.sendto(ANSWER.pack(now_us(), zero), asker)


def send_zeros():
    with socket.create_server(("", PORT)) as server:
        while True:
            with server.accept()[0] as peer, contextlib.suppress(OSError):
                while True:
                    peer.sendall(bytes(1 << 20))


def ask(host):
    """When it asked, the host's time, when that came, and the load's beginning. None if no answer comes in a second."""
    with socket.socket(type=socket.SOCK_DGRAM) as link, contextlib.suppress(OSError):
        link.settimeout(1)
        link.connect((host, PORT))
        asked = now_us()
        link.send(b"?")
        there, zero = ANSWER.unpack(link.recv(ANSWER.size))
        return asked, there, now_us(), zero
    return None


def offset(answers):
    """How far this clock is ahead by the quickest trip, and half of that trip, which bounds the error."""
    asked, there, came, _ = min(answers, key=lambda answer: answer[2] - answer[0])
    return (asked + came) // 2 - there, (came - asked) // 2


def certain(ahead, error):
    """The part of an offset that no asymmetry of the trip can explain."""
    return ahead - max(-error, min(error, ahead))


def set_back(us):
    if us:
        time.clock_settime_ns(time.CLOCK_REALTIME, time.time_ns() - us * 1000)


def await_answer(host, patience, suits=lambda answer: True):
    deadline = time.monotonic() + patience
    while not ((answer := ask(host)) and suits(answer)):
        if time.monotonic() > deadline:
            sys.exit(f"{host} did not tell the time.")
        time.sleep(0.5)
    return answer


def set_clock(host, patience):
    set_back(offset([await_answer(host, patience) for _ in range(TRIPS_FOR_OFFSET)])[0])


def follow(host, until, sets):
    while time.time() < until:
        if (first := ask(host)) is not None:
            ahead, error = offset([first, *filter(None, (ask(host) for _ in range(TRIPS_FOR_OFFSET)))])
            print(json.dumps({"second": time.time(), "ahead_us": ahead, "error_us": error}), flush=True)
            set_back(certain(ahead, error) if sets else 0)
        time.sleep(max(0, min(5, until - time.time())))


def trips(host, until):
    """A trip that is not answered counts as the second that it waited."""
    while (second := int(time.time())) < until:
        taken = []
        while (asked := time.time()) < second + 1:
            answer = ask(host)
            taken.append(answer[2] - answer[0] if answer else 10**6)
            time.sleep(max(0, asked + 0.04 - time.time()))
        print(json.dumps({"second": second, "us": taken}), flush=True)


def link_rate(host):
    received, buffer = 0, bytearray(1 << 20)
    with socket.create_connection((host, PORT), timeout=10) as peer:
        began = time.monotonic()
        while (took := time.monotonic() - began) < 2:
            received += peer.recv_into(buffer)
    return round(received / took)


if __name__ == "__main__":
    match sys.argv[1:]:
        case "serve", zero:
            serve(int(zero))
        case "zero", host, patience:
            print(await_answer(host, int(patience), lambda answer: answer[3] * 10**6 > answer[1])[3])
        case "set", host, patience:
            set_clock(host, int(patience))
        case "follow", host, until, sets:
            follow(host, int(until), sets == "1")
        case "trips", host, until:
            trips(host, int(until))
        case "link", host:
            print(link_rate(host))
        case _:
            sys.exit(__doc__)
