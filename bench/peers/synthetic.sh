# shellcheck shell=bash disable=SC2154
# Makes peers.sh move the flock of `flockshift bench`: 20 disks end to end in one file, so that each
# tool can share data between them. SYNTH holds the options that shape it, such as `--data 128MB`.

read -ra shape <<< "${SYNTH:-}"
synth() { fs synth "${shape[@]}" "$@"; }

# lay_out FLOCK NIGHT FILE
lay_out() {
    [ ! -e "$3" ] || return 0
    dev up --nodes 3 --hosts 0 > /dev/null
    synth --night "$2" import east "$1" > /dev/null
    fs export "east:$1" "$work/disks" > /dev/null
    dev down > /dev/null
    find "$work/disks" -name root.raw | sort -V | xargs cat |
        dd of="$3" bs=4096 iflag=fullblock conv=sparse status=none
    rm -r "$work/disks" "$work/cluster"
}
lay_out bases 1 "$images/base.raw"
lay_out flock0 1 "$images/web1.n1.raw"
[[ ${CASES:-repeat} != *repeat* ]] || lay_out flock0 2 "$images/web1.n2.raw"

# Boots the 20 VMs at once, each from its part of the disk.
boot() {
    local vm boots=() size=$(($(stat -c %s "$image") / 20))
    for vm in {0..19}; do
        qemu-nbd --fork -r -f raw -o $((vm * size)) -k "$west/$vm.nbd" "$2"
    done
    for vm in {0..19}; do
        synth --night "$1" boot flock0 "vm$vm" "nbd+unix:///?socket=$west/$vm.nbd" --number 1 \
            > /dev/null &
        boots+=($!)
    done
    for vm in "${boots[@]}"; do wait "$vm" || fail "a boot read failed"; done
}
