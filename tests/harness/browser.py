"""Debian's Chromium, headless, which can reach nothing but this machine."""

import contextlib

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness import native_env

FLAGS = [
    "--headless=new",
    "--window-size=1280,1096",
    "--no-sandbox",  # which it cannot set up as root or in a container
    "--disable-dev-shm-usage",
    "--disable-background-networking",
    "--disable-component-update",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]


@contextlib.contextmanager
def open_browser(folder):
    options = webdriver.ChromeOptions()
    options.ignore_local_proxy_environment_variables()
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for flag in [*FLAGS, f"--user-data-dir={folder}/browser"]:
        options.add_argument(flag)
    with webdriver.Chrome(
        options=options, service=Service("/usr/bin/chromedriver", env=native_env())
    ) as driver:
        yield driver
