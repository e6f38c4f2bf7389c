#!/usr/bin/env bash
# host.sh STEP   does this machine's part of a step: qualify, start, await, measure, verify or stop.
# README.md lists what the environment must name, and settings.sh what it may.
set -u
here=$(dirname "$(readlink -f "$0")")
: "${HOST:?names this machine}" "${DIR:?names a folder for its data}" "${RESULTS:?names a folder for its results}"
LOGS=${LOGS:-$DIR/logs}

fail() {
    echo "$HOST: $*" >&2
    exit 1
}

say() { echo "$(date +%T) $*"; }

python() { python3 -B "$here/$1.py" "${@:2}"; }

mkdir -p "$RESULTS"
case ${1:-} in
qualify) exec python3 -B "$here/qualify.py" "$HOST" >"$RESULTS/qualify.json" ;;
start)
    [ -z "$(ls -A "$DIR" 2>/dev/null)" ] || fail "$DIR is not empty. End an earlier run with the step stop."
    ;;
await)
    while ! grep -qsE "^[0-9:]+ (${2:?names prepare, measure or verify} has ended|The run has ended)" "$RESULTS/progress.txt" && ((SECONDS < ${3:-540})); do sleep 1; done
    tail -n "${LINES_SHOWN:-40}" "$RESULTS/progress.txt"
    exit
    ;;
stop)
    [ -e "$DIR/fleet.conf" ] || exit 0
    # The id of a server that has ended may be another program's by now.
    cat "$DIR"/*.pid 2>/dev/null | while read -r pid; do [ ! "/proc/$pid/cwd" -ef "$DIR" ] || kill -KILL "$pid"; done
    sleep 1
    exec rm -rf "$DIR"
    ;;
measure | verify) ;;
*) fail "The steps are qualify, start, await, measure, verify and stop." ;;
esac

# shellcheck source=settings.sh
. "$here/settings.sh"
# shellcheck source=servers.sh
. "$here/servers.sh"
# shellcheck source=store.sh
. "$here/store.sh"
# shellcheck source=prepare.sh
. "$here/prepare.sh"
# shellcheck source=script.sh
. "$here/script.sh"
# shellcheck source=trial.sh
. "$here/trial.sh"
[ "$1" = start ] || [ -e "$DIR/settings" ] || fail "This machine has not been prepared."
"$1"
