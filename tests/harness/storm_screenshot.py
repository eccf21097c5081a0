"""Makes docs/images/storm.png: the live page during workloads/storm.toml. It needs pngquant."""

import shutil
import socket
import tempfile
from pathlib import Path

from selenium.webdriver.support.select import Select

from browser import open_browser
from harness import BENCH, ROOT, TENURE, Daemon, run, wait_until


def main(folder, browser):
    bench = Daemon([BENCH, ROOT / "workloads/storm.toml", "--keep", folder / "run"], folder / "bench.out")
    # The benchmark's managers have no HTTP address, so one more watches from a folder of its own.
    viewer = Daemon([TENURE, "manager", "--dir", folder / "view", "--index", 0], folder / "viewer.out")
    bench.start()
    try:
        wait_until((folder / "run/cluster.toml").exists)
        shutil.copytree(folder / "run/keys", folder / "view/keys")
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        config = (folder / "run/cluster.toml").read_text()
        (folder / "view/cluster.toml").write_text(
            config.replace("[[manager]]\n", f'[[manager]]\nhttp = "{address}"\n', 1)
        )
        viewer.start()
        wait_until(lambda: "connected" in viewer.said())
        browser.get(f"http://{address}/")
        Select(browser.find_element("id", "span")).select_by_value("30")
        wait_until(lambda: len(browser.find_elements("css selector", "#hosts .fenced")) >= 15, timeout=120)
        browser.save_screenshot(str(folder / "storm.png"))
    finally:
        viewer.stop()
        bench.stop()
        run(TENURE, "down", "--dir", folder / "view", check=False)
    run("pngquant", "--force", "--nofs", "--output", ROOT / "docs/images/storm.png", folder / "storm.png")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, open_browser(scratch) as driver:
        main(Path(scratch), driver)
