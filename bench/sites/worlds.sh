# shellcheck shell=bash
# Which synthetic world a flock belongs to, from the number that ends its name.
#
# Each hundred has its own seed, and so its own bases. Flocks below 1000 are large.

# NUMBER: prints the options of `flockshift synth`.
world() {
  local size="--data ${LARGE_DISK:-60GB} --boot-reads ${LARGE_BOOT:-1700} --squeeze ${SQUEEZE:-0}"
  if (($1 >= 1000)); then size="--data ${SMALL_DISK:-1GB} --boot-reads ${SMALL_BOOT:-1700}"; fi
  echo "--seed $(($1 / 100)) --bases ${BASES:-3} --own 0.033 --packages ${PACKAGES:-0.03} $size"
}
