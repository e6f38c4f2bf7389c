# shellcheck shell=bash disable=SC2034,SC1090,SC1091
# The settings of a run, and this machine's part in it, for host.sh. The environment overrides each default, and later
# steps keep what `start` was given.

[ ! -e "$DIR/settings" ] || . "$DIR/settings"
. "${MACHINES:?names the file that assign.py wrote}" || exit
read -ra brokers <<<"$BROKERS"
read -ra stores <<<"${STORES:-}"
read -ra coordinators <<<"$COORDINATORS"
read -ra clients <<<"$CLIENTS"
read -ra machines <<<"$WORKERS"

kept=(MACHINES KIT JAVA_HOME)
default() {
    [ -v "$1" ] || printf -v "$1" %s "$2"
    kept+=("$1")
}
keep_settings() {
    local name
    for name in "${kept[@]}"; do printf '[ -v %s ] || export %s=%q\n' "$name" "$name" "${!name}"; done >"$DIR/settings"
}
least() { echo $(($1 < $2 ? $1 : $2)); }

# The kit's build that runs the job, and the one that sends the load, which stays the same in a comparison.
default BUILD new
default LOAD_BUILD new
# `tuned` is `replicated` with a declared partitioner, `defaults` sets neither, and `bridge` is `replicated` through a bridge.
default PROFILE tuned
# Further lines of the configuration, and further options of `tidewater load`.
default SETTINGS ""
default LOAD_OPTIONS ""

default PER_MACHINE 1
default COUNT $((${#machines[@]} * PER_MACHINE))
workers=$COUNT
default LANES "$(least $(((workers + 3) / 4)) 100)"
default BINS $(($(least $((327 * workers)) 131072) / LANES * LANES))
default RATE $((5000 * workers))
default VEHICLES $((10000 * workers))
default STATE $((90 * workers))m
default SEED 1
# `seed` writes the state as checkpoints, at any size. `prefill` sends it as events, and leaves `verify` half the work.
default FILL prefill

# A machine's workers share half of its memory, which leaves room for a checker.
sharing=$(((workers + ${#machines[@]} - 1) / ${#machines[@]}))
default WORKER_MEMORY "$(awk -v sharing=$sharing '/MemTotal/ {printf "%dm", $2 / 2048 / sharing}' /proc/meminfo)"
default COORDINATOR_MEMORY $((workers > 100 ? 6 : 1))g
default BROKER_HEAP "-Xms1g -XX:SoftMaxHeapSize=1g -Xmx3g"
default CHECKER_HEAP 2500m

# The product's limit on all copies together is for a store that does not grow with the workers.
default CLUSTER_COPY_RATE $((${#stores[@]} || workers < 80 ? 8 : workers / 10))g

# Phases, as EVENT:SECONDS. Events that are joined by `+` share a phase. script.sh says what each does.
default SCRIPT "steady:30 drain:60 return:40 pause:20 kill:20 slow-worker:30 slow-broker:30 rush:90 loss:40"
default WARM_UP 30
# The seconds from the end of `prepare`, or from the call of a later `measure`, until the floor's load begins.
default LEAD $((5 + 5 * sharing + ${#brokers[@]} / 6))
# After so many seconds, `prepare` and `verify` give up.
default PATIENCE 540
# The load begins so many seconds after the job runs, even if some bins still lack a standby.
default STANDBY_PATIENCE 120
# With 1, each machine's clock is set to the last coordinator's. That makes the times of alerts and windows, and a score's
# parts, right to half a round trip. It is off because it changes the clock for every program, so turn it on only on
# machines that do nothing else. See journal/one-tool-for-large-runs.md.
default SET_CLOCKS 0

: "${KIT:?names the folder that kit made}" "${JAVA_HOME:?names a JDK 25}"
export JAVA_HOME
for build in "$BUILD" "$LOAD_BUILD"; do [ -x "$KIT/$build/bin/tidewater" ] || fail "$KIT has no build named $build."; done
[[ $PROFILE =~ ^(tuned|defaults|bridge)$ ]] || fail "PROFILE is tuned, defaults or bridge."
[[ $FILL =~ ^(seed|prefill)$ ]] || fail "FILL is seed or prefill."
((${#clients[@]} <= LANES)) || fail "Each machine of the load needs a lane, and there are $LANES."

export TIDEWATER_TOKEN=0123456789abcdef0123456789abcdef
export AWS_ACCESS_KEY_ID=GK${TIDEWATER_TOKEN:0:24} AWS_SECRET_ACCESS_KEY=$TIDEWATER_TOKEN$TIDEWATER_TOKEN

# Prints this machine's place among the given ones, and fails if it has none.
place() {
    local index=0 host
    for host; do
        [ "$host" != "$HOST" ] || { echo $index && return; }
        index=$((index + 1))
    done
    return 1
}
among() { place "$@" >/dev/null; }
directs() { [ "$HOST" = "${coordinators[0]}" ]; }
timekeeper=${coordinators[-1]}
keeps_time() { [ "$HOST" = "$timekeeper" ]; }

# The numbers of this machine's workers. Neighbours own parts of one lane, and share a machine.
own_workers() {
    local machine
    machine=$(place "${machines[@]}") || return 0
    seq $(((machine * workers + ${#machines[@]} - 1) / ${#machines[@]})) \
        $((((machine + 1) * workers + ${#machines[@]} - 1) / ${#machines[@]} - 1))
}
worker() { printf 'worker-%04d\n' "$1"; }

among "${brokers[@]}" "${stores[@]}" "${coordinators[@]}" "${clients[@]}" "${machines[@]}" || exit 0
