# Sums up the hosts' reports of boots, for the flocks that match $pattern.
#
# `floor_s` is what no move can save: a round trip for each unusual read that the worst VM waited for.
def at($share): .[length * $share | floor];
def spread: sort | {median: at(0.5), worst: .[-1]};
def trips: [. / $trip_us | floor, 4] | min;

map(select(.latencies_us and (.flock | test($pattern))))
| select(length > 0)
| ([.[].latencies_us[]] | sort) as $reads
| {
    boots: $name,
    vms: length,
    started_s: (map(.started_at - $start) | [min, max]),
    running_s: (group_by(.flock) | map((map(.running_at) | max) - $start) | spread),
    vms_and_last_s_by_host: (group_by(.host) | map([length, (map(.running_at) | max) - $start])),
    local_boot_s: (map(.local_boot_s | values) | spread | select(.worst) // null),
    waited_s: (map(.latencies_us | add / 1e6) | spread),
    floor_s: (map(select(.unusual) | [.latencies_us[.unusual[]] | select(. >= $trip_us)] | length * $trip_us / 1e6) | max),
    reads_by_trips: ($reads | map(select(. >= $trip_us)) | group_by(trips) | map({"\(.[0] | trips)": [length, (add / 1e6 | round)]}) | add),
    read_ms: {median: ($reads | at(0.5) / 1000), p99: ($reads | at(0.99) / 1000), worst: ($reads[-1] / 1000)}
  }
| with_entries(select(.value))
