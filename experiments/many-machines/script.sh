# shellcheck shell=bash disable=SC2154,SC2034
# The run's phases, and what happens in each, for host.sh. Times are seconds from `zero`, when the load begins.

# The floor's load comes first, and its first 20 seconds do not count.
FLOOR_LOAD=-45 FLOOR_FROM=-25 FLOOR_TO=-10
PAUSE_S=10 RUSH_TURN_S=30

at() { sleep "$(awk -v due=$((zero + $1)) -v now="$EPOCHREALTIME" 'BEGIN {printf "%.3f", (due > now ? due - now : 0)}')"; }

# Sets `phases` to one "NAME FROM TO EVENT..." for each, END, and `rush` to the load's options for its rush hours.
read_script() {
    local entry name event pattern='(steady|drain|return|pause|kill|slow-worker|slow-broker|rush|loss)'
    local -A seen=()
    phases=() rush=() END=$WARM_UP
    [[ $WARM_UP =~ ^[1-9][0-9]*0$ ]] || fail "WARM_UP is a multiple of 10, the length of a window."
    for entry in $SCRIPT; do
        [[ $entry =~ ^$pattern(\+$pattern)*:[1-9][0-9]*0$ ]] ||
            fail "'$entry' is not EVENT:SECONDS, with a multiple of 10 and events of $pattern."
        name=${entry%:*}
        for event in ${name//+/ }; do
            [ "$event" = steady ] || ((workers >= 6)) || fail "$event needs six workers or more."
            [ "$event" = steady ] || [ ! -v "seen[$event]" ] || fail "$event is in the script twice."
            [ "$event" != rush ] || rush=(--rush-hours "$END..$((END + ${entry#*:}))" --rush-turn "${RUSH_TURN_S}s")
            seen[$event]=1
        done
        phases+=("$((${#phases[@]} + 1)).$name $END $((END + ${entry#*:})) ${name//+/ }")
        END=$((END + ${entry#*:}))
    done
    ((${#phases[@]})) || fail "SCRIPT is empty."
}

drained() {
    local index
    for ((index = 2; index < workers; index += 10)); do worker $index; done
}

# The nodes that an event harms. Two of the lost share a lane, and so some bins' only copies, as is likely among hundreds.
victims() {
    local index
    case $1 in
    pause) worker $((workers * 3 / 10 + 1)) ;;
    kill) worker $((workers * 6 / 10 + 1)) ;;
    slow-worker) worker $((workers * 8 / 10 + 1)) ;;
    slow-broker) jq -r '"broker-\(.[0][0])"' "$LOGS/lanes.json" 2>/dev/null ;;
    loss) for index in $({ echo 5 && echo 6 && seq 25 20 "$workers"; } | head -n $((workers < 12 ? 1 : workers < 30 ? 2 : (workers + 10) / 20))); do worker "$index"; done ;;
    esac
}

# slow PID UNTIL   lets a process run for a tenth of the time.
slow() {
    while ((EPOCHSECONDS < zero + $2)); do
        kill -STOP "$1" && sleep 0.09
        kill -CONT "$1" && sleep 0.01 || return
    done
}

# harm EVENT FROM TO NODE   A fault begins a second into its phase. A slowed node has the last ten seconds to recover.
harm() {
    local pid
    pid=$(cat "$DIR/$4.pid") && at $(($2 + 1)) && kill -0 "$pid" || return
    echo "{\"node\":\"$4\",\"event\":\"$1\",\"second\":$EPOCHREALTIME}" >>"$LOGS/faults.jsonl"
    case $1 in
    pause) kill -STOP "$pid" && at $(($2 + 1 + PAUSE_S)) && kill -CONT "$pid" ;;
    kill | loss) end "$4" ;;
    slow-*) slow "$pid" $(($3 - $2 > 10 ? $3 - 10 : $3)) ;;
    esac
}

order() { echo "{\"second\":$EPOCHREALTIME,\"call\":\"$1\",\"answer\":$(call POST "$1" | jq -c '{bins, bytes, copyBytes, error}' | grep . || echo null)}"; }

# direct EVENT FROM TO   A drain takes every tenth worker, and the return gives them their share back.
direct() {
    local name
    at "$2"
    case $1 in
    drain) for name in $(drained); do order "drain?worker=$name"; done ;;
    return)
        for name in $(drained); do call POST "undrain?worker=$name" >/dev/null; done
        order rebalance
        ;;
    rush)
        call POST "autopilot?on=true" >/dev/null
        at "$3" && call POST "autopilot?on=$autopilot" >/dev/null
        ;;
    esac
} >>"$LOGS/orders.jsonl"

play() {
    local phase from to events event name autopilot
    if directs; then autopilot=$(call GET status | jq .autopilot); fi
    for phase in "${phases[@]}"; do
        read -r _ from to events <<<"$phase"
        for event in $events; do
            if directs; then direct "$event" "$from" "$to" & fi
            for name in $(victims "$event"); do
                if [ -e "$DIR/$name.pid" ]; then harm "$event" "$from" "$to" "$name" & fi
            done
        done
    done
}
