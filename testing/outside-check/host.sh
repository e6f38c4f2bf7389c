#!/usr/bin/env bash
# host.sh SCENE [ARGUMENT...]   does one machine's part of a check on separate machines. Give each scene of scenes.sh to
# all of them at the same moment. The client's part ends once the cluster is well again, and says FAILED if it is not.
# The environment names this machine (HOST), the machines of each role (BROKERS, STORE, COORDINATORS and WORKERS; any
# other is the client), the programs (RELEASE, OLD_RELEASE, WEED), a folder on the disk under test (DIR), one for copies
# of disks (SPARE) and one for logs (RESULTS).
set -u
here=$(dirname "$(readlink -f "$0")")
export TIDEWATER_TOKEN=0123456789abcdef0123456789abcdef
export AWS_ACCESS_KEY_ID=tidewater AWS_SECRET_ACCESS_KEY=$TIDEWATER_TOKEN
mkdir -p "$DIR" "$SPARE" "$RESULTS"
began=$EPOCHSECONDS

# A machine is called by its role and place, such as broker-0.
me=client
call() { local n=0 host; for host in $2; do [ "$host" != "$HOST" ] || me=$1-$n; n=$((n + 1)); done; }
call broker "$BROKERS"; call store "$STORE"; call coordinator "$COORDINATORS"; call worker "$WORKERS"

addresses() { printf "$1," $2 | sed 's/,$//'; }
kafka=$(addresses %s:9092 "$BROKERS")
say() { echo "$(date +%T) $me: $*" | tee -a "$RESULTS/scenes.log"; }
note() { echo "$(date +%T.%3N) --- $*" >>"$RESULTS/server.log"; }
tidewater() { "$RELEASE/bin/tidewater" "$@" --config "$DIR/fleet.conf"; }

# at SECONDS PATTERN STEP...   takes the steps on the machines whose names match. The client waits for every line.
at() {
    [[ $me =~ ^($2) || $me == client ]] || return 0
    while ((EPOCHSECONDS < began + $1)); do sleep 0.05; done
    [[ $me =~ ^($2) ]] || return 0
    local step
    for step in "${@:3}"; do note "$step"; $step; done
}
servers='broker|store|coordinator|worker'

runs() { [ -f "$RESULTS/pid" ] && grep -qsE 'tidewater|weed' "/proc/$(<"$RESULTS/pid")/cmdline"; }
signal() { if runs; then kill "-$1" "$(<"$RESULTS/pid")"; fi; }
pause() { signal STOP; }
wake() { signal CONT; }
crash() { signal KILL; while runs; do sleep 0.05; done; sleep 0.3; }
stop() {
    signal TERM
    for _ in {1..900}; do runs || return 0; sleep 0.1; done
    say "FAILED: still running 90 s after SIGTERM"
    crash
}
use() { ln -sfn "${!1}" "$SPARE/release"; }

start() {
    runs && return
    local command=("$SPARE/release/bin/tidewater" "${me%-*}" --name "$me" --config "$DIR/fleet.conf" --set "data=$DIR/node")
    case $me in
    broker-*) command+=(--set "broker-id=${me#*-}") ;;
    store-*) command=("$WEED" server "-dir=$DIR/node" -ip=127.0.0.1 -ip.bind=0.0.0.0 -master.telemetry=false -master.port=5331
        -volume.port=5332 -filer -filer.port=5333 -s3 -s3.port=5334 -volume.max=200 -master.volumeSizeLimitMB=256) ;;
    esac
    "${command[@]}" >>"$RESULTS/server.log" 2>&1 </dev/null &
    echo $! >"$RESULTS/pid"
    sleep 0.2
}

# The store's folder is synchronous, so that it acknowledges only what is on disk.
empty() {
    rm -rf "$DIR/node"
    mkdir "$DIR/node"
    [[ $me != store-* ]] || chattr +S "$DIR/node"
}
copy() { rm -rf "$SPARE/copy"; pause; cp -a "$DIR/node" "$SPARE/copy"; wake; }
old() { empty; cp -a "$SPARE/copy/." "$DIR/node"; sync; }
unmount() { rm -rf "$DIR/former"; mv "$DIR/node" "$DIR/former"; }
former() { rm -rf "$DIR/node"; mv "$DIR/former" "$DIR/node"; }

configure() {
    printf '%s\n' "job = fleet" "param.window = 10s" "listen = 0.0.0.0" "trusted-network = true" "expected-workers = $(wc -w <<<"$WORKERS")" \
        "kafka = $kafka" "broker-quorum = $(addresses %s:9093 "$BROKERS")" \
        "coordinators = $(addresses %s:7030 "$COORDINATORS")" "api = $(addresses http://%s:7001 "$COORDINATORS")" \
        "store = s3://tidewater/fleet?endpoint=http://$STORE:5334" "${@/=/ = }" >"$DIR/fleet.conf"
    sync
}

make_bucket() {
    until curl -so /dev/null http://127.0.0.1:5334; do sleep 1; done
    printf '%s\n' 's3.bucket.create -name tidewater' 'fs.configure -locationPrefix=/buckets/ -fsync -apply' |
        "$WEED" shell -master=127.0.0.1:5331 >>"$RESULTS/server.log" 2>&1
}
spoil() { say "$("$here/spoil.py" http://127.0.0.1:5333/buckets/tidewater/fleet "$@" 2>&1)"; }

# expect WHAT COMMAND...
expect() { if "${@:2}"; then say "ok: $1"; else say "FAILED: $1"; fi; }
# within SECONDS COMMAND...
within() { local end=$((EPOCHSECONDS + $1)); until "${@:2}"; do ((EPOCHSECONDS < end)) || return 1; sleep 1; done; }
well() { say "$("$here/well.py" "$DIR/fleet.conf" "$@" 2>&1)"; }

. "$here/scenes.sh"
[ "$me" != client ] || say "scene $*"
note "scene $*"
"scene_${1//-/_}" "${@:2}"
[ "$me" = client ] || [ -n "${down:-}" ] || runs || say "FAILED: not running after the scene $1"
