#!/usr/bin/env bash
# C3: a job bridges a live topic that has reached its retention, so segments go between its creation and its first read.
. "$(dirname "$0")/lib.sh"
build PassJob; brokers 1 log.retention.check.interval.ms=1000 log.initial.task.delay.ms=1000
kit topic events 0 retention.ms=20000 segment.ms=1000 || broken topic
for i in $(seq 1000); do echo "- - u$i $i"; sleep 0.2; done | "${CLIENT[@]}" Kit "$K" send events & PIDS+=($!)
sleep 24
LANES=1 MEMORY=300m up PassJob
sleep 10
kit dump out | cut -d' ' -f2 | sort -n > "$WORK/out"
first=$(head -1 "$WORK/out"); last=$(tail -1 "$WORK/out")
[ "$first" != 1 ] || broken "nothing has expired"
if [ -z "$first" ] || ! diff <(seq "$first" "$last") "$WORK/out"; then tw status; echo "BUG: output is missing or repeated"; exit 1; fi
echo "OK: records $first to $last came once each"
