#!/usr/bin/env bash
# B6: a bridged topic has a history of two days. Each of 50 vehicles made four trips of 20 pings, six hours apart.
. "$(dirname "$0")/lib.sh"
build PassJob; brokers 1
kit topic events 3x0 || broken topic
start=$(($(now) - 48 * 3600000))
for trip in 0 1 2 3; do
    for ping in $(seq 0 19); do seq -f "- $((start + trip * 6 * 3600000 + ping * 60000)) v%g ping" 50; done
done | kit send events || broken send
WORKERS=2 MEMORY=300m up PassJob --param gap=30m
kit dump out 200 30 > "$WORK/trips"
whole=$(grep -c ' 20$' "$WORK/trips"); all=$(wc -l < "$WORK/trips")
if [ "$whole $all" != "200 200" ]; then echo "BUG: 200 trips gave $all sessions, of which $whole have 20 pings"; exit 1; fi
echo "OK: all 200 trips have their 20 pings"
