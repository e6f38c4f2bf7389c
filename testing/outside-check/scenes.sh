# shellcheck shell=bash
# The scenes of host.sh. Each line gives a second, the machines that act then, and their steps.

# begin RELEASE|OLD_RELEASE [SETTING=VALUE...]   discards any earlier cluster, and creates the job.
scene_begin() {
    at 0 "$servers" crash empty "use $1"
    configure "${@:2}"
    at 3 "$servers" start
    at 3 store make_bucket
    [ "$me" = client ] || return 0
    [ -s "$RESULTS/verdict" ] || [ ! -f "$RESULTS/clients" ] || kill -KILL -- "-$(<"$RESULTS/clients")"
    rm -rf "$DIR/record" "$RESULTS/clients"
    sleep 15
    expect "the job is created" within 120 "${!1}/bin/tidewater" create --config "$DIR/fleet.conf"
    well
}

# clients LOG COMMAND...   runs them in a process group of their own, which the next `begin` ends if need be.
clients() {
    rm -f "$RESULTS/verdict" "$RESULTS/$1"
    set -m
    ("${@:2}"; echo $? >"$RESULTS/verdict") >"$RESULTS/$1" 2>&1 </dev/null &
    echo $! >"$RESULTS/clients"
    set +m
}

# record [OPTION...]   starts run.py, and waits until it is ready for faults.
scene_record() {
    [ "$me" = client ] || return 0
    clients record.log "$here/run.py" "$RELEASE" "$DIR/record" --config "$DIR/fleet.conf" --seconds 3600 "$@"
    expect "the clients run" within 300 grep -qs "faults begin" "$RESULTS/record.log"
    sleep 10
}

