#!/usr/bin/env bash
# Restore points reach back as far as input-retention. When the store has no room for a checkpoint, the oldest give way.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare -m "$0" "$@"
. "$(dirname "$0")/lib.sh"
trap 'kill_nodes . 2>/dev/null; umount -l "$WORK/disk"; rm -rf "$WORK"' EXIT

oldest() { tw status --json | jq .store.restorePoints.oldestMs; }
used() { du -sk "$STORE"/lane-* | awk '{sum += $1} END {print sum}'; }
points() { find "$STORE/logbook" -name 'point-*' | wc -l; }

mkdir "$WORK/disk" && mount -t tmpfs -o size=16m tmpfs "$WORK/disk" || broken "the store's disk cannot be mounted"
STORE=$WORK/disk/store
create --set input-retention=60s
send 85
age=$(($(date +%s) - $(oldest) / 1000))
echo "$(points) points take $(used) KiB, and the oldest is $age s old."
[ "$age" -ge 58 ] || shows "the points do not reach back as far as the input"

for _ in $(seq 30); do
    cat /dev/zero >> "$WORK/disk/filler" 2> /dev/null
    send 1
    tw status | grep 'have given way' && break
done
tw status | grep -q 'have given way' || shows "no point has given way"
send 20
touch "$WORK/filled"
send 20
echo "$(points) points take $(used) KiB."
[ -n "$(find "$STORE" -name '*.manifest' -newer "$WORK/filled")" ] || shows "no checkpoint is written"
counts_are_right || shows "the counts are wrong"
