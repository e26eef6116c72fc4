#!/bin/bash
# Times a move of real Debian guests under QEMU, from the request to the last FLOCK-READY, beside
# the same guests on plain local files, and beside the same move with their reads replayed. Then
# checks every byte that moved, with the link cut.
#
#   bench/real-boots.sh FLOCKSHIFT IMAGES [RATE]
#
# IMAGES is as images.sh builds it, with base.raw and each VM's next night as VM.n2.raw. The second
# night is what moves. CASES picks among: base-missing base-held repeat never-booted. VMS names
# the guests; by default it leaves out Tomcat's, whose start under emulation outlasts the whole copy.
# GUEST_CORES, as in 0-3, pins the guests. Run this script on other cores, or the copy slows their boots.
# A replay has no guests, and gets both sets.
set -euo pipefail
# shellcheck source=bench/guests.sh
source "$(dirname "$0")/guests.sh"
rate=${3:-100mbit}
read -ra vms <<< "${VMS:-web1 web2 db1 db2}"
# With two, emulation has hung a guest's kernel before its first disk read.
guest_cpus=1

own_cores=$(taskset -cp $$ | awk '{ print $NF }')
if [ -v GUEST_CORES ]; then
    mkdir "$work/bin"
    printf '#!/bin/sh\nexec taskset -c %s %s "$@"\n' "$GUEST_CORES" "$(command -v qemu-system-x86_64)" \
        > "$work/bin/qemu-system-x86_64"
    chmod +x "$work/bin/qemu-system-x86_64"
    PATH=$work/bin:$PATH
fi

# Runs a command for every VM at once, with the VM as its first argument, and prints when each ended.
each() {
    local vm pid pids=()
    for vm in "${vms[@]}"; do
        { "$1" "$vm" "${@:2}"; printf ' %s=%s' "$vm" "$(since "$began")"; } &
        pids+=($!)
    done
    for pid in "${pids[@]}"; do wait "$pid"; done
}

await_guest() {
    ln -sf "$2" "$work/$1.last-console"
    await_lines "$2" FLOCK-READY
}

# Prints how long each guest's processor stood idle for its disk. Unlike the time of a boot, that
# hardly depends on the speed of emulation.
print_waits() {
    local vm
    printf '; waited'
    for vm in "${vms[@]}"; do
        await_lines "$work/$vm.last-console" 'FLOCK-WAITED [0-9.]+ s'
        printf ' %s=%s' "$vm" "$(grep -aoP 'FLOCK-WAITED \K[0-9.]+' "$work/$vm.last-console")"
    done
}

# Boots a guest on the machine that a host agent gives it, and keeps its reads as trace $2.
boot_locally() {
    rm -f "$work/$1".{console,reads}
    qemu-system-x86_64 -machine q35,sata=off -nodefaults -display none -accel tcg -cpu Westmere \
        -smp $guest_cpus -m 2G -kernel "$images/vmlinuz" -initrd "$images/initrd.img" -append "$cmdline" \
        -drive "file=$images/$1.n2.raw,format=raw,if=virtio,snapshot=on" \
        -drive "file=$work/job.raw,format=raw,if=virtio,snapshot=on" \
        -serial "file:$work/$1.console" -monitor "unix:$work/$1.monitor,server,nowait" \
        -trace virtio_blk_handle_read -D "$work/$1.reads" -daemonize -pidfile "$work/$1.pid"
    await_guest "$1" "$work/$1.console"
    # The last read so far may be of the job's disk, so the root is the device that has read most.
    awk -v OFS=, '{ reads[$3] = reads[$3] 0 OFS "R" OFS sprintf("%.0f", $7 * 512) OFS $9 * 512 ORS }
        END { for (device in reads) if (length(reads[device]) > length(root)) root = reads[device]
              printf "%s", root }' "$work/$1.reads" > "$work/$1.$2.csv"
}
stop_locally() {
    socat - "unix:$work/$1.monitor" <<< system_powerdown > /dev/null
    while [ -e "$work/$1.pid" ]; do sleep 0.1; done
}
replay_locally() { replay "$work/$1.2.csv" "$images/$1.n2.raw"; }

