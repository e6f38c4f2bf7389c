#!/usr/bin/env python3
"""A loopback proxy that makes an S3 server as slow as one with a single busy disk, and logs every request.

Requests take turns at the disk, a MiB or a deleted object at a time. One whose client has gone is still carried out.
A line of the log is: began, seconds, method, path, bytes, outcome.
"""
import argparse, asyncio, re, time

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("port", type=int)
parser.add_argument("server_port", type=int)
parser.add_argument("--read-ms", type=float, default=4, help="of the disk's time for a request that reads")
parser.add_argument("--write-ms", type=float, default=35, help="the same for each object written or deleted")
parser.add_argument("--read-mib-s", type=float, default=100)
parser.add_argument("--write-mib-s", type=float, default=20)
parser.add_argument("--latency-ms", type=float, default=0, help="added to each answer, without holding the disk")
args = parser.parse_args()
MIB = 1 << 20
free_at = 0


async def use_disk(request_ms, size, mib_s):
    global free_at
    for at in range(0, max(size, 1), MIB):
        free_at = max(free_at, time.time()) + min(MIB, size - at) / MIB / mib_s + (0 if at else request_ms / 1000)
        await asyncio.sleep(free_at - time.time())


async def message(reader):
    head = await reader.readuntil(b"\r\n\r\n")
    if head.startswith(b"HTTP/1.1 100"):
        return await message(reader)
    length = re.search(rb"(?i)\r\ncontent-length: *(\d+)", head)
    return head, await reader.readexactly(int(length[1]) if length else 0)


async def serve(client, to_client):
    server, to_server = await asyncio.open_connection("127.0.0.1", args.server_port, limit=MIB)
    try:
        while True:
            head, body = await message(client)
            began = time.time()
            method, path = head.decode().split()[:2]
            if method == "PUT":
                await use_disk(args.write_ms, len(body), args.write_mib_s)
            for _ in range(body.count(b"<Key>") if method == "POST" else 0):
                await use_disk(args.write_ms, 0, args.write_mib_s)
            to_server.writelines([head, body])
            answer = await message(server)
            if method == "GET":
                await use_disk(args.read_ms, len(answer[1]), args.read_mib_s)
            await asyncio.sleep(args.latency_ms / 1000)
            outcome = "abandoned" if client.at_eof() or client.exception() else "answered"
            print(f"{began:.3f} {time.time() - began:.3f}", method, path, len(body) + len(answer[1]), outcome, flush=True)
            to_client.writelines(answer)
            await to_client.drain()
    except (asyncio.IncompleteReadError, ConnectionError):
        pass
    finally:
        to_server.close()
        to_client.close()


async def main():
    await (await asyncio.start_server(serve, "127.0.0.1", args.port, limit=MIB, backlog=1024)).serve_forever()


asyncio.run(main())
