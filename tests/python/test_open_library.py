"""Open bugs of the library. Each test asks for the right behaviour, and so fails."""

import pytest

from harness import BUILD, ROOT, run

pytestmark = pytest.mark.release_only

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
