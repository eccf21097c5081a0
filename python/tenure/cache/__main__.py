"""Runs a host's cache keeper, as `tenure cache` does. If none runs, one is started for the first user."""

import argparse
import signal
import sys

import tenure
from tenure._native import run_keeper


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tenure.cache", description=__doc__)
    parser.add_argument("--dir", help="the cluster's folder, with --head")
    parser.add_argument("--head", type=int)
    parser.add_argument("--socket", help="the agent's socket (default: this host's)")
    parser.add_argument("--on-demand", action="store_true", help="detach, and end when empty and unused")
    options = parser.parse_args()
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # Python's handler cannot run while the keeper does
    run_keeper(options.dir, options.head, options.socket, options.on_demand)


if __name__ == "__main__":
    try:
        main()
    except (tenure.Error, ValueError) as error:
        sys.exit(f"tenure.cache: {error}")
