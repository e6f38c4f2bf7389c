"""Gives the machines their roles, from the results of the step `qualify`, and prints the file that MACHINES names.

Roles choose in the order below, and each takes the machines that wake soonest. The rest get no role.
"""
import argparse
import json
import pathlib
import re
import shlex
import sys

import histogram

ROLES = ["brokers", "coordinators", "clients", "workers", "stores"]


def in_order(machines):
    """By the numbers in their names. Machines with close numbers are the likeliest to share a host."""
    return sorted(machines, key=lambda each: [int(part) if part.isdigit() else part for part in re.split(r"(\d+)", each["host"])])


def spread(brokers):
    """Takes from each third in turn, so that the brokers of a rack, whose places differ by three, lie together."""
    size = len(brokers) // 3
    return [brokers[third * size + index] for index in range(size) for third in range(3)]


def assign(machines, wanted):
    """`wanted` has each role's count, and its cores or None for any."""
    left = sorted(in_order(machines), key=lambda each: each["wake_p99_ms"])
    if wanted["brokers"][0] % 3:
        raise ValueError("Brokers come in trios, so ask for a multiple of three.")
    roles = {}
    for role in ROLES:
        count, cores = wanted[role]
        chosen = [each for each in left if cores in (None, each["cores"])][:count]
        if len(chosen) < count:
            raise ValueError(f"Only {len(chosen)} machines are left for the {count} {role}.")
        left = [each for each in left if each not in chosen]
        roles[role] = in_order(chosen)
    return roles | {"brokers": spread(roles["brokers"]), "unused": in_order(left)}


def size(text):
    if not (parts := re.fullmatch(r"([1-9]\d*)(?:x([1-9]\d*))?", text)):
        raise argparse.ArgumentTypeError(f"'{text}' is not a count such as 6, or 6x8 for machines of eight cores")
    return int(parts[1]), int(parts[2]) if parts[2] else None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=pathlib.Path, help="that hold the machines' results, at any depth")
    for role in ROLES:
        parser.add_argument("--" + role, type=size, required=role != "stores", default=(0, None), metavar="COUNT[xCORES]")
    options = parser.parse_args()
    found = [json.loads(text) for folder in options.folders for path in folder.rglob("qualify.json") if (text := path.read_text())]
    try:
        roles = assign({each["host"]: each for each in found}.values(), vars(options))
    except ValueError as error:
        sys.exit(str(error))
    for role, machines in roles.items():
        print(f"{role.upper()}={shlex.quote(' '.join(each['host'] for each in machines))}")
        if late := [each["wake_p99_ms"] for each in machines]:
            print(f"{len(late)} {role}: wake-ups' p99 is {histogram.rank(late, 0.5):.2f} ms on half, and {max(late):.2f} at most;"
                  f" up to {max(each['stolen'] for each in machines):.0f}% stolen", file=sys.stderr)


if __name__ == "__main__":
    main()
