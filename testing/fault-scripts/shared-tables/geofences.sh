#!/usr/bin/env bash
# geofences.sh RELEASE TELEMATICS_JAR [POSITIONS_A_SECOND]
# Runs 5,000 geofences and a registry, both changing, through moves, kills, an upgrade, a restart and a savepoint, and checks every alert, trip and top ten.
. "$(dirname "$0")/../restore-points/lib.sh"
FLEET="python3 $(cd "$(dirname "$0")" && pwd)/fleet.py"
JAR=$(readlink -f "${2:?the jar of examples/telematics}")
trap 'for D in "$WORK"/{restored,first,cluster}; do kill_nodes . 2>/dev/null; done; [ -n "${KEEP:-}" ] && echo "kept $WORK" || rm -rf "$WORK"' EXIT

kill_node() { kill -9 "$(jq --arg name "$1" '.nodes[] | select(.name == $name) | .pid' "$D/cluster.json")"; }
produce() { kcat -P -b "$KAFKA" -t "$1" -K '|' -Z -X enable.idempotence=true -X partitioner=murmur2; }
step() { echo "== $*"; "$@" > "$WORK/step.log" 2>&1 || shows "$*: $(tail -5 "$WORK/step.log")"; sleep 4; }
verify() { tw verify || shows "verify fails"; }

# This cluster only lends its broker, and has the tables' topics created.
mkdir -p "$WORK/job/META-INF/services"
echo Lender > "$WORK/job/META-INF/services/dev.tidewater.api.Job"
echo 'import dev.tidewater.api.*; public class Lender implements Job { public String name() { return "lender"; }
    public void define(Flow flow, Params params) { var text = Codecs.strings();
        flow.sharedTable("fences", text, text); flow.keyedTable("registry", text, text, TableTime.loadedFirst());
        flow.source("in", text, text).sink("out", text); } }' > "$WORK/Lender.java"
"$JAVA_HOME/bin/javac" -cp "$REL/lib/*" -d "$WORK/job" "$WORK/Lender.java" && "$JAVA_HOME/bin/jar" cf "$WORK/job.jar" -C "$WORK/job" . || broken javac
tw up --job "$WORK/job.jar" --workers 1 --lanes 1 --bins 1 --worker-memory 400m --base-port 16000 > /dev/null || broken up
KAFKA=$(jq -r .kafka "$D/cluster.json")
kill_nodes 'worker|coordinator'
$FLEET fences | produce fences && $FLEET vehicles | produce registry || broken kcat

D=$WORK/first
JOB=(--job "$JAR" --param gap=5s --param window=5s --param lateness=1m)
OPTIONS=(--kafka "$KAFKA" --workers 4 --worker-memory 500m --set cleanup-interval=2s)
step tw up "${JOB[@]}" --lanes 4 --bins 64 --base-port 17000 "${OPTIONS[@]}"
$FLEET changes "$WORK/quiet" | produce fences &
$FLEET limits "$WORK/quiet" | produce registry &
$FLEET fixes "$WORK/quiet" "${3:-5000}" | produce gps &
sleep 20; tw status

step tw drain worker-0 --wait
step tw undrain worker-0
step tw rebalance --wait
step kill_node worker-1
step kill_node "$(tw status --json | jq -r .leader)"
step tw up
step tw upgrade "${JOB[@]}" --wait
step kill_nodes 'worker|coordinator'
sleep 8
step tw up
verify
step tw savepoint --to "$WORK/savepoint" --final
step tw down
D=$WORK/restored
step tw up --from "$WORK/savepoint" --bins 32 --base-port 18000 "${OPTIONS[@]}"
step kill_node worker-2
touch "$WORK/quiet"; wait
sleep 15 # The last trips and windows close.
verify; tw status

for topic in fences gps alerts registry speeding trips late-fixes top10; do kcat -C -b "$KAFKA" -t $topic -e -q -f '%p|%T|%k|%s\n' > "$WORK/$topic"; done
$FLEET check "$WORK"/{fences,gps,alerts,registry,speeding,trips,late-fixes,top10} || shows "the results are wrong"
