# Turns sweep.sh's five samples of every node into the rest of its row.
def median: sort | .[length / 2 | floor];
def plain_storage: map(select(.role == "storage" or .role == "storage+catalog"));
def link_nodes: map(select(.role | contains("link")));
def growth($earlier; f): [$earlier, .] | transpose | map((.[1] | f // 0) - (.[0] | f // 0));
def west_storage: map(select((.node | startswith("west")) and (.role | contains("storage"))));

. as [$formed, $idle, $before, $moved, $after]
| ($idle | map(select(.role | contains("storage")))) as $idle_storage
| $times + [
    ($idle | 100 * (growth($formed; .process_cpu_seconds_total) | add) / (growth($formed; .time) | add)),
    ($idle_storage | map(.process_resident_bytes / 1048576) | median),
    ($moved | growth($before; .catalog_commit_seconds_count) | add),
    ($moved | growth($before; .catalog_reads_total) | add),
    ($after | plain_storage | map(.rpc_connections) | median),
    ($after | link_nodes | map(.rpc_connections) | max),
    ($after | plain_storage | map(.process_peak_bytes / 1048576) | median),
    ($after | link_nodes | map(.process_peak_bytes / 1048576) | max),
    ($moved | growth($before; .process_cpu_seconds_total) | add),
    ($after | west_storage | growth($moved | west_storage; .site_served_bytes_total) | max * length / add)
  ]
| map(if . then . * 100 | round / 100 else . end)
| @csv
