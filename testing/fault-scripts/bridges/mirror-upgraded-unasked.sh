#!/usr/bin/env bash
# The release in $EARLIER runs a job on a topic that is an hour behind. Its nodes get the new release one at a time, with
# no other step, and a stray timestamp comes while the coordinator is still old. Every record must keep its time.
. "$(dirname "$0")/lib.sh"
build TimesJob; build_earlier; brokers 1
kit topic events 2x0 || broken topic
TW=$OLD/bin/tidewater WORKERS=2 up earlier
"${CLIENT[@]}" Mirror "$K" 3600000 150 -1 & feed=$!; PIDS+=($feed)
kit dump times 100 60 > /dev/null
restart() {
    local pid; pid=$(pid_of "$1"); kill "$pid"; while kill -0 "$pid" 2> /dev/null; do sleep 0.2; done
    tw node start "$1" > /dev/null 2>&1 || broken "node start"
    sleep 6; echo "after the restart of $1: $(kit dump times | wc -l) outputs"
}
restart worker-0; restart worker-1
stray=$(($(now) - 1800000)); echo "0 $stray stray $stray" | kit send events || broken send
sleep 8; tw status | grep Problem
restart coordinator-0
tw status | grep Problem
kill -0 $feed || broken "the producer ended before the upgrade did"
wait $feed || broken "the producer failed"
right=$(kit dump rekeyed 3001 60 | awk '$2 == $3' | wc -l)
[ "$right" = 3001 ] && tw verify | tail -1 | grep PASSED || { echo "BUG: $right of 3001 records kept their times"; exit 1; }
echo "OK: all 3001 records kept their times"
