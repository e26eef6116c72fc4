# shellcheck shell=bash
# Shared by the benchmarks that boot real Debian guests. They take FLOCKSHIFT and IMAGES as their
# first two arguments; images.sh builds IMAGES.

flockshift=$(realpath "$1")
images=$(realpath "$2")
work=$(mktemp -d)
PATH=$PATH:/usr/sbin:/sbin
export FLOCKSHIFT_CONFIG=$work/cluster/config.toml
cmdline='root=/dev/vda rw console=ttyS0 quiet flock=job'
trap 'dev down &> /dev/null || :; stop_daemons; [ -n "${FLOCKSHIFT_KEEP:-}" ] || rm -rf "$work"' EXIT

fs() { "$flockshift" --json "$@"; }
dev() { fs dev "$@" --dir "$work/cluster"; }
fail() { echo "FAILED: $*" >&2; exit 1; }
since() { awk "BEGIN { printf \"%.1f\", $EPOCHREALTIME - $1 }"; }

stop_daemons() { find "$work" -maxdepth 2 -name '*.pid' -exec pkill -F {} \;; }

# Plays a trace's reads on a disk, one after another. Its lines are: time, R, offset, length.
replay() {
    local errors
    errors=$(awk -F, '$2 == "R" { print "read -q", $3, $4 }' "$1" | qemu-io -r -f raw "$2")
    [[ $errors != *failed* ]] || fail "a boot read failed"
}

# Makes the disk whose job.sh, given on standard input, each guest runs once its service is ready.
make_job_disk() {
    mkdir "$work/job"
    cat > "$work/job/job.sh"
    mke2fs -q -t ext2 -d "$work/job" "$work/job.raw" 1M > /dev/null
}

# Prints a flock file's entry for one VM, by default with its first night's image.
describe_vm() {
    cat <<VM
[[vm]]
name = "$1"
cpus = ${guest_cpus:-2}
memory = "2GiB"
kernel = "$images/vmlinuz"
initrd = "$images/initrd.img"
cmdline = "$cmdline"
disks = [{ name = "root", image = "$images/${2:-$1.n1}.raw" }, { name = "job", image = "$work/job.raw" }]
VM
}

# Waits until a console has this many lines that match a pattern.
await_lines() {
    local console=$1 pattern=$2 count=${3:-1} deadline=$((SECONDS + 1800))
    until (($(grep -acE "$pattern" "$console") >= count)); do
        ((SECONDS < deadline)) || fail "no $pattern on the console: $(tail "$console")"
        sleep 0.2
    done
}
