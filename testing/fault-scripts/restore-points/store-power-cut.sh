#!/usr/bin/env bash
# With a short input-retention, state was lost when the store lost its last writes and the workers their disks.
#
# With OLD=FOLDER_OF_0.4.0, that release runs until the cut, so the bins have only its reserves to go back to.
. "$(dirname "$0")/lib.sh"

if [ -n "${OLD:-}" ]; then
    TW=$OLD/bin/tidewater create
    send 15
else
    create --set input-retention=40s --set restore-point-reach=0s
    send 65
    [ "$(kcat -Q -b "$KAFKA" -t in:0:-2 | awk '{print $NF}')" -gt 0 ] || broken "no input has been trimmed"
    tw status | grep 'Restore points'
fi
touch "$WORK/synced"
send 8
counts_are_right || broken "the counts before the cut"

kill_nodes 'worker|coordinator'
jq -r '.nodes[] | select(.role == "worker") | .data' "$D/cluster.json" | xargs rm -rf
find "$STORE" -type f -newer "$WORK/synced" -exec truncate -s 0 {} +
tw up > /dev/null
send 3
counts_are_right || shows "state is lost"
