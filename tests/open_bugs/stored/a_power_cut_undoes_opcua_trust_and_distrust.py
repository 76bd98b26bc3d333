"""The bridge's state is on ext4 with default options. A stolen client is distrusted, which exits
with 0, and the power is cut 0.5 s later. It must stay distrusted. With --trust, a new client is
trusted, and the power is cut likewise; it must stay trusted. With --control the file system is
synced before the cut."""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

from _ext4 import Ext4
from _site import TIDAL, main, need


def case():
    with tempfile.TemporaryDirectory() as folder:
        disk = Ext4(Path(folder) / "disk", "64M")
        try:

            def opcua(*words):
                done = subprocess.run(
                    [TIDAL, "opcua", *words, "--state", disk.at / "state"],
                    capture_output=True,
                    text=True,
                )
                return done.returncode, (done.stdout + done.stderr).strip()

            for name in "stolen", "new":
                subprocess.run(
                    f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name} -keyout key -out"
                    f" {name}.pem".split(),
                    cwd=folder,
                    check=True,
                    capture_output=True,
                )
            need(opcua("trust", f"{folder}/stolen.pem")[0] == 0, "no trust")
            disk.sync()
            trusts = "--trust" in sys.argv
            done = (
                opcua("trust", f"{folder}/new.pem")
                if trusts
                else opcua("distrust", f"{folder}/stolen.pem")
            )
            need(done[0] == 0, done)
            time.sleep(0.5)
            if "--control" in sys.argv:
                disk.sync()
            disk.lose_power()
            status, text = opcua("clients")
            sizes = [file.stat().st_size for file in (disk.at / "state/trusted").iterdir()]
            return (
                status or ("CN=new" not in text if trusts else "CN=stolen" in text),
                (
                    f"{done[1]!r}; after the cut, `clients` exits {status}:"
                    f" {' '.join(text.split())[:200]}; files of {sizes} bytes"
                ),
            )
        finally:
            subprocess.run(["umount", disk.at])


main(case)
