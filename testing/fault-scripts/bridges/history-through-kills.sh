#!/usr/bin/env bash
# K1-10, dated-2, connectors-6: a history in disorder is read through a kill and a drain. Then come records that are 2 s
# slow, some in a new partition, and three that cannot count at their timestamps. An upgrade then changes to arrival time.
. "$(dirname "$0")/lib.sh"
build TimesJob; brokers 1
kit topic events 4x0 message.timestamp.after.max.ms=86400000 || broken topic
N=${RECORDS:-3000000}
awk -v n=$N -v start=$(($(now) - 5 * 86400000)) 'BEGIN { for (i = 0; i < n; i++) {
    stamp = start + i * 100 + int(rand() * 600000) + (i % 100000 < 300 ? 86400000 : 0)
    printf "%d %.0f key-%d %.0f\n", i % 3, stamp, i % 50, stamp } }' > "$WORK/sent"
kit send events < "$WORK/sent" || broken send
WORKERS=3 up TimesJob --param lateness=5s --param late=REJECT --param window=1h
for worker in 0 1 2; do
    kill -9 "$(pid_of worker-$worker)"; sleep 2
    tw node start worker-$worker > /dev/null 2>&1 || broken "node start"
    echo "after the kill of worker-$worker: $(tw status | grep '^Bridge')"
done
tw drain worker-0 --wait | tail -1
kit dump rekeyed $N 200 > /dev/null
kit grow events 5 || broken grow
for i in $(seq 100); do stamp=$(($(now) - 2000)); echo "$((4 - i % 5)) $stamp live $stamp"; sleep 0.05; done \
    | tee -a "$WORK/sent" | kit send events || broken send
printf '0 %s odd x\n' $(($(now) - 60000)) -1 $(($(now) + 7200000)) | kit send events || broken send
kit dump rekeyed $((N + 100)) 60 > "$WORK/rekeyed"
sleep 2; tw status | tee "$WORK/status"

failed() { echo "BUG: $*"; exit 1; }
cmp -s "$WORK/rekeyed" <(awk '{ print "all", $2, $2 }' "$WORK/sent" | sort -k2,2n) || failed "the later stage did not see the sorted timestamps"
cmp -s <(kit dump counts | grep '^key-' | sort) \
    <(awk '$3 != "live" { n[sprintf("%s %.0f", $3, $2 - $2 % 3600000)]++ } END { for (w in n) print w, n[w] }' "$WORK/sent" | sort) \
    || failed "the windows are not those of the timestamps"
[ "$(kit dump times.rejects | xargs)" = "odd x odd x odd x" ] || failed "the rejects are not the three odd records"
grep -q '3 late records' "$WORK/status" || failed "status does not count three late records"

tw upgrade --param late=none > /dev/null || broken upgrade
sleep 8; before=$(now)
echo "0 1000 old arrived" | kit send events || broken send
[ "$(kit dump times $((N + 101)) 30 | awk '$1 == "old" { print $3 }')" -ge "$before" ] || failed "arrival time has not begun"
tw verify > "$WORK/verify" 2>&1 || failed "$(cat "$WORK/verify")"
echo "OK: every record counted as the job had declared"
