#!/usr/bin/env bash
# operator-2: a job is made again under its name. All of its topics have been deleted, except its bridge's copies.
. "$(dirname "$0")/lib.sh"
build TimesJob; brokers 1
kit topic events 2x0 || broken topic
for i in $(seq 1000); do echo "- - key-$((i % 100)) $i"; done | kit send events || broken send
up TimesJob
[ "$(kit dump times 1000 60 | wc -l)" = 1000 ] || broken "the first job's outputs are missing"
tw down > /dev/null 2>&1 || broken down
kit delete times.job times.ledger times.rejects times.exchange.again times rekeyed counts || broken delete
if ! (trap - EXIT; D=$WORK/cluster2 UP_PORT=$((P + 400)) up TimesJob); then
    grep -q 'times.bridge.events, which has been written to' "$WORK/up.log" || broken "refused for another reason"
    echo "OK: the used topic was refused"; exit 0
fi
echo "BUG: the new job runs on the old copies"; exit 1
