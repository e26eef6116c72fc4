# shellcheck shell=bash
# Which synthetic world a flock belongs to, from the number that ends its name.
#
# Each hundred has its own seed, and so its own bases. Flocks below 1000 are large.

# NUMBER: prints the options of `flockshift synth`.
world() {
  local small=${SMALL_DISK:-1GB} large=${LARGE_DISK:-60GB}
  echo "--seed $(($1 / 100)) --data $(if (($1 < 1000)); then echo "$large"; else echo "$small"; fi)" \
    "--bases ${BASES:-3} --own ${OWN:-0.033} --packages 0.03 --boot-reads ${BOOT_READS:-1700} --squeeze ${SQUEEZE:-0}"
}
