#!/usr/bin/env bash
# EARLIER names the folder of a release from 0.2.0 to 0.4.0. It creates a job whose bridge declares nothing. The nodes are
# then restarted with the new release one at a time, while records arrive and a window is open.
. "$(dirname "$0")/lib.sh"
build TimesJob; build_earlier; brokers 1
kit topic events 3x0 || broken topic
TW=$OLD/bin/tidewater WORKERS=2 up earlier --param window=20s
N=1200
for i in $(seq $N); do echo "$((i % 2)) - key-$((i % 6)) $i"; sleep 0.05; done | kit send events & feed=$!
kit dump times 100 60 > /dev/null
for node in worker-0 coordinator-0 worker-1; do
    pid=$(pid_of $node); kill "$pid"; while kill -0 "$pid" 2> /dev/null; do sleep 0.2; done
    tw node start $node > /dev/null || broken "node start"
    sleep 6; echo "after the restart of $node: $(kit dump times | wc -l) outputs"
done
wait $feed || broken send
echo "0 $(($(now) - 60000)) key-0 late" | kit send events || broken send
kit dump rekeyed $((N + 1)) 60 > "$WORK/rekeyed"
sleep 22; tw status | tee "$WORK/status"

failed() { echo "BUG: $*"; exit 1; }
kit stamps events | awk '{ print $2, $3 }' | sort > "$WORK/stamps"
cmp -s <(cut -d' ' -f2 "$WORK/rekeyed" | sort) <(cut -d' ' -f1 "$WORK/stamps" | sort) || failed "not every record counted once"
cmp -s <(kit dump counts | sort) \
    <(kit dump times | awk '{ n[sprintf("%s %.0f", $1, $3 - $3 % 20000)]++ } END { for (w in n) print w, n[w] }' | sort) \
    || failed "the windows are not those of the records' times"
echo "not at their timestamps: $(awk '{ print $2, $3 }' "$WORK/rekeyed" | sort | comm -23 - "$WORK/stamps" | cut -d' ' -f1 | xargs)"
grep -q 'late record' "$WORK/status" || failed "status counts no late record"
tw verify > "$WORK/verify" 2>&1 || failed "$(cat "$WORK/verify")"
echo "OK: the job has gone on"
