# Turns two samples of every node into each role's median and busiest node between them.
def spread(f): map(f // 0) | sort | [.[length / 2 | floor], .[-1]] | map(. * 10 | round / 10);
# A sample's metrics, each summed over its labels.
def totals: . as $node | reduce (keys_unsorted[] | select(. != "node" and . != "role")) as $key ({}; .[$key | split("{")[0]] += $node[$key]);

(.[0] | INDEX(.node)) as $before
| .[1]
| map(select($before[.node]) | totals as $now | ($before[.node] | totals) as $was
  | def growth($name): ($now[$name] // 0) - ($was[$name] // 0);
  {
    group: "\(.node | split("-")[0]) \(.role)",
    cpu_s: growth("process_cpu_seconds_total"),
    calls: growth("rpc_requests_total"),
    served_mb: (growth("site_served_bytes_total") / 1e6),
    sent_mb: (growth("rpc_sent_bytes_total") / 1e6),
    link_mb: (growth("link_received_bytes_total") / 1e6),
    again: growth("link_chunks_again_total"),
    commits: growth("catalog_commit_seconds_count"),
    reads: growth("catalog_reads_total"),
    connections: .rpc_connections,
    resident_mib: (.process_resident_bytes / 1048576),
    peak_mib: (.process_peak_bytes / 1048576)
  })
| group_by(.group)[]
| . as $nodes
| {group: .[0].group, nodes: length, all_cpu_s: (map(.cpu_s) | add | round)}
  + (.[0] | del(.group) | with_entries(.key as $key | .value = ($nodes | spread(.[$key])) | select(.value != [0, 0])))
