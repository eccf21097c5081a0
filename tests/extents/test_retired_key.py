import shutil

import pytest

import tenure
from harness import command


def test_extent_calls_with_a_retired_key_blame_the_key(configure, tmp_path):
    cluster = configure(hosts=1).up()
    copy = tmp_path / "scheduler"
    shutil.copytree(cluster.dir / "keys", copy / "keys")
    shutil.copy(cluster.dir / "cluster.toml", copy)
    cluster.tenure("keys", "rotate")
    for words in ("add --head 0 --size 2MiB --tag t", "list", "release --head 0 --tag t"):
        assert "key is wrong" in command(copy, "extent", *words.split(), check=False).stderr, words
    with pytest.raises(tenure.Unavailable, match="key is wrong"):
        tenure.Fabric(copy).held_by(0)
