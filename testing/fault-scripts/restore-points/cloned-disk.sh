#!/usr/bin/env bash
# A clone of a cluster's disk, with the same path and host name, overwrote the original's state in their store.
. "$(dirname "$0")/lib.sh"
swap() { tw down > /dev/null; mv "$D" "$WORK/swapped"; mv "$WORK/other" "$D"; mv "$WORK/swapped" "$WORK/other"; }
fingerprint() { find "$STORE" -type f -exec md5sum {} + | sort | md5sum; }

create
send 10
counts_are_right || broken "the first counts"
tw down > /dev/null
cp -a "$D" "$WORK/other"

echo "The clone starts first."
tw up > /dev/null || broken "the clone"
send 10
swap
SENT=10
tw up
tw status | grep -F 'If it is the original' || shows "the original did not notice"
tw accept-loss --yes || shows "the original cannot take its store back"
send 5
counts_are_right || shows "the original has the clone's state"

echo "The clone starts after the original."
swap
before=$(fingerprint)
tw up
sleep 10
tw status | grep -F 'If this cluster is a copy' || shows "the clone runs"
[ "$(fingerprint)" = "$before" ] || shows "the clone has written to the store"
swap
tw up > /dev/null || shows "the original does not start"
send 3
counts_are_right || shows "the clone has harmed the original"
