#!/usr/bin/env python3
"""Long before a backup, a turbine was locked and unlocked, and an export limit was set and lifted. Every
disk is lost. The link to the gateways breaks in the middle of the restore, which exits with 1, and it is
repeated ten seconds later, as the manual says. Neither the lock nor the limit may then be in force. With
--control the link holds."""
import contextlib, json, shutil, socket, subprocess, sys, threading, time, urllib.parse, urllib.request
from site_rig import *


def post(site, path, body):
    access = json.loads((site.site / "access.json").read_text())
    request = urllib.request.Request(access["gateways"][0] + "/api/v1/" + path, json.dumps(body).encode(),
                                     {"Authorization": "Bearer " + access["token"]})
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10).close()


def link_to(url, budget):
    """A link to the gateway, which breaks for good once it has carried `budget` bytes there. Returns its URL."""
    target = urllib.parse.urlsplit(url)
    listener = socket.create_server(("127.0.0.1", 0))
    own = f"127.0.0.1:{listener.getsockname()[1]}"
    left = [budget]

    def pump(source, sink, counts):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and left[0] > 0:
                left[0] -= len(data) * counts
                sink.sendall(data.replace(own.encode(), target.netloc.encode()))
        for each in (source, sink):
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            client = listener.accept()[0]
            gateway = socket.create_connection((target.hostname, target.port))
            for ends in ((client, gateway, True), (gateway, client, False)):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return "http://" + own


def case():
    site = Site(turbines=3, hosts=3)
    site.start()
    need(wait_until(lambda: site.get("gateways")["ledger"] == "current", 10), "not current")
    post(site, "lock", {"turbines": [1], "reason": "divers, last spring"})
    post(site, "export-limit", {"limit_w": 150_000})
    for _ in range(50):  # a season's logbook
        post(site, "logbook", {"text": "routine " * 240})
    post(site, "unlock", {"turbines": [1]})
    post(site, "export-limit", {"limit_w": None, "ramp_w_s": 10**9})
    need(site.cli("set", "--turbine", 1, "--run").returncode == 0, "no start")

    def shown():
        return {"locks": [(each["turbine"], each.get("reason")) for each in site.get("locks")["locks"]],
                "run": [each["run"] for each in site.turbines()], "export": site.get("export-limit")["state"],
                "shares_w": [each.get("export_share_w") for each in site.turbines()]}
    sound = {"locks": [], "run": [True] * 3, "export": "off", "shares_w": [None] * 3}
    need(wait_until(lambda: shown() == sound, 10), "the lock or the limit did not end")
    time.sleep(1)
    backup = site.folder / "tidal.backup"
    need(site.cli("backup", backup).returncode == 0, "no backup")

    site.kill(*list(site.services))
    for machine in site.address:
        shutil.rmtree(site.data(machine))
    site.start()
    url = json.loads((site.site / "access.json").read_text())["gateways"][0]
    is_control = "--control" in sys.argv
    first = subprocess.run([TIDAL, "restore", backup, "--setpoints", "--ledgers", "--token-file", site.site / "gateway.token",
                            "--gateway", link_to(url, 10**12 if is_control else 85_000)], env=site.environment()).returncode
    need(first == (0 if is_control else 1), f"the first restore exits with {first}")
    time.sleep(10)
    need(site.cli("restore", backup, "--setpoints", "--ledgers").returncode == 0, "the repeat failed")
    wait_until(lambda: shown() == sound, 15)
    after = shown()
    return after != sound, f"the backup has {sound}; 15 s after a restore that exits with 0, the array has {after}"


run(case)
