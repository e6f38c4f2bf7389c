#!/usr/bin/env bash
# Takes savepoints under load, with misplaced records, while nodes are killed, bins move and the job is upgraded.
. "$(dirname "$0")/../restore-points/lib.sh"
HERE=$(cd "$(dirname "$0")" && pwd)

kill_node() { kill -9 "$(jq --arg name "$1" '.nodes[] | select(.name == $name) | .pid' "$D/cluster.json")"; }
leader() { tw status --json | jq -r .leader; }
api() { curl -sf -m 2 -H "Authorization: Bearer $(cat "$D/token")" "$(jq -r .api "$D/cluster.json")/api/$1"; }
# take NAME [OPTION]: begins a savepoint.
take() { tw savepoint --to "$WORK/$1" --json "${@:2}" > "$WORK/$1.json" 2> "$WORK/$1.log" & TAKER=$!; }
# at CONDITION: waits until the savepoint has come so far.
at() {
    until api savepoints | jq -e ".runs[-1].state == \"SAVING\" and $1" | grep -q true; do
        kill -0 $TAKER 2> /dev/null || broken "the savepoint ended before $1"
    done
}
whole() { wait $TAKER || shows "$1: $(tail -1 "$WORK/$1.log")"; tw up > /dev/null; }

create
tw node start worker-2 > /dev/null
while [ -d "$WORK" ] && [ ! -e "$WORK/quiet" ]; do shuf -r -n 500 -i 1-20000 | sed 's/.*/k&:x/'; sleep 0.1; done |
    kcat -P -b "$KAFKA" -t in -K: -X enable.idempotence=true -X message.timeout.ms=60000 &
PRODUCER=$!
sleep 5

take moves; at true; tw rebalance > /dev/null; whole moves
take before-cut; at true; kill_node worker-0; whole before-cut
tw upgrade --job "$WORK/job.jar" --wait > /dev/null || broken upgrade
take in-copy; at '.binsToCut < .binsToCopy'; kill_node worker-1; whole in-copy
name=$(leader)
take leader; at '.binsToCut < .binsToCopy'; kill_node "$name"; sleep 1; tw up > /dev/null; whole leader
tw savepoint schedule --to "$WORK/scheduled" --every 1s --keep 1 > /dev/null
until first=$(ls "$WORK"/scheduled/*/savepoint/manifest.json 2> /dev/null); do sleep 0.2; done
timeout 90 bash -c 'while [ -d "$0" ]; do sleep 0.2; done' "${first%/savepoint/*}" || shows "the schedule deletes nothing"
tw savepoint unschedule > /dev/null
while api savepoints | jq -e '.runs[-1].state | test("ING")' > /dev/null; do sleep 0.2; done
take final --final; at '.binsToCut < .binsToCopy'; kill_nodes 'worker|coordinator'
jq -r '.nodes[] | select(.role == "worker") | .data' "$D/cluster.json" | xargs rm -rf
tw up > /dev/null; whole final
touch "$WORK/quiet"; wait $PRODUCER
tw down > /dev/null && tw up > /dev/null || shows "the stopped job does not restart"
take again --final; whole again
tw status

kcat -C -b "$KAFKA" -t in -e -q -J | jq -r '"\(.partition) \(.ts) \(.key // "") \(.headers[0] // "")"' > "$WORK/input"
kcat -C -b "$KAFKA" -t out -e -q -f '%k %s\n' > "$WORK/output"
tw down > /dev/null; rm -rf "$STORE" "$WORK/job.jar"
for name in moves before-cut in-copy leader final again; do
    "$TW" savepoint dump "$WORK/$name" > "$WORK/dump" || shows "$name cannot be read"
    python3 "$HERE/model.py" "$WORK/input" "$(jq .timeMs "$WORK/$name.json")" "$WORK/dump" \
        $(jq -r --arg output "$WORK/output" 'select(.stops) | $output' "$WORK/$name.json") || shows "$name is wrong"
done
echo "All six savepoints are right."
