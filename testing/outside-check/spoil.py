#!/usr/bin/env python3
"""spoil.py URL delete|damage   spoils a third of the checkpoints' files under that folder of a SeaweedFS filer."""
import json, random, sys, urllib.error, urllib.request

url, how = sys.argv[1:]


def call(method, path, data=None):
    headers = {"Accept": "application/json", "Content-Type": "application/octet-stream"}
    request = urllib.request.Request(url + path, data, headers, method=method)
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30).read()


def names(folder):
    entries = json.loads(call("GET", f"{folder}/?limit=100000"))["Entries"] or []
    return [f"{folder}/{entry['FullPath'].rsplit('/', 1)[1]}" for entry in entries]


files = [file for folder in names("") if folder.startswith("/lane-") for file in names(folder)]
spoilt = 0
for file in random.sample(files, len(files) // 3):
    try:
        if how == "delete":
            call("DELETE", file)
        else:
            content = bytearray(call("GET", file))
            for _ in range(1 + len(content) // 50_000):
                content[random.randrange(len(content))] ^= 0x10
            call("PUT", file, bytes(content[:len(content) // 2] if random.random() < 0.25 else content))
        spoilt += 1
    except urllib.error.HTTPError as error:
        if error.code != 404:  # It has been collected meanwhile.
            raise
print(f"{'ok' if spoilt else 'FAILED'}: {how} {spoilt} of {len(files)} files")
