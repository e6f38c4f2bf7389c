#!/usr/bin/env bash
# The release in $EARLIER runs a job on a topic that is an hour behind. The changelog's steps must keep every record's time.
. "$(dirname "$0")/lib.sh"
build TimesJob; build_earlier; brokers 1
kit topic events 2x0 || broken topic
TW=$OLD/bin/tidewater up earlier
"${CLIENT[@]}" Mirror "$K" 3600000 70 -1 & feed=$!; PIDS+=($feed)
kit dump times 100 60 > /dev/null
TW=$OLD/bin/tidewater tw down || broken down
tw node start coordinator-0 || broken "node start"
tw upgrade --job "$WORK/TimesJob.jar" --param lateness=3601s || broken upgrade
sleep 6
tw up > /dev/null || broken up
wait $feed || broken "the producer failed"
kit dump rekeyed 1400 60 > "$WORK/times"
right=$(awk '$2 == $3' "$WORK/times" | wc -l)
[ "$right" = 1400 ] && tw verify || { echo "BUG: $right of 1400 records kept their times"; exit 1; }
echo "OK: all 1400 records kept their times"
