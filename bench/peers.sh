#!/bin/bash
# Moves one real VM's disk with one tool over the emulated link, and replays a real boot on it.
#
#   bench/peers.sh FLOCKSHIFT IMAGES flockshift|copy|rsync|casync|borg|restic|rbd|qemu [RATE]
#
# IMAGES holds base.raw, and its clone on two nights as web1.n1.raw and web1.n2.raw. images.sh builds
# them, and peers/images.sh does so sooner. The boot is a trace of that night's, as dependent reads;
# Flockshift has seen only the other night's. Each result is compared with its source. CASES picks
# among: base-missing base-held repeat. With SYNTH set, IMAGES is a scratch folder, and
# peers/synthetic.sh says what is moved.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
# shellcheck source=bench/guests.sh
source "$here/guests.sh"
tool=$3 rate=${4:-100mbit}
export BORG_BASE_DIR=$work/borg-home BORG_UNKNOWN_UNENCRYPTED_REPO_ACCESS_IS_OK=yes
export CASYNC_SSH_PATH=$here/peers/over-link.sh BORG_RSH=$here/peers/over-link.sh
export FLOCKSHIFT=$flockshift CLUSTER=$work/cluster

boot() { replay "$here/traces/web1-night$1.csv" "$2"; }

if [ -v SYNTH ]; then
    [ "$tool" != flockshift ] || fail "use \`flockshift bench\` for its own figures"
    # shellcheck source=bench/peers/synthetic.sh
    source "$here/peers/synthetic.sh"
fi

# Serves $image at east, and sets $remote to its address as seen from west.
serve() {
    local port=$((20000 + RANDOM % 10000))
    qemu-nbd --fork -r -t -e 8 -f raw -b 127.0.0.1 -p $port --pid-file "$west/server.pid" "$image"
    remote=$(dev link front 127.0.0.1:$port | jq -r .address)
}

# TOOL_prepare is not timed, and leaves $held at west. TOOL_start returns once $disk can boot, and
# TOOL_finish once west no longer needs east.
copy_prepare() { serve; }
copy_start() { nbdcopy "nbd://$remote" "$disk"; }

rsync_prepare() { [ -z "$held" ] || cp "$held" "$disk"; }
rsync_start() { rsync -z --sparse -I -e "$here/peers/over-link.sh" "east:$image" "$disk"; }

casync_prepare() { [ -z "$held" ] || casync make --store "$west/east" "$west/old.caibx" "$held" > /dev/null; }
casync_start() {
    casync make --store "$west/east" "$west/new.caibx" "$image" > /dev/null
    casync extract ${held:+--seed "$held"} --store "east:$west/east" "east:$west/new.caibx" "$disk"
}

# These are the settings with which borg sends least. The repository is at west.
borg_save() {
    SERVER_AT=west borg create -C zstd,3 --chunker-params buzhash,10,23,16,4095 \
        "ssh://west$west/repo::$1" - < "$2"
}
borg_prepare() {
    borg init --encryption none "$west/repo"
    export BORG_RELOCATED_REPO_ACCESS_IS_OK=yes
    [ -z "$held" ] || borg_save old "$held" 2> /dev/null
}
borg_start() {
    borg_save new "$image" 2> /dev/null
    (cd "$west" && borg extract --sparse repo::new 2> /dev/null && mv stdin "$disk")
}

# The repository is at west, behind restic's REST protocol, and is read there without the link.
restic_save() { restic -q -r "$1" backup --stdin < "$2"; }
restic_prepare() {
    local port=$((20000 + RANDOM % 10000))
    export RESTIC_PASSWORD=bench RESTIC_CACHE_DIR=$west/cache
    restic -q -r "$west/repo" init > /dev/null
    [ -z "$held" ] || restic_save "$west/repo" "$held"
    rclone -q --config /dev/null serve restic --addr 127.0.0.1:$port "$west/repo" &
    echo $! > "$west/server.pid"
    remote=rest:http://$(dev link front 127.0.0.1:$port --at west | jq -r .address)
    until restic -q -r "$remote" snapshots &> /dev/null; do sleep 0.2; done
}
restic_start() {
    restic_save "$remote" "$image"
    restic -q -r "$west/repo" restore latest --target "$west" > /dev/null
    mv "$west/stdin" "$disk"
}

