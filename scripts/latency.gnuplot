# Draws docs/images/latency.svg from the lines of `measure.py curve`: gnuplot -c scripts/latency.gnuplot runs.txt
curve(target) = "<python3 scripts/measure.py --medians <" . ARG1 . " | grep ^curve/" . target

set terminal svg size 760,420 font "sans-serif,13" background "white"
set output "docs/images/latency.svg"
set logscale xy
set xrange [20:6000]
set yrange [100:2e6]
set xlabel "Operations a second, offered"
set ylabel "Claim p99: median and range of the runs"
set xtics nomirror ("25k" 25, "50k" 50, "100k" 100, "200k" 200, "400k" 400, "800k" 800, "1.6M" 1600, "3.2M" 3200)
set ytics nomirror ("100 µs" 1e2, "1 ms" 1e3, "10 ms" 1e4, "100 ms" 1e5, "1 s" 1e6)
set border 3
set grid linecolor "#cccccc"
set key top left reverse Left
set style data yerrorlines
plot curve("valkey") using 2:3:4:5 title "Valkey" linecolor "#d55e00" linewidth 2 pointtype 5, \
     curve("tenure") using 2:3:4:5 title "Tenure" linecolor "#0072b2" linewidth 2 pointtype 7, \
     curve("echo") using 2:3:4:5 title "echo (the floor)" linecolor "#777777" linewidth 2 pointtype 9
