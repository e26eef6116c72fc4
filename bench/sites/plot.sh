#!/usr/bin/env bash
# Draws journal/scale.svg from journal/scale.csv, which is the output of several runs of sweep.sh.
# A point is one run, and a line joins their means. Needs gnuplot.
set -euo pipefail
cd "$(dirname "$0")/../../journal"
gnuplot <<'END'
set terminal svg size 1080,560 font "sans,11" background "white"
set output "scale.svg"
set datafile separator comma
set multiplot layout 2,3
set logscale x
set xrange [8:1300]
set xtics (10, 30, 100, 300, 1000)
set xlabel "storage nodes in both sites"
set yrange [0:*]
set offsets 0, 0, graph 0.3, 0
set key top left Left reverse
panel(columns, titles) = sprintf("c = '%s'; t = \"%s\"; ", columns, titles) . \
  "plot for [i=1:words(c)] 'scale.csv' using 'nodes':word(c, i) smooth unique linecolor i title word(t, i), " . \
  "for [i=1:words(c)] '' using 'nodes':word(c, i) with points linecolor i pointtype 7 pointsize 0.4 notitle"
set title "Seconds from the request"
eval panel("move_running_s storm_running_s move_complete_s", "'move running' 'boot storm running' 'move complete'")
set title "Import, MB/s"
eval panel("import_mb_s", "")
set title "Catalog calls during the move"
eval panel("catalog_reads catalog_commits", "reads commits")
set title "Connections"
eval panel("link_connections storage_connections", "'busiest link node' 'median storage node'")
set title "Peak memory, MiB"
eval panel("link_peak_mib storage_peak_mib", "'busiest link node' 'median storage node'")
set title "Processor time of the move, all nodes, s"
eval panel("move_cpu_s", "")
END
