"""The bridge's disk is full for a moment, in which a new client knocks and an engineer tries to
trust it. Once there is room again, the trust list must work: a client can be listed, and one can be
shut out by its thumbprint. --control: the disk is never full."""

import contextlib
import json
import os
import subprocess
import sys

from _bridge import URL, bridge, client
from _surroundings import CONTROL, main, require

if not os.environ.get("HAS_OWN_MOUNTS"):
    os.environ["HAS_OWN_MOUNTS"] = "1"
    os.execvp(
        "unshare",
        ["unshare", "--mount", "--propagation", "private", sys.executable, "-B", *sys.argv],
    )


def case(folder, make_site):
    site, disk = make_site(), folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", disk], check=True)

    def opcua(*words):
        done = site.run("opcua", *words, "--state", disk / "state")
        print(words[0], done.returncode, done.stderr.strip())
        return done

    try:
        site.start()
        require(site.serves(), "the site did not start")
        require(opcua("trust", client(folder / "laptop")).returncode == 0, "no trust")
        thumbprint = json.loads(opcua("clients", "--json").stdout)["clients"][0]["thumbprint"]
        with bridge(site, disk / "state"):
            require(client(folder / "laptop", URL) == "connected", "the trusted client is refused")
            with contextlib.suppress(OSError):
                (disk / "filler").write_bytes(b"" if CONTROL else bytes(2 << 20))
            client(folder / "historian", URL)
            opcua("trust", client(folder / "historian"))
            (disk / "filler").unlink()

            listed, removed = opcua("clients"), opcua("distrust", thumbprint)
            is_admitted = client(folder / "laptop", URL) == "connected"
        return listed.returncode != 0 or is_admitted, (
            f"with room on the disk again, `clients` exits with {listed.returncode}, `distrust` "
            "with "
            f"{removed.returncode}, and that client is "
            f"{'still admitted' if is_admitted else 'shut out'}"
        )
    finally:
        subprocess.run(["umount", "--lazy", disk])


main(case)
