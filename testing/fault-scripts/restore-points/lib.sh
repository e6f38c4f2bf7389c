# Shared by the scripts in this folder. The job counts the events of 50 keys, and its store lies outside its folder.
REL=$(readlink -f "${1:?the folder of the release}")
HERE=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
. "$REL/bin/find-java"; find_java javac
set -u
WORK=$(mktemp -d)
D=$WORK/cluster
STORE=$WORK/store
TW=$REL/bin/tidewater
SENT=0

tw() { "$TW" "$@" --dir "$D"; }
broken() { echo "SET-UP FAILED: $*"; exit 2; }
shows() { echo "BUG: $*"; exit 1; }
# kill_nodes PATTERN: kills the nodes whose role matches.
kill_nodes() {
    local pid
    for pid in $(jq --arg role "$1" '.nodes[] | select(.role | test($role)) | .pid' "$D/cluster.json"); do
        grep -qsF "$WORK" "/proc/$pid/cmdline" && kill -9 "$pid"
    done
    sleep 1
}
trap 'kill_nodes . 2>/dev/null; [ -n "${KEEP:-}" ] && echo "kept $WORK" || rm -rf "$WORK"' EXIT
trap 'exit 2' INT TERM

create() {
    mkdir -p "$WORK/job/META-INF/services"
    echo Count > "$WORK/job/META-INF/services/dev.tidewater.api.Job"
    "$JAVA_HOME/bin/javac" -cp "$(dirname "$TW")/../lib/*" -d "$WORK/job" "$HERE/Count.java" || broken javac
    "$JAVA_HOME/bin/jar" cf "$WORK/job.jar" -C "$WORK/job" .
    tw up --job "$WORK/job.jar" --store "$STORE" --workers 2 --lanes 2 --bins 8 --standbys 0 --worker-memory 400m \
        --base-port "${BASE_PORT:-16000}" --set checkpoint-interval=1s --set cleanup-interval=2s "$@" > /dev/null || broken up
    KAFKA=$(jq -r .kafka "$D/cluster.json")
}
# send ROUNDS: sends each key one event a second.
send() {
    for _ in $(seq "$1"); do
        seq -f 'k%g:x' 50 | kcat -P -b "$KAFKA" -t in -K: -X enable.idempotence=true -X partitioner=murmur2 || broken kcat
        SENT=$((SENT + 1))
        sleep 1
    done
}
# Waits until each key has been answered 1, 2 and so on, once for each round.
counts_are_right() {
    local wanted got
    wanted=$(for key in $(seq 50); do seq -f "k$key %g" "$SENT"; done | sort -s -k1,1)
    for _ in $(seq 40); do
        got=$(kcat -C -b "$KAFKA" -t out -e -q -f '%k %s\n' | sort -s -k1,1)
        [ "$got" = "$wanted" ] && echo "All $((SENT * 50)) counts are right." && return
        sleep 1
    done
    tw status
    diff <(echo "$wanted") <(echo "$got") | head
    return 1
}
