import subprocess

import tenure
from harness import BUILD, native_env, wait_until


def test_a_c_program_uses_every_call(cluster):
    socket = tenure._native.agent_socket(cluster.dir, 0, None)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    environment = native_env() | {"TENURE_SOCKET": str(socket)}
    with subprocess.Popen([BUILD / "test" / "capi_test", cluster.dir], env=environment, **pipes) as program:
        assert program.stdout.readline() == "release\n"
        cluster.tenure("extent", "release", "--head", 1, "--range", "0-2047")
        wait_until(lambda: cluster.status()["owned"] == 1)
        print(file=program.stdin, flush=True)
        assert program.stdout.readline() == "fence\n"
        cluster.tenure("fence", 1)
        program.communicate("\n")
    assert program.returncode == 0
