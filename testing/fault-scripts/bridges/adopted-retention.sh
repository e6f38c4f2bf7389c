#!/usr/bin/env bash
# A restore adopts the job's former sink, whose retention was short. The topic then refuses records for longer than the
# job keeps anything. Nothing may be trimmed there, and staged output must stay until it is copied.
. "$(dirname "$0")/lib.sh"
bug() { tw status; echo "BUG: $*"; exit 1; }
send() { seq 100 | sed 's/.*/- - k& x/' | kit send events; }
staged() { kit dump adopt.staged.out | wc -l; }
build AdoptJob; brokers 1 offsets.topic.num.partitions=1
kit topic events 0 && kit commit events former 0:0 || broken topic
up AdoptJob --param plain=out --set input-retention=10s --set checkpoint-interval=2s --set cleanup-interval=2s --set fencing=transaction
kit settings out retention.ms=10000 > /dev/null; sleep 12
tw savepoint --to "$WORK/last" --final && tw up --from "$WORK/last" --param plain= > "$WORK/up.log" 2>&1 || { cat "$WORK/up.log"; broken restore; }

kit settings out message.timestamp.type=CreateTime > /dev/null; send
[ "$(kit dump out 100 60 | wc -l)" = 100 ] || bug "there is no output"
kit settings out message.timestamp.before.max.ms=1000 > /dev/null; send
for _ in $(seq 60); do (($(staged) <= 100)) && break; sleep 2; done; sleep 30
[ "$(staged)" = 100 ] || bug "$(staged) records are staged, and the 100 that wait should be"
curl -s -H "Authorization: Bearer $(cat "$D"/token)" "127.0.0.1:$P/metrics" | grep '^tidewater_adopted'
tw down > /dev/null
tw savepoint offline --to "$WORK/offline" 2>&1 | grep "yet to be copied" || bug "an offline savepoint leaves output behind"

kit settings out message.timestamp.before.max.ms=9223372036854775807 > /dev/null; tw up > /dev/null 2>&1 || broken up
kit dump out 200 60 | sort | diff - <(for count in 1 2; do seq 100 | sed "s/.*/k& $count/"; done | sort) || bug "output is missing or repeated"
tw down > /dev/null; tw delete --yes || bug delete
[ "$(kit dump out | wc -l)" = 200 ] || bug "the adopted topic has been trimmed"
echo OK
