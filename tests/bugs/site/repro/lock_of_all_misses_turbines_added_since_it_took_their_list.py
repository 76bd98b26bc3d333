#!/usr/bin/env python3
"""`tidal lock --all` asks a gateway for the turbines, and the answer is held up in the network while `tidal grow` adds
three. The lock must then leave no turbine running, or not exit with 0. With --control it is given after the growth.
With --cut the proxy also drops the list that is asked for after the lock."""
import contextlib, socket, subprocess, sys, threading
from site_rig import *

GATEWAY = ("gateway", 0)


def case():
    site = Site(turbines=3, hosts=3, gateways=1)
    site.start()
    has_list, may_go_on, has_locked = threading.Event(), threading.Event(), threading.Event()
    proxy = socket.create_server((site.address[GATEWAY], 8099))

    def relay(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if b'"whole_replicas"' in data:
                    if "--cut" in sys.argv and has_locked.is_set():
                        return sink.shutdown(socket.SHUT_RDWR)
                    has_list.set()
                    may_go_on.wait()
                if data.startswith(b"POST"):
                    has_locked.set()
                sink.sendall(data)

    def serve():
        while True:
            ends = proxy.accept()[0], socket.create_connection((site.address[GATEWAY], 8080))
            for pair in ends, ends[::-1]:
                threading.Thread(target=relay, args=pair, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()

    def grow():
        need(site.cli("grow", "--turbines", 6, "--reload", site.reload).returncode == 0, "no growth")
        need(wait_until(lambda: sum(each["state"] in ("starting", "generating") for each in site.turbines()) == 6, 10), "no start")

    if "--control" in sys.argv:
        grow()
    token = json.loads((site.site / "access.json").read_text())["token"]
    stop = subprocess.Popen([TIDAL, "lock", "--all", "--reason", "divers", "--gateway", f"http://{site.address[GATEWAY]}:8099"],
                            env=site.environment() | {"TIDAL_TOKEN": token})
    need(has_list.wait(5), "no list was asked for")
    if "--control" not in sys.argv:
        grow()
    may_go_on.set()
    status = stop.wait(20)
    time.sleep(1)
    running = [each["turbine"] for each in site.turbines() if each.get("run")]
    return status == 0 and bool(running), f"the lock of all exits with {status}, and turbines {running} run"


run(case)
