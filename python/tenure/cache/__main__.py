"""Runs a host's cache keeper. The first user of the cache starts one by itself, if none is running."""

import argparse
import asyncio
import fcntl
import gc
import logging
import os
import sys

import tenure
from tenure._native import agent_socket
from tenure.cache import protocol
from tenure.cache.keeper import Keeper
from tenure.cache.store import Store


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tenure.cache", description=__doc__)
    parser.add_argument("--dir", help="the cluster's folder, with --head")
    parser.add_argument("--head", type=int)
    parser.add_argument("--socket", help="the agent's socket (default: this host's)")
    parser.add_argument("--on-demand", action="store_true", help="detach, and end when empty and unused")
    options = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")

    socket = agent_socket(options.dir, options.head, options.socket).absolute()
    lock = os.open(protocol.beside(socket, "lock"), os.O_RDONLY | os.O_CREAT, 0o644)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        sys.exit(0 if options.on_demand else f"a keeper already serves {socket}: stop it first")
    if options.on_demand and os.fork() != 0:
        os._exit(0)  # serving stacks end their whole process tree when they stop
    gc.set_threshold(700, 10, 1 << 30)  # a full collection would walk every value, for seconds
    worker = tenure.connect(socket=socket, name="cache-keeper")
    asyncio.run(Keeper(Store(worker)).serve(socket, options.on_demand))
    os.close(lock)
    worker.close(timeout=1)  # the agent frees whatever is left


if __name__ == "__main__":
    try:
        main()
    except (tenure.Error, OSError, ValueError) as error:
        sys.exit(f"tenure.cache: {error}")
