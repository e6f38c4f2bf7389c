#!/usr/bin/env bash
# lost-logs.sh RELEASE FOLDER SEED [PARTITION...]   runs the fleet job under load in a new folder, while bins move.
#
# Each partition in turn goes back by 12 s on all brokers, or with `all` their whole disks do. The loss is accepted,
# and a worker is killed during the replay. GoneBack.java then checks all output. JAVA_HOME must be a JDK 25.
set -u
release=$(readlink -f "$1") folder=$(readlink -f "$2") seed=$3
shift 3
[ $# -gt 0 ] || set -- all fleet.telemetry-1 fleet.scores-2
tw() { "$release/bin/tidewater" "$@" --dir "$folder/cluster"; }
nodes() { jq -r --arg name "$1" ".nodes[] | select(.name | test(\$name)) | .$2" "$folder/cluster/cluster.json"; }
fail() { echo "FAILED: $*"; tw status; exit 1; }
await() { for _ in $(seq 90); do tw status --json 2>/dev/null | jq -e "$1" > /dev/null && return; sleep 1; done; fail "$1"; }

mkdir "$folder" || exit 2
trap 'touch "$folder/stop"; tw down > /dev/null 2>&1' EXIT
tw up --param window=10s --workers 3 --lanes 4 --bins 256 --worker-memory 700m --base-port "${BASE_PORT:-7000}" || exit 2
"$(dirname "$0")/run-java" "$release" GoneBack "$(jq -r .kafka "$folder/cluster/cluster.json")" "$folder" "$seed" &
checker=$!
while [ ! -e "$folder/stop" ]; do
    first=$((RANDOM % 200))
    tw move "$first-$((first + 50))" --to "worker-$((RANDOM % 3))" > /dev/null 2>&1
    sleep 3
done &

sleep 15
for lost; do
    echo "Losing the end of $lost"
    kill -STOP $(nodes broker pid)
    for data in $(nodes broker data); do cp -a "$data" "$data.backup"; done
    kill -CONT $(nodes broker pid)
    sleep 12
    kill -KILL $(nodes broker pid)
    sleep 1
    for data in $(nodes broker data); do
        part=$([ "$lost" = all ] || find "$data" -type d -name "$lost" -printf /%P)
        [ "$lost" = all ] || [ -n "$part" ] || fail "there is no partition $lost"
        rm -rf "$data$part"
        mv "$data.backup$part" "$data$part"
        rm -rf "$data.backup"
    done
    tw up 2>&1 | tail -1
    await 'any(.problems[]; contains("accept-loss"))'
    for _ in 1 2 3; do tw accept-loss --yes && break; sleep 3; done
    sleep 3
    kill -KILL "$(nodes worker-1 pid)"
    sleep 2
    tw node start worker-1 > /dev/null
    await '.running and all(.workers[]; .alive and .lagMs < 1000)'
    sleep 10
done
tw accept-loss --json |
    jq -r '.outcome.abandoned[]? | "\(.sink.topic) \(.sink.index) \(.offsets.from) \(.offsets.to)"' | sort -u > "$folder/abandoned"
touch "$folder/stop"
tw status
wait $checker
