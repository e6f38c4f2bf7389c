#!/usr/bin/env bash
# The broker's clock is ahead for three seconds, which is overruled. Once no restore point is that old, all clocks leap.
# `set-time-back` must not take the old stamps for the leap.
. "$(dirname "$0")/../restore-points/lib.sh"

# set_clock STEP NODES: NODES is `broker` or `others`.
set_clock() { echo "$1" > "$WORK/step" && mv "$WORK/step" "$WORK/$2"; }
on_clock() {
    LD_PRELOAD='/usr/$LIB/faketime/libfaketimeMT.so.1' FAKETIME_TIMESTAMP_FILE=$WORK/$1 FAKETIME_CACHE_DURATION=1 \
        FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1 "${@:2}"
}
offset() { kcat -Q -b "$KAFKA" -t "in:0:$1" | awk '{print $NF}'; }
is_old() { [ "$(offset -2)" -gt 0 ] && [ "$(tw status --json | jq .store.restorePoints.oldestMs)" -gt "${stepped}000" ]; }

set_clock +0 broker
set_clock +0 others
# Release 0.5.0 has no such setting, and only the short reach.
case $("$TW" --version) in *0.5.0*) reach= ;; *) reach=--set=restore-point-reach=0s ;; esac
on_clock broker create --brokers 1 --set input-retention=160s $reach
kill_nodes 'worker|coordinator'
on_clock others tw up > /dev/null || broken "up on the other clock"
send 90
early=$(offset -1)
set_clock +1h broker
send 3
set_clock +0 broker
send 2
stepped=$(date +%s)
[ "$(offset "$((stepped + 1800))000")" -ge "$early" ] || broken "no record has a future stamp"
send 80
for _ in $(seq 60); do is_old || send 2; done
is_old || broken "no input was trimmed, or a point from before the first step is still kept: $(offset -2), $stepped, $(tw status)"
tw status | grep -q set-time-back && broken "the first step moved the time"

for nodes in broker others; do set_clock +1d $nodes; done
send 4
for nodes in broker others; do set_clock +0 $nodes; done
sleep 10
for _ in $(seq 20); do tw status | grep -q set-time-back || send 1; done
tw status | grep -q set-time-back || broken "status does not ask for set-time-back"
[ "$(offset -2)" -le "$early" ] || broken "the records of the first step were trimmed too soon"
tw set-time-back --yes || shows "there is no way back"
echo "The time was set back."
