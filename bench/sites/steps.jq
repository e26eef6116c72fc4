# Turns two samples of every node into the count and the mean milliseconds of each step of a fetch.
def steps: [.[] | to_entries[] | select(.key | test("^link_(step|demand_seconds)"))]
  | group_by(.key) | map({key: .[0].key, value: (map(.value) | add)}) | from_entries;

(.[0] | steps) as $before
| .[1] | steps | with_entries(.value -= ($before[.key] // 0)) as $grown
| $grown | with_entries(
    select((.key | test("steps_total|_count")) and .value > 0)
    | $grown[.key | sub("steps_total"; "step_seconds_total") | sub("_count"; "_sum")] as $seconds
    | .value = [.value, ($seconds / .value * 1e4 | round / 10)]
    | .key |= ([scan("\"(\\w+)\"")[]] | join(" ") | sub("^$"; "demand")))
