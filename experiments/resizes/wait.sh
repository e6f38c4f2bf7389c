#!/usr/bin/env bash
# wait.sh RELEASE FOLDER RESIZE_OPTION...: the fleet job's latency across one resize. With CHECK=1 it is upgraded before
# and after, and verified.
TW=$1/bin/tidewater W=$2; shift 2; mkdir -p "$W"
tw() { "$TW" "$@" --dir "$W/cluster"; }
trap 'tw down > /dev/null' EXIT
tw up --workers "${WORKERS:-2}" --lanes 4 --bins 512 --worker-memory "${MEMORY:-2g}" --set "threads=${THREADS:-1}" \
    --durability replicated --param partitioning=java --param window=10s --base-port 17000 > /dev/null 2>&1
traffic=(--rate "${RATE:-2000}" --state "${STATE:-100m}" --vehicles "${VEHICLES:-10000}")
tw load "${traffic[@]}" --prefill --duration 3s > /dev/null
[ -z "$CHECK" ] || tw upgrade --param partitioning=java --param grace=3s --wait
tw load "${traffic[@]}" --duration "${DURATION:-90}s" --seed 2 > "$W/load.txt" 2>&1 &
began=$SECONDS
tw resize --wait "$@" 2>&1 | while read -r line; do echo "$((SECONDS - began)) ${line#*stages)}"; done
wait
tail -12 "$W/load.txt"
[ -z "$CHECK" ] || { tw upgrade --param partitioning=java --wait; tw status; tw verify; }
