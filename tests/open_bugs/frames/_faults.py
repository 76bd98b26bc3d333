"""Faults for an AsyncSite's own processes: a slow path, and a disk that cannot sync."""

import contextlib
import os
import subprocess
import tempfile
import time
from functools import cache
from pathlib import Path

TOOLS = tempfile.TemporaryDirectory(dir="build")


@cache
def tool(name, *flags):
    source, program = Path(__file__).with_name(f"{name}.c"), Path(TOOLS.name, name)
    subprocess.run(["cc", "-O1", source, *flags, "-o", program], check=True)
    return program


@contextlib.contextmanager
def slow_path(site, senders, receivers, delay_ms):
    ends = [", ".join(site.addresses_of(side, None)) for side in (senders, receivers)]
    process = subprocess.Popen(
        [tool("_delay"), *ends, str(delay_ms)], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    assert process.stdout.readline(), "the slow path did not start"
    try:
        with site.cut(
            "ip saddr {{ {} }} ip daddr {{ {} }} ip protocol udp ip ttl != 33".format(*ends)
        ):
            yield
    finally:
        process.stdin.close()


class Disk:
    """A machine's data folder on _disk.c. Its records stay outside."""

    def __init__(self, home):
        for name in "data", "backing", "records":
            (home / name).mkdir()
        (home / "backing/records").symlink_to(home / "records")
        self.fail_syncs = (home / "failing").touch
        self.process = subprocess.Popen(
            [
                tool("_disk", "-I/usr/include/fuse3", "-lfuse3"),
                home / "backing",
                home / "data",
                home / "failing",
            ]
        )
        while not os.path.ismount(home / "data"):
            assert self.process.poll() is None, "FUSE did not mount"
            time.sleep(0.01)
