"""Open bugs of the library. Each test asks for the right behaviour, and so fails."""

import subprocess
import sys

import pytest

from harness import BUILD, ROOT, run

pytestmark = pytest.mark.release_only

WITH_NO_HEAP_LEFT = """
import ctypes, os, resource, sys, tenure
worker, malloc = tenure.connect(sys.argv[1], head=0), ctypes.CDLL(None).malloc
first = worker.claim(1)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
print("connected", flush=True)
resource.setrlimit(resource.RLIMIT_AS, (0, 0))
while malloc(1 << 16):
    pass
try:
    worker.claim(65536)
finally:
    os._exit(0)
"""


@pytest.mark.xfail(reason="the worker cannot undo half a step", raises=AssertionError)
def test_a_failed_allocation_fails_the_call_and_not_the_process(configure):
    cluster = configure(hosts=1, size="256GiB", transport="tcp").start()
    argv = [sys.executable, "-c", WITH_NO_HEAP_LEFT, cluster.dir]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=60, check=False)
    assert done.stdout == "connected\n"
    assert done.returncode == 0, done.stderr


STORES_AFTER_A_DROP = """
#include <tenure/tenure.h>

#include <cstdio>

int main(int, char** argv) {
  tenure::Worker owner = tenure::connect({.directory = argv[1], .head = 0});
  tenure::Worker sibling = tenure::connect({.directory = argv[1], .head = 0});
  const std::byte byte{7};
  int stored = 0;
  for (int round = 0; round < 50; ++round) {
    tenure::Claim claim = owner.claim({1});
    const tenure::Permit permit = claim.permit(0);
    sibling.store(permit, 0, std::span(&byte, 1));
    claim = {};
    try {
      sibling.store(permit, 0, std::span(&byte, 1));
      ++stored;
    } catch (const tenure::NotOwner&) {
    }
  }
  std::printf("%d", stored);
}
"""


@pytest.mark.xfail(reason="a dropped claim is released in the background", raises=AssertionError)
def test_a_dropped_claims_permit_fails_in_a_sibling(one_cluster, tmp_path):
    program, lib = tmp_path / "program", BUILD / "lib"
    flags = [f"-I{ROOT / 'include'}", f"-L{lib}", f"-Wl,-rpath,{lib}", "-ltenure"]
    run("c++", "-std=c++20", "-xc++", "-", *flags, "-o", program, input=STORES_AFTER_A_DROP)
    assert run(program, one_cluster.dir).stdout == "0", "so many of 50 stores were acknowledged"
