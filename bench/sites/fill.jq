# How full the link was, from samples of [seconds, all bytes, bulk bytes] that end with the last job.
#
# Bulk begins at the last sample by which under a hundredth of it had crossed.
.[0] as $first
| map([.[0], .[1] - $first[1], .[2] - $first[2]])
| .[-1] as $last
| (map(select(.[2] <= $last[2] / 100)) | last) as $bulk
| {
    bulk_from_s: $bulk[0],
    fill_of_bulk: (($last[1] - $bulk[1]) / ($complete - $bulk[0]) / $rate),
    fill_from_request: ($last[1] / $complete / $rate),
    link_time_s: ($last[1] / $rate),
    mb_s: [range(3; length; 3) as $at | (.[$at][1] - .[$at - 3][1]) / (.[$at][0] - .[$at - 3][0]) / 1e6 | round]
  }
