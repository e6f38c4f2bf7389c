#!/usr/bin/env bash
# host.sh STEP   does this machine's part of a step. Run each on all machines at once, and wait for all before the next:
#   qualify, prepare, measure, verify, stop
# README.md lists what the environment must name, and settings.sh what it may.
set -u
here=$(dirname "$(readlink -f "$0")")
: "${HOST:?names this machine}" "${DIR:?names a folder for its data}" "${RESULTS:?names a folder for its results}"
LOGS=${LOGS:-$DIR/logs}

fail() {
    echo "$HOST: $*" >&2
    exit 1
}

python() { python3 -B "$here/$1.py" "${@:2}"; }

mkdir -p "$RESULTS"
case ${1:-} in
qualify) exec python3 -B "$here/qualify.py" "$HOST" >"$RESULTS/qualify.json" ;;
prepare) [ -z "$(ls -A "$DIR" 2>/dev/null)" ] || fail "$DIR is not empty. End an earlier run with the step stop." ;;
stop)
    [ -e "$DIR/fleet.conf" ] || exit 0
    # The id of a server that has ended may be another program's by now.
    cat "$DIR"/*.pid 2>/dev/null | while read -r pid; do [ ! "/proc/$pid/cwd" -ef "$DIR" ] || kill -KILL "$pid"; done
    sleep 1
    exec rm -rf "$DIR"
    ;;
measure | verify | source) ;;
*) fail "The steps are qualify, prepare, measure, verify and stop." ;;
esac

# shellcheck source=settings.sh
. "$here/settings.sh"
# shellcheck source=servers.sh
. "$here/servers.sh"
# shellcheck source=script.sh
. "$here/script.sh"
# shellcheck source=trial.sh
. "$here/trial.sh"
[[ $1 != measure && $1 != verify ]] || [ -e "$DIR/settings" ] || fail "This machine has not been prepared."
"$@"
