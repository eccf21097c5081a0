"""Asks what an operator would: `tenure check`, `who`, `health` and the metrics. It only calls and records."""

import contextlib
import http.client
import json
import os
import random
import re
import subprocess
import time
from datetime import datetime

SERIES = re.compile(
    r"(?m)^tenure_(pool_blocks|host_\w*blocks|worker_(?:claims|refusals)_total)\{(.*)\} (\S+)$"
)


def run_json(tenure, folder, *words):
    """What the command printed, and its exit code. It raises if there is no answer."""
    argv = [tenure, *map(str, words), "--json", "--dir", folder]
    env = {key: value for key, value in os.environ.items() if key != "LD_PRELOAD"}
    done = subprocess.run(argv, capture_output=True, text=True, check=False, env=env, close_fds=False)
    if not done.stdout:
        raise OSError(done.stderr)
    return json.loads(done.stdout) | {"exit": done.returncode}


def seconds(text):
    return text and datetime.fromisoformat(text).timestamp()


def with_owners(answer):
    owners = [[o["state"], o["head"], seconds(o["from"]), seconds(o["until"])] for o in answer.pop("history")]
    return {"value": answer, "owners": owners}


def scrape(port):
    """Each series that is judged, as its name, labels and value."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=3)) as connection:
        connection.request("GET", "/metrics")
        found = SERIES.findall(connection.getresponse().read().decode())
    return [[name, dict(re.findall(r'(\w+)="(.*?)"', labels)), float(value)] for name, labels, value in found]


def jobs(tape, options, phases):
    def check(chance):
        folder, head = chance.choice([options.dir, options.afar]), chance.choice([None, None, *options.heads])
        words = ["check"] if head is None else ["check", "--head", head]
        tape.call(
            "check", lambda: run_json(options.tenure, folder, *words), of=head, afar=folder == options.afar
        )

    def who(chance):
        block = chance.randrange(options.blocks)
        tape.call(
            "who", lambda: run_json(options.tenure, options.dir, "who", block), with_owners, block=block
        )

    def health(_):
        tape.call("health", lambda: run_json(options.tenure, options.dir, "health"))

    def metrics(chance):
        port = chance.choice(options.scraped)
        tape.call("scrape", lambda: scrape(port))

    def repeat(ask):
        chance, rest = random.Random(f"{options.seed} {tape.name} {ask.__name__}"), 0
        while not phases.closing.wait(0.1 + rest):
            start = time.monotonic()
            ask(chance)
            rest = min(3 * (time.monotonic() - start), 1.0)  # `who` reads the whole log

    return [lambda ask=ask: repeat(ask) for ask in (check, who, health, metrics)]
