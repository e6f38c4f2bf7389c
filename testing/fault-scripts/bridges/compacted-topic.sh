#!/usr/bin/env bash
# C3: a bridged topic is compacted, and its bridge is moved while the cleaner works. Every key but one is written once.
. "$(dirname "$0")/lib.sh"
build PassJob; brokers 1 log.cleaner.backoff.ms=200
kit topic events 0 cleanup.policy=compact segment.ms=500 min.cleanable.dirty.ratio=0.01 || broken topic
WORKERS=2 LANES=1 MEMORY=300m up PassJob
N=600; moves=0
for i in $(seq $N); do printf -- '- - u%d %d\n- - hot %d\n' "$i" "$i" "$i"; sleep 0.05; done | kit send events & feed=$!
while kill -0 $feed 2> /dev/null; do
    sleep 3
    tw move 0 --stage 1 --to worker-$((moves++ % 2)) --wait > /dev/null || broken move
done
wait $feed || broken send
sleep 8
[ "$(kit dump events | wc -l)" -lt $((2 * N)) ] || broken "nothing was compacted"
if ! diff <(seq -f 'u%g' $N | sort) <(kit dump out | grep -o '^u[0-9]*' | sort); then echo "BUG: keys are missing or repeated"; exit 1; fi
echo "OK: each of $N keys came once, through $moves moves"
