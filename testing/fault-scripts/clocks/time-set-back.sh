#!/usr/bin/env bash
# All clocks of the fleet job's cluster are eight days ahead for a moment. `set-time-back` must have windows close again.
. "$(dirname "$0")/../restore-points/lib.sh"

windows() { kcat -C -b "$KAFKA" -t fleet.vehicle-windows -e -q -f '.\n' | wc -l; }
load() { tw load --rate 200 --vehicles 50 --duration "$1" --patience 3s > /dev/null 2>&1; }
windows_close() { local before; before=$(windows); load 8s; sleep 5; [ "$(windows)" -gt "$before" ]; }

NEW=$TW
TW=$(readlink -f "${2:-$1}")/bin/tidewater
echo +0 > "$WORK/clock"
LD_PRELOAD='/usr/$LIB/faketime/libfaketimeMT.so.1' FAKETIME_TIMESTAMP_FILE=$WORK/clock FAKETIME_CACHE_DURATION=1 \
    FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1 \
    tw up --workers 2 --lanes 2 --bins 8 --worker-memory 400m --param window=2s --param grace=1s \
    --set checkpoint-interval=2s --base-port "${BASE_PORT:-16000}" > /dev/null || broken up
KAFKA=$(jq -r .kafka "$D/cluster.json")
windows_close || broken "no window closes before the leap"
echo +8d > "$WORK/step" && mv "$WORK/step" "$WORK/clock"
load 5s
echo +0 > "$WORK/step" && mv "$WORK/step" "$WORK/clock"
sleep 5
tw down > /dev/null
TW=$NEW
tw up > /dev/null || broken "up after the leap"
sleep 10
windows_close && broken "the job's time has not leapt"
tw status | grep set-time-back || shows "status does not name the way back"
tw set-time-back --yes || shows "there is no way back"
sleep 20
windows_close || shows "no window closes"
[ "$(tw status --json | jq -c .problems)" = "[]" ] || shows "$(tw status)"
tw verify || shows "verify does not pass the job"
echo "Windows close again."