# finish [verify]   ends the load, and checks the record. `verify` needs all input and output to be still there.
scene_finish() {
    [ "$me" = client ] || return 0
    touch "$DIR/record/end"
    within 500 test -s "$RESULTS/verdict"
    sed -n '/faults end/,$p' "$RESULTS/record.log" | grep -v -e WARN -e ' operator ' | cut -c1-400 | tee "$RESULTS/check.log"
    expect "the record keeps every promise" grep -qsx 0 "$RESULTS/verdict"
    [ $# = 0 ] || scene_verify
}

# watch DURATION SEED   has `chaos watch` in place of `record`, and `watched` in place of `finish`.
scene_watch() { [ "$me" != client ] || clients watch.log tidewater chaos watch --rate 1000 --duration "$1" --seed "$2"; }
scene_watched() {
    [ "$me" = client ] || return 0
    within 500 test -s "$RESULTS/verdict"
    expect "chaos watch passes" grep -qsx 0 "$RESULTS/verdict"
}
scene_verify() { [ "$me" != client ] || expect "verify passes" tidewater verify; }

# idle SECONDS   is for partitions, which you cause meanwhile.
scene_idle() { at "$1" client well; }

# After a power cut.
scene_restart() { at 0 "$servers" start; at 5 client well; }

# bad-first N empty|old|former   Broker N comes back first with such a disk. It may follow a power cut.
scene_bad_first() {
    at 0 broker crash
    at 0 'store|coordinator|worker' start
    at 2 "broker-$1" "$2" start
    at 12 "broker-$((($1 + 1) % 3))" start
    at 26 broker start
    at 28 client well
}

# two-bad N   Only broker N has its disk, and it comes last.
scene_two_bad() {
    at 0 broker crash
    at 2 "broker-$((($1 + 1) % 3))" empty start
    at 2 "broker-$((($1 + 2) % 3))" old start
    at 18 broker start
    at 20 client well
}

# beside-stale N empty|old   Broker N comes back with such a disk, beside one that is behind, while the third is paused.
scene_beside_stale() {
    local stale=broker-$((($1 + 1) % 3)) good=broker-$((($1 + 2) % 3))
    at 0 "$stale" pause
    at 15 "$good" pause
    at 15 "broker-$1" crash "$2"
    at 16 "$stale" wake
    at 16 "broker-$1" start
    at 36 "$good" wake
    at 38 client well
}

# replace-disk N   keeps broker N's disk for `former`, and copies the others' for `old`.
scene_replace_disk() {
    at 0 broker copy
    at 4 "broker-$1" crash unmount start
    at 10 client well
}

scene_pause_brokers() {
    at 0 broker-0 pause; at 7 broker-0 wake
    at 7 broker-1 pause; at 14 broker-1 wake
    at 13 broker-2 pause; at 21 broker-2 wake
    at 21 broker-0 pause; at 23 broker-1 crash; at 28 broker-0 wake
    at 28 broker-2 pause; at 29 broker-1 start; at 35 broker-2 wake
    at 40 client well
}

scene_workers() {
    at 0 worker-0 crash; at 2 worker-1 pause; at 5 worker-0 start; at 9 worker-1 wake
    at 12 coordinator-0 crash; at 12 worker-2 crash empty; at 16 'coordinator-0|worker-2' start
    at 22 coordinator-1 pause; at 23 worker-0 pause; at 29 coordinator-1 wake; at 31 worker-0 wake
    at 33 worker-1 stop start
    at 38 client well
}

# With `standbys=1` and three workers, half of each lost worker's bins have their standby on the other.
scene_owner_and_standby() {
    at 0 client count_cold
    at 1 worker-2 pause; at 6 worker-2 wake
    at 24 client count_cold
    at 25 'worker-0|worker-1' crash empty
    at 33 'worker-0|worker-1' start
    at 38 client well
}
count_cold() { say "$(tidewater status --json | grep -o '"bins":[0-9]*,"binsWaiting":[0-9]*,"binsWithoutStandby":[0-9]*')"; }

# For brokers that forget producers after 10 s. In the second pause, no leader is there to renew the fence.
scene_long_pauses() {
    at 0 worker-0 pause; at 24 worker-0 wake
    at 30 worker-1 pause; at 36 coordinator pause; at 54 worker-1 wake; at 58 coordinator wake
    at 60 client well
}

# spoil-store delete|damage   A third of the store's files, and then a drain and a kill.
scene_spoil_store() { at 0 store "spoil $1"; drain_and_kill 3; }
scene_store_back() { at 0 store copy; at 28 store crash old start; drain_and_kill 33; }
drain_and_kill() {
    at "$1" client drain
    at $(($1 + 3)) worker-1 crash
    at $(($1 + 12)) worker-1 start
    at $(($1 + 32)) client well
}
drain() {
    within 60 tidewater drain worker-0 >/dev/null 2>&1 || say "FAILED: the drain was refused"
    tidewater undrain worker-0 >/dev/null
}

# Shows that the store alone is enough, once `status` has said that it is whole.
scene_no_caches() { at 0 worker crash empty; at 3 worker start; at 8 client well; }

# clean-stop FIRST SECOND   stops those two roles in that order and then the brokers, and deletes all output meanwhile.
scene_clean_stop() {
    at 0 "$1" stop
    at 6 "$2" stop
    at 16 broker stop
    at 20 broker start
    at 35 client delete_output
    at 60 'coordinator|worker' start
    at 65 client well
}
delete_output() { expect "all output is deleted" "$here/run-java" "$RELEASE" DeleteOutput "$kafka" "$DIR/record"; }

# upgrade PATTERN...   replaces each of those in turn, 20 s apart.
scene_upgrade() {
    local second=0 nodes
    for nodes; do at $second "$nodes" stop "use RELEASE" start; second=$((second + 20)); done
    at $((second - 10)) client well
}

scene_stopped_upgrade() {
    at 0 coordinator stop
    at 3 worker stop
    at 8 broker stop
    at 20 'broker|coordinator|worker' "use RELEASE" start
    at 25 client well raised
}

# The last old worker sleeps while the last old coordinator is replaced, and wakes in a job of the new format.
scene_old_sleeper() {
    at 0 worker-2 pause
    at 3 coordinator-1 stop "use RELEASE" start
    at 25 client raised
    at 30 worker-2 wake refused "use RELEASE" start
    at 45 client well
}

scene_old_returns() {
    at 0 'worker-0|coordinator-0' crash "use OLD_RELEASE" start refused "use RELEASE" start
    at 20 client well
}
has_risen() { timeout 10 kcat -b "$kafka" -C -t fleet.ledger -p 0 -eq | grep -a FormatRaised >/dev/null; }
raised() { expect "the format has risen" within 20 has_risen; }
ended() { ! runs; }
refused() {
    expect "the old node stops" within 40 ended
    say "$(grep -v '^\s*at ' "$RESULTS/server.log" | tail -n 2 | cut -c1-250)"
    crash
}

# The next three are a run of their own, with no `record`.
scene_send() {
    [ "$me" = client ] || return 0
    mkdir "$DIR/record"
    clients send.log "$here/run-java" "$RELEASE" AfterLoss "$kafka" "$DIR/record"
    sleep 20
}

# log-back [PATTERN]   puts all brokers' disks back by 15 s. Those nodes are down until the input has grown past its old end.
scene_log_back() {
    at 0 broker copy
    at 15 "broker|${1:-broker}" crash
    at 17 broker old start
    at 17 client mark_loss
    [ $# = 0 ] || at 60 "$1" start
    [ "$me" = client ] || return 0
    expect "status names the input's partition" within 120 names_loss
    sleep 10
    local before
    before=$(output_ends)
    expect "verify fails" fails tidewater verify --patience 5s
    expect "accept-loss lists the losses" tidewater accept-loss
    sleep 5
    expect "the job is not running" grep -q '"running":false' <(tidewater status --json)
    expect "no output is sent" test -n "$before" -a "$before" = "$(output_ends)"
    expect "the loss is accepted" tidewater accept-loss --yes
    well
}
mark_loss() { echo "${EPOCHSECONDS}000" >"$DIR/record/lost"; }
names_loss() { tidewater status 2>&1 | tee "$RESULTS/status" | grep 'fleet.telemetry-[0-9] has lost records' >/dev/null; }
output_ends() { kcat -b "$kafka" -Q -tfleet.scores:{0..3}:-1 2>/dev/null | sort; }
fails() { "$@" >"$RESULTS/failure" 2>&1; local code=$?; tail -n 2 "$RESULTS/failure" | cut -c1-250; [ $code = 1 ]; }

scene_after_loss() {
    [ "$me" = client ] || return 0
    touch "$DIR/record/stop"
    within 200 test -s "$RESULTS/verdict"
    grep -v WARN "$RESULTS/send.log" | tail -n 8
    expect "every input since the loss has one score" grep -qsx 0 "$RESULTS/verdict"
    expect "verify still fails" fails tidewater verify --patience 5s
}

scene_end() { down=yes; at 0 "$servers" crash; }
