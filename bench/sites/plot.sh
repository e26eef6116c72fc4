#!/usr/bin/env bash
# Draws docs/scale.svg from docs/scale.csv, which is sweep.sh's output. Needs gnuplot.
set -euo pipefail
cd "$(dirname "$0")/../../docs"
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
set style data linespoints
set title "Time to running, s"
plot "scale.csv" using "nodes":"move_running_s" title "move", "" using "nodes":"storm_running_s" title "boot storm"
set title "Import, MB/s"
plot "scale.csv" using "nodes":"import_mb_s" notitle
set title "Catalog calls during the move"
plot "scale.csv" using "nodes":"catalog_reads" title "reads", "" using "nodes":"catalog_commits" title "commits"
set title "Connections"
plot "scale.csv" using "nodes":"link_connections" title "busiest link node", "" using "nodes":"storage_connections" title "median storage node"
set title "Peak memory, MiB"
plot "scale.csv" using "nodes":"link_peak_mib" title "busiest link node", "" using "nodes":"storage_peak_mib" title "median storage node"
set title "Processor time of the move, all nodes, s"
plot "scale.csv" using "nodes":"move_cpu_s" notitle
END
