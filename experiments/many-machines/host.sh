#!/usr/bin/env bash
# host.sh STEP [UNIX_TIME]   does this machine's part of a step. Run each step on all machines at once, in this order:
#   stolen, clocks, prepare, measure TIME, stop
# The environment names this machine (HOST), the machines of each role (BROKERS, STORES, COORDINATORS, CLIENTS and
# WORKERS), the programs (JAVA_HOME, TIDEWATER, GARAGE), and folders for data (DIR) and for logs and results (RESULTS).
set -u
here=$(dirname "$(readlink -f "$0")") zero=$(date +%s)
read -ra brokers <<<"$BROKERS"
read -ra stores <<<"$STORES"
read -ra coordinators <<<"$COORDINATORS"
read -ra clients <<<"$CLIENTS"
read -ra machines <<<"$WORKERS"
per_machine=${PER_MACHINE:-1}
workers=${COUNT:-$((${#machines[@]} * per_machine))}
export TIDEWATER_TOKEN=0123456789abcdef0123456789abcdef
export AWS_ACCESS_KEY_ID=GK${TIDEWATER_TOKEN:0:24} AWS_SECRET_ACCESS_KEY=$TIDEWATER_TOKEN$TIDEWATER_TOKEN
# shellcheck source=servers.sh
. "$here/servers.sh"
# shellcheck source=trial.sh
. "$here/trial.sh"

# Prints this machine's place among the given ones, and fails if it has none.
place() {
    local index=0 host
    for host; do
        [ "$host" != "$HOST" ] || { echo $index && return; }
        index=$((index + 1))
    done
    return 1
}

# The numbers of this machine's workers. Neighbours own parts of one lane, and share a machine.
own_workers() {
    local machine
    machine=$(place "${machines[@]}") || return 0
    seq $(((machine * workers + ${#machines[@]} - 1) / ${#machines[@]})) \
        $((((machine + 1) * workers + ${#machines[@]} - 1) / ${#machines[@]} - 1))
}

worker() { printf 'worker-%04d' "$1"; }
tidewater() { "$TIDEWATER" "$@" --config "$DIR/fleet.conf"; }
call() {
    curl -s -m 20 -X "$1" -H @<(echo "Authorization: Bearer $TIDEWATER_TOKEN") "http://${coordinators[0]}:7001/api/$2"
}
directs() { [ "$HOST" = "${coordinators[0]}" ]; }

mkdir -p "$DIR" "$RESULTS"
"$@"
