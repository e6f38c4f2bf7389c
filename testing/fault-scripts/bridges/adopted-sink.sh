#!/usr/bin/env bash
# A job starts at a group's offsets and adopts a topic that has records, seven partitions and another writer. Under load
# it meets all that can happen to it, and each key's counts must come once and in order.
. "$(dirname "$0")/lib.sh"
bug() { tw status; echo "BUG: $*"; exit 1; }
say() { echo "$SECONDS s: $*"; }
# refused TEXT OPTION...: `create` must refuse the job with these options, and say so.
refused() {
    local text=$1; shift
    "$TW" up --dir "$WORK/cluster-refused$RANDOM" --base-port "$P" --kafka "$K" --job "$WORK/AdoptJob.jar" --lanes 2 --durability replicated "$@" 2>&1 |
        grep -F "$text" || { echo "BUG: no refusal with: $text"; exit 1; }
}
# await_status TEXT
await_status() { for _ in $(seq 40); do tw status | grep -F "$1" && return; sleep 2; done; bug "status does not say: $1"; }
# check: "out" has the counts 1, 2, ... of each key, with those as timestamps, and as many as were sent.
check() {
    local sent; sent=$(($(kit dump events | wc -l) - 100))
    for _ in $(seq 40); do
        kit stamps out | grep '^k' > "$WORK/out"
        (($(wc -l < "$WORK/out") >= sent)) && break
        sleep 2
    done
    awk -v sent="$sent" '$2 != ++n[$1] || $3 != $2 { print "after " n[$1] - 1 " comes: " $0; exit 1 } END { if (NR != sent) { print NR " of " sent; exit 1 } }' \
        "$WORK/out" || bug "output is missing, repeated or out of order"
    say "each of $sent inputs has counted once"
}
load() {
    touch "$WORK/loading"
    while [ -f "$WORK/loading" ]; do for _ in {1..50}; do echo "- - k$((RANDOM % 200)) x"; done; sleep 0.05; done | kit send events & loader=$!
    while [ -f "$WORK/loading" ]; do echo "- - other x"; sleep 0.1; done | kit send out & other=$!
    PIDS+=("$loader" "$other")
}
unload() { rm "$WORK/loading"; wait "$loader" "$other" || broken "a producer failed"; }

build AdoptJob; brokers 3 offsets.topic.num.partitions=1
kit topic events 0,1,2 min.insync.replicas=2 && kit topic spare 12x0,1,2 && kit topic second 3x0,1,2 || broken topic
seq 100 | sed 's/.*/- - k1 &/' | kit send events
refused "has no offsets in events"
kit commit events former 0:100 && kit commit events ahead 0:101 || broken commit
refused "which holds only 0 to 100" --param group=ahead
refused "topic out does not exist"
refused "has 12 partitions, of which the job would use only 2" --param plain=spare
kit topic out 0,1,2/1,2,0/2,0,1/0,1,2/1,2,0/2,0,1/0,2,1 min.insync.replicas=2 retention.ms=-1 || broken topic
seq 500 | sed 's/.*/- - old& x/' | kit send out
refused "use sink(topic, value, codec).adopt()" --param plain=out
kit settings out > "$WORK/settings"

WORKERS=3 MEMORY=400m up AdoptJob; load; sleep 5
say "kills and a pause"
for worker in 0 1 2; do kill -9 "$(pid_of worker-$worker)"; sleep 4; tw up > /dev/null || broken up; done
for worker in 0 1 2; do kill -STOP "$(pid_of worker-$worker)"; sleep 6; kill -CONT "$(pid_of worker-$worker)"; sleep 3; done
say "a broker is killed"
kill -9 "${BROKER[1]}"; sleep 12; start_broker 1; sleep 10
say "moves"
for worker in 0 1; do tw drain worker-$worker --wait > /dev/null && tw undrain worker-$worker > /dev/null || bug drain; done
say "an upgrade that adopts another topic"
tw upgrade --param second=second --wait || bug upgrade
unload; check; tw verify || bug verify
say "a resize"
load; tw resize --lanes 4 --bins 16 --wait | tail -n 1 || bug resize
say "a final savepoint, and a restore with three lanes"
tw savepoint --to "$WORK/last" --final || bug savepoint
tw up --from "$WORK/last" --lanes 3 --bins 9 > "$WORK/up.log" 2>&1 || { cat "$WORK/up.log"; bug restore; }
sleep 5; unload; check; tw verify || bug verify
kit settings out | diff - "$WORK/settings" && [ "$(kit dump out | grep -c '^old')" = 500 ] || bug "the topic has been changed"

say "the topic refuses the records for a while"
kit settings out message.timestamp.before.max.ms=1000 > /dev/null; echo "- - k7 x" | kit send events
await_status "output to out has waited"
kit settings out message.timestamp.before.max.ms=9223372036854775807 > /dev/null; check

say "all workers are killed, and then their last output is deleted"
load; sleep 3; kill -9 $(for worker in 0 1 2; do pid_of worker-$worker; done); unload
kit trim out {0..6}:-1; tw up > /dev/null || broken up
await_status "accept-gap out"
tw accept-gap out || bug "the consent was refused"
echo "- - last x" | kit send events
[ "$(kit dump out 1000000 20 | grep -c '^last 1')" = 1 ] || bug "output has not gone on"
echo "OK"
