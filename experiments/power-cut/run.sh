#!/usr/bin/env bash
# run.sh power|network [SETTING...]   causes faults under `chaos watch`; see rig.sh for what it needs.
# With STORE_SYNC=no, SeaweedFS is left as it comes, and acknowledges what it has not synced.
set -u
. "$(dirname "$0")/rig.sh"

power() {
    for cut in 1 2 3; do
        sleep 25
        say "Power cut $cut"
        cut_power "${SERVERS[@]}"
        start "${SERVERS[@]}"
        sleep 30
    done
}

# briefly "WHAT" FAULT ARGUMENT...
briefly() { sleep 12 && say "$1" && "${@:2}" && sleep 8 && heal && signal CONT "${SERVERS[@]}"; }

network() {
    briefly "A worker is cut off" part 21 "${SERVERS[*]}"
    briefly "A worker is not heard by the coordinators" mute 22 "${COORDINATORS[*]}"
    briefly "A worker does not hear the brokers" mute "${BROKERS[*]}" 23
    briefly "A broker, a coordinator and two workers are parted from the rest" part "11 15 21 22" "12 13 14 16 23 24 $CLIENT"
    briefly "The other coordinator hears nobody" mute "${SERVERS[*]}" 16
    briefly "The store is cut off" part $STORE "${WORKERS[*]} ${COORDINATORS[*]}"
    briefly "A broker and a worker pause" signal STOP 12 24
    sleep 12
    say "A worker is destroyed, and another gets its name"
    cut_power 22 && umount "$DIR/22" && new_disk 22 && sleep 5 && start 22
}

build "${@:2}"
trap dismantle EXIT
[ "${STORE_SYNC:-}" = no ] || chattr +S "$DIR/$STORE"
start "${SERVERS[@]}"
until weed_shell "s3.bucket.create -name tidewater" 2>&1 | grep -q created; do sleep 1; done
until tidewater create; do sleep 2; done
until tidewater status --json 2>/dev/null | grep -q '"running":true'; do sleep 1; done
tidewater chaos watch --duration 180s &
"$1"
wait $!
