"""`releases.py LINK NAME=BUILD...` times reads by several builds in turn, each on two clusters of its own.

Each build needs test/value_mover. The two clusters of one build show what chance alone does.
"""

import argparse
import sys

from data_speed import Path, Stage, compare

args = argparse.Namespace(cores=4, round_trip_ms=0, only="", pass_mib=256, kib=[643, 32768], rounds=9)
link = sys.argv[1]
with Stage(args) as stage:
    for name, build in (word.split("=") for word in sys.argv[2:]):
        for copy in "ab":
            directory, pids = stage.cluster(Path(build), link)
            path = f"PATH={build}/bin:/usr/bin", f"LD_LIBRARY_PATH={build}/lib"
            for way in "c++", "cache":
                stage.add(f"{way}, {name} {copy}", pids, "env", *path, f"{build}/test/value_mover", way, directory)
    stage.ways.sort(key=lambda way: way.name)
    compare(stage, args)