# Both images are in one Ceph cluster, which needs what ceph-lab.sh and qemu-block-extra bring.
# The diff is compressed on its way, and the guest boots from the image at west.
rbd_write() { "$here/peers/rbd-diff.py" "$1" "$2" | rbd import-diff --no-progress - "$3"; }
rbd_prepare() {
    local side port=$((20000 + RANDOM % 10000))
    export CEPH_CONF=$work/ceph/ceph.conf
    "$here/ceph-lab.sh" up "$work/ceph" > /dev/null
    for side in east west; do
        rbd create $side --size "$(stat -c %s "$image")B"
        [ -z "$held" ] || rbd_write /dev/zero "$held" $side
        rbd snap create --no-progress $side@held
    done
    rbd_write "${held:-/dev/zero}" "$image" east
    socat -u -b 262144 "tcp-listen:$port,bind=127.0.0.1" - | zstd -d | rbd import-diff --no-progress - west &
    importer=$! disk=rbd:rbd/west
    remote=$(dev link front 127.0.0.1:$port --at west | jq -r .address)
}
rbd_start() {
    rbd snap create --no-progress east@new
    rbd export-diff --no-progress --from-snap held east@new - | zstd -3 | socat -u -b 262144 - "tcp:$remote"
    wait "$importer"
}

qemu_prepare() { serve; }
qemu_start() {
    qemu-img create -q -f qcow2 "$west/overlay" "$(stat -c %s "$image")"
    qemu-storage-daemon --daemonize --pidfile "$west/qemu.pid" \
        --chardev "socket,id=qmp,path=$west/qmp,server=on,wait=off" --monitor qmp \
        --blockdev "nbd,node-name=east,read-only=on,server.type=inet,server.host=${remote%:*},server.port=${remote#*:}" \
        --blockdev "qcow2,node-name=overlay,backing=east,file.driver=file,file.filename=$west/overlay" \
        --blockdev copy-on-read,node-name=top,file=overlay \
        --nbd-server "addr.type=unix,addr.path=$west/nbd" --export nbd,id=top,node-name=top
    qmp '{"execute":"block-stream","arguments":{"job-id":"rest","device":"overlay"}}' > /dev/null
    disk="nbd+unix:///top?socket=$west/nbd"
}
qmp() { socat - "unix:$west/qmp" <<< "{\"execute\":\"qmp_capabilities\"}$1"; }
qemu_finish() { while qmp '{"execute":"query-jobs"}' | grep -q '"rest"'; do sleep 0.2; done; }

flockshift_import() {
    printf 'name = "%s"\n[[vm]]\nname = "web"\ndisks = [{ name = "root", image = "%s" }]\n' \
        "$1" "$2" > "$west/flock.toml"
    fs import "$west/flock.toml" "${@:3}" > /dev/null
}
flockshift_prepare() {
    if [ "$case" = repeat ]; then
        flockshift_import shop "$held" east
        fs copy east:shop west > /dev/null
        flockshift_import shop "$image" east --update
    else
        [ -z "$held" ] || flockshift_import base "$held" west
        flockshift_import shop "$image" east
    fi
    boot $((3 - night)) "$(fs launch east:shop --disks-only | jq -r '.vms[0].disks[0].nbd_uri')"
}
flockshift_start() {
    moved=$(fs move east:shop west --disks-only)
    disk=$(jq -r '.vms[0].disks[0].nbd_uri' <<< "$moved")
}
flockshift_finish() { fs job wait "$(jq -r .job <<< "$moved")" > /dev/null; }

for case in ${CASES:-base-missing base-held repeat}; do
    case $case in
    base-missing) held='' night=1 ;;
    base-held) held=$images/base.raw night=1 ;;
    repeat) held=$images/web1.n1.raw night=2 ;;
    esac
    image=$images/web1.n$night.raw west=$work/west disk=$work/west/disk
    mkdir "$west"
    dev up --link 1gbit --nodes 3 --hosts 1 > /dev/null
    "${tool}_prepare"
    dev link set --link "$rate" > /dev/null
    before=$(dev status | jq .link.bytes) began=$EPOCHREALTIME
    "${tool}_start"
    boot "$night" "$disk"
    running=$(since "$began")
    echo "$tool $case: running after $running s" >&2
    case $tool in flockshift | qemu) "${tool}_finish" ;; esac
    complete=$(since "$began") bytes=$(($(dev status | jq .link.bytes) - before))
    dev link cut > /dev/null
    qemu-img compare -q -f raw -F raw "$image" "$disk" || fail "$tool's copy differs"

    dd if="$image" iflag=nocache count=0 status=none
    began=$EPOCHREALTIME
    boot "$night" "$image"
    echo "$tool $case: running $running s (local $(since "$began") s), complete $complete s," \
        "$(jq -n "$bytes / 1e5 | round / 10") MB"
    [ "$tool" != rbd ] || "$here/ceph-lab.sh" down "$work/ceph"
    stop_daemons
    dev down > /dev/null
    rm -r "$west" "$work/cluster"
done
