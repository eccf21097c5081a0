"""Calls that are made, or are under way, while a program exits."""

import pytest
from test_binding import script

from harness import BUILD, run

BUSY_THREAD = """
import numpy
claim = worker.claim()
inside = threading.Event()

def dawdle(result):
    inside.set()
    while True:
        time.sleep(0)

class Slow:
    __dlpack__ = __index__ = __fspath__ = lambda self, **how: dawdle(None)

def items():
    yield claim, 0, numpy.zeros(8)
    dawdle(None)

class LastToGo:
    def __del__(self, sleep=time.sleep):
        sleep(0.2)  # the thread asks for the GIL meanwhile

sys.modules["last"] = LastToGo()
threading.Thread(target=lambda: {call}, daemon=True).start()
inside.wait()
"""


@pytest.mark.parametrize(
    "call",
    [
        "claim.write(0, [numpy.zeros(8), Slow()])",
        "worker.write_many(items())",
        "worker.write_many((claim, 0, type('Dying', (bytearray,), {'__del__': dawdle})()) for _ in 'x')",
        "worker.claim_many([1, Slow()])",
        "worker.reserve().take(Slow())",
        "tenure.connect(Slow())",
        "setattr(tenure.Refused, '__init__', lambda *_: dawdle(None)) or worker.claim(65536)",
    ],
)
def test_python_exits_cleanly_while_a_daemon_thread_runs_its_code_inside_a_call(one_cluster, call):
    with script(one_cluster, BUSY_THREAD.replace("{call}", call)) as process:
        assert (process.communicate(timeout=60), process.returncode) == (("", ""), 0)


def test_a_c_programs_exit_handler_may_open_an_encrypted_link_and_fail_a_call(configure):
    cluster = configure(transport="tcp")
    toml = cluster.dir / "cluster.toml"
    toml.write_text("encrypt_loopback = true\n" + toml.read_text())
    cluster.start()
    run(BUILD / "test" / "exit_test", cluster.dir)
    assert cluster.connect(1).accept("state").read(0, 5) == b"state"
