#!/usr/bin/env bash
# run.sh DIR WORKERS RATE [OPTION OF up...]   runs so many worker processes on this machine, through a move of a tenth
# of the state, a pause during a second move, a death and the loss of 5%. TIDEWATER names a release's bin/tidewater.
set -u
export TIDEWATER_DIR=$1
dir=$1 workers=$2 rate=$3 spare=$(($2 / 10)) tw=$TIDEWATER
traffic=(--rate "$rate" --vehicles "${VEHICLES:-100000}" --state "${STATE:-1000m}" --linger "${LINGER:-5ms}")
node() { jq -r --arg name "$1" ".nodes[] | select(.name == \$name) | .$2" "$dir/cluster.json"; }
call() { curl -s -X "$1" -H @<(echo "Authorization: Bearer $(cat "$dir/token")") "$(jq -r .api "$dir/cluster.json")/api/$2"; }
at() { while [ "$(date +%s)" -lt $((start + $1)) ]; do sleep 0.02; done; }
ticks() { for pid; do cat "/proc/$pid/stat"; done | awk '{sum += $14 + $15} END {print sum}'; }
role() { jq -r --arg role "$1" '.nodes[] | select(.role == $role) | .pid' "$dir/cluster.json"; }
# CPU ticks of the leader, the workers and the brokers, and the bytes and packets on the coordinators' links.
counters() {
    local ports
    ports=$(sed -n 's/^coordinators *= *//p' "$dir/tidewater.conf" | grep -o ':[0-9]*' | sed 's/^/or sport = /' | xargs)
    # shellcheck disable=SC2046
    echo "$(date +%s.%N) $(ticks "$leader") $(ticks $(role worker)) $(ticks $(role broker))" "$(ss -tinH "( ${ports#or} )" |
        grep -oE '(bytes_received|bytes_sent|data_segs_in):[0-9]+' |
        awk -F: '{sum[$1 ~ /bytes/] += $2} END {printf "%.0f %.0f", sum[1], sum[0]}')"
}
costs() {
    awk -v phase="$1" -v n=$((workers + spare)) '{s = $7 - $1; printf "%s: cores: leader %.2f, workers %.1f, brokers %.1f;" \
        " a worker: %.1f kB/s, %.0f packets/s\n", phase, ($8 - $2) / s / 100, ($9 - $3) / s / 100, ($10 - $4) / s / 100,
        ($11 - $5) / s / n / 1000, ($12 - $6) / s / n}' <<<"$2 $3"
}

trap '"$tw" down' EXIT
time "$tw" up --workers $((workers + spare)) --worker-memory "${MEMORY:-400m}" --durability replicated --param window=10s "${@:4}" || exit
for ((i = workers; i < workers + spare; i++)); do call POST "drain?worker=worker-$i" >/dev/null; done
until call GET status | jq -e '.movesPending == 0' >/dev/null; do sleep 1; done
"$tw" load "${traffic[@]}" --floor --duration 15s --log "$dir/floor.hlog" >/dev/null 2>&1
"$tw" load report "$dir/floor.hlog" --phase floor=5..15
"$tw" load "${traffic[@]}" --prefill --duration 0s
paused=worker-$((workers * 3 / 10 + 1)) killed=worker-$((workers * 6 / 10 + 1))
start=$(date +%s)
"$tw" load "${traffic[@]}" --duration 130s --watch "$paused,$killed" --log "$dir/run.hlog" 2>/dev/null | tail -n 1 &
at 20 && call POST rebalance >/dev/null
at 39 && leader=$(node "$(call GET leader | jq -r .leader)" pid)
at 40 && first=$(counters)
at 60 && second=$(counters)
for ((i = workers; i < workers + spare; i++)); do call POST "undrain?worker=worker-$i" >/dev/null; done
call POST rebalance | jq -c '{id, bins, bytes}'
until call GET status | jq -e '.movesPending == 0' >/dev/null || [ "$(date +%s)" -ge $((start + 79)) ]; do sleep 0.5; done
echo "The move ended after $(($(date +%s) - start - 60)) s"
at 80 && third=$(counters)
call POST "drain?worker=$paused" >/dev/null && kill -STOP "$(node "$paused" pid)"
at 90 && kill -CONT "$(node "$paused" pid)"
at 100 && kill -KILL "$(node "$killed" pid)"
at 115 && for ((i = 5; i < workers; i += 20)); do kill -KILL "$(node "worker-$i" pid)"; done
wait
costs steady "$first" "$second" && costs move "$second" "$third"
phase() { echo "--phase=$1=$((start + $2))..$((start + $3))"; }
"$tw" load report "$dir/run.hlog" "$(phase steady 40 60)" "$(phase move 60 80)" "$(phase pause 80 100)" \
    "$(phase kill 100 115)" "$(phase lose-5% 115 140)"
echo "$(cat "$dir"/logs/coordinator-*.log | grep -c Evicting) evictions; load average $(cut -d' ' -f1-3 /proc/loadavg)"
"$tw" verify