# These take the VM from a command's reply.
vm_field() { jq -r ".vms[] | select(.name == \"$1\") | $2" <<< "$reply"; }
real_boot() { await_guest "$1" "$(vm_field "$1" .console)"; }
root_uri() { vm_field "$1" '.disks[0].nbd_uri'; }
replayed_boot() { replay "$work/$1.$2.csv" "$(root_uri "$1")"; }

sent() { echo $((($(dev status | jq .link.bytes) - before) / 1000000)); }

# import FLOCK SITE NIGHT [OPTION...], where no night means the base
import() {
    {
        echo "name = \"$1\""
        if [ -z "$3" ]; then describe_vm base base; else
            for vm in "${vms[@]}"; do describe_vm "$vm" "$vm.n$3"; done
        fi
    } > "$work/flock.toml"
    fs import "$work/flock.toml" "$2" "${@:4}" > /dev/null
}

prepare() {
    case $case in
    base-missing) import shop east 2 ;;
    base-held) import base west '' && import shop east 2 ;;
    repeat) import shop east 1 && fs copy east:shop west > /dev/null && import shop east 2 --update ;;
    never-booted)
        # Only the base has booted, so the borrowed profiles know nothing of the guests' services.
        import base east ''
        reply=$(fs launch east:base)
        real_boot base
        fs stop east:base --force > /dev/null
        import shop east 2
        return
        ;;
    esac
    began=$EPOCHREALTIME
    reply=$(fs launch east:shop "${mode[@]}")
    printf '%s' "at east, $kind: ready"
    each "${kind}_boot" 1
    [ "$kind" != real ] || print_waits
    echo
}

# Compares the snapshot that moved with the images, or with east's copy if guests have written to it.
check_bytes() {
    local snapshot vm east west expected
    snapshot=$(jq -r .snapshot <<< "$reply")
    dev link cut > /dev/null
    east=$(fs launch "east:shop@$snapshot" --as sent --disks-only)
    west=$(fs launch "west:shop@$snapshot" --as received --disks-only)
    for vm in "${vms[@]}"; do
        expected=$images/$vm.n2.raw
        [ "$kind" != real ] || expected=$(reply=$east root_uri "$vm")
        qemu-img compare -q -f raw -F raw "$expected" "$(reply=$west root_uri "$vm")" || fail "$vm differs at west"
    done
}

make_job_disk << 'JOB'
awk '$1 == "cpu" { print "FLOCK-WAITED", $6 / 100, "s" }' /proc/stat
sleep infinity
JOB
for trace in 1 2; do
    began=$EPOCHREALTIME
    printf 'local real: ready'
    each boot_locally $trace
    print_waits
    began=$EPOCHREALTIME
    each stop_locally > /dev/null
    echo "; shut down in $(since "$began") s"
done
began=$EPOCHREALTIME
printf 'local replayed: ready'
each replay_locally
echo "; $(cat "$work"/*.2.csv | wc -l) reads"

for case in ${CASES:-base-missing base-held repeat never-booted}; do
    for kind in real replayed; do
        mode=() cores=$own_cores
        [ $kind = real ] || mode=(--disks-only) cores+=${GUEST_CORES:+,$GUEST_CORES}
        taskset -cp "$cores" $$ > /dev/null
        dev up --link 10gbit --nodes 3 --hosts 2 > /dev/null
        prepare
        dev link set --link "$rate" > /dev/null
        before=$(dev status | jq .link.bytes) began=$EPOCHREALTIME
        reply=$(fs move east:shop west --timeout 10m "${mode[@]}")
        printf '%s' "$case $kind: launched after $(since "$began") s; ready"
        each "${kind}_boot" 2
        job=$(jq -r .job <<< "$reply")
        printf '%s' "; $(sent) MB sent, and the job is $(fs job show "$job" | jq -r .state)"
        [ $kind != real ] || print_waits
        downtime=$(fs job wait "$job" | jq .downtime_s)
        echo "; $(sent) MB in all, and $downtime s from the stop to the launch"
        check_bytes
        dev down > /dev/null
        rm -r "$work/cluster"
    done
done
