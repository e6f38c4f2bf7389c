# shellcheck shell=bash
# Ten hosts on one Linux machine, each a network namespace with a disk of its own. Source it as root, with
# DIR (a new folder), TIDEWATER (a release's bin/tidewater) and WEED (SeaweedFS's program) set.
BROKERS=(11 12 13) STORE=14 COORDINATORS=(15 16) WORKERS=(21 22 23 24) CLIENT=30
SERVERS=("${BROKERS[@]}" "$STORE" "${COORDINATORS[@]}" "${WORKERS[@]}")
NET=192.168.77
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=testsecret TIDEWATER_TOKEN=0123456789abcdef0123456789abcdef

on() { nsenter "--net=/run/netns/power-$1" "${@:2}"; }
tidewater() { on $CLIENT "$TIDEWATER" "$@" --config "$DIR/fleet.conf"; }
weed_shell() { on $STORE "$WEED" shell -master=$NET.$STORE:9333 <<<"$1"; }
say() { echo "$(date -u +%T) $*"; }

# build SETTING...
build() {
    mkdir "$DIR"
    ip netns add power-switch
    on switch ip link add switch up type bridge
    for host in "${SERVERS[@]}" $CLIENT; do
        ip netns add "power-$host"
        on switch ip link add "port$host" up master switch type veth peer eth0 netns "power-$host"
        on "$host" sh -c "ip addr add $NET.$host/24 dev eth0 && ip link set eth0 up && ip link set lo up"
    done
    for host in "${SERVERS[@]}"; do new_disk "$host"; done
    printf '%s\n' "job = fleet" "param.window = 10s" "listen = 0.0.0.0" "trusted-network = true" "expected-workers = 4" \
        "kafka = $NET.11:9092,$NET.12:9092,$NET.13:9092" "broker-quorum = $NET.11:9093,$NET.12:9093,$NET.13:9093" \
        "coordinators = $NET.15:7030,$NET.16:7030" "api = http://$NET.15:7001,http://$NET.16:7001" \
        "store = s3://tidewater/fleet?endpoint=http://$NET.$STORE:8333" \
        "broker-cores = 2" "worker-memory = 1g" "threads = 1" "$@" >"$DIR/fleet.conf"
    echo '{"identities": [{"name": "test", "credentials": [{"accessKey": "test", "secretKey": "testsecret"}],
        "actions": ["Admin", "Read", "Write", "List"]}]}' >"$DIR/s3.json"
}

new_disk() {
    rm -f "$DIR/$1.img"
    truncate -s 4G "$DIR/$1.img"
    mkfs.ext4 -q "$DIR/$1.img"
    mount --mkdir -o loop "$DIR/$1.img" "$DIR/$1"
}

start() {
    local host command
    for host; do
        case $host in
        1[123]) command=("$TIDEWATER" broker --name "broker-$host" --set "broker-id=$((host - 11))") ;;
        1[56]) command=("$TIDEWATER" coordinator --name "coordinator-$host") ;;
        2?) command=("$TIDEWATER" worker --name "worker-$host") ;;
        esac
        command+=(--config "$DIR/fleet.conf" --set "data=$DIR/$host/data")
        [ "$host" != $STORE ] || command=(env WEED_MASTER_VOLUME_GROWTH_COPY_1=1 "$WEED" server -dir="$DIR/$host"
            -ip=$NET.$STORE -master.telemetry=false -filer -s3 -s3.port.iceberg=0 -s3.config="$DIR/s3.json"
            -master.volumeSizeLimitMB=256 -volume.max=12)
        (cd "$DIR" && on "$host" "${command[@]}" >>"$host.log" 2>&1 </dev/null &)
    done
}

# signal NAME HOST...
signal() { for host in "${@:2}"; do ip netns pids "power-$host"; done | xargs -r kill "-$1"; }

# Drops whatever these hosts have not synced, all within a few milliseconds, and mounts their disks again.
cut_power() {
    signal STOP "$@"
    python3 - "${@/#/$DIR/}" <<'PYTHON'
import fcntl, os, struct, sys
LOOP, SHUTDOWN, NO_LOG_FLUSH = 7, 0x8004587D, 2
for disk in [os.open(path, os.O_RDONLY) for path in sys.argv[1:]]:
    assert os.major(os.fstat(disk).st_dev) == LOOP, "not one of the rig's disks"
    fcntl.ioctl(disk, SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
PYTHON
    signal KILL "$@"
    for host; do
        until umount "$DIR/$host" 2>/dev/null; do sleep 0.1; done
        mount -o loop "$DIR/$host.img" "$DIR/$host"
    done
}

# mute "HOST..." "HOST...": what the first send to the second is lost without a word.
mute() {
    for from in $1; do for to in $2; do
        on "$from" ip neigh replace "$NET.$to" lladdr 02:00:00:00:00:00 dev eth0 nud permanent
    done; done
}
part() { mute "$1" "$2" && mute "$2" "$1"; }
heal() { for host in "${SERVERS[@]}" $CLIENT; do on "$host" ip neigh flush dev eth0 nud permanent; done; }

dismantle() {
    signal KILL "${SERVERS[@]}" $CLIENT
    sleep 2
    for host in "${SERVERS[@]}"; do umount "$DIR/$host" && rm -r "${DIR:?}/$host" "$DIR/$host.img"; done
    for host in "${SERVERS[@]}" $CLIENT switch; do ip netns del "power-$host"; done
}
