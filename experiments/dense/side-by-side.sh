#!/bin/bash
# Times D1 and D2, and beside them a takeover from a checkpoint of 55 s in two releases. It needs 32 cores and 90 GB.
#
#     side-by-side.sh RELEASE OTHER_RELEASE OUT
set -u
rig="/usr/bin/python3 $(dirname "$0")/run.py"
out=$3
mkdir -p "$out"
takeover() {
    taskset -c "$2" $rig "$1" --disk "/dev/shm/disk-$3" --ram "/dev/shm/ram-$3" --out "$out/$3" --port "$4" --standbys 0 \
        --state 7500m --group-memory 8000 --set 'checkpoint-interval = 60s' \
        wait:warm:5 aged:w0:55 kill:w0 wait:after:12 >"$out/$3.log" 2>&1
}
takeover "$1" 12-21 new 14100 &
takeover "$2" 22-31 old 14200 &
taskset -c 0-11 $rig "$1" --disk "$out/disk" --ram /dev/shm/ram-drain --out "$out/drain" --workers 4 --bins 256 \
    --vehicles 40000 --rate 20000 --state 12g --disk-gb 40 --watch w1 \
    wait:warm:20 wait:steady:10 restart:w1 drain:w0 protect >"$out/drain.log" 2>&1
wait
for run in new old; do
    grep -E 'kill +scores.watched|after +scores.watched|verify|GAVE|Error' "$out/$run.log" | cut -c1-110 | sed "s/^/$run /"
done
grep -E -A1 --no-group-separator '== .*(steady|restart|drain|protect)' "$out/drain.log" |
    sed -E 's/ from .*//; s/(cell|delete|index|list|otherPut|whole)(MB)?=[0-9.]+ ?//g'
grep -E "(steady|restart|drain|protect) +scores  |verify|GAVE|Error|'bins'" "$out/drain.log" | cut -c1-110
