#!/usr/bin/env python3
"""Gateway 0 is stolen, and replaced at the same address. The keys are rotated, and the authority and the site token are
replaced, as the manual says. The thief then answers at that address with the stolen gateway.pem. The command line must not give him the new token.
With --renew the certificate is renewed too. With --control the thief has a certificate of another site."""
import http.server, json, shutil, ssl, subprocess, sys, threading, time
from site_rig import *


class OffLoopback(Site):
    def new_address(self, last):
        address = f"10.77.0.{last}"
        subprocess.run(["ip", "address", "replace", address + "/32", "dev", "lo"], check=True)
        return address


def case():
    site, gateway = OffLoopback(turbines=3, hosts=3), ("gateway", 0)
    serves = lambda: site.cli("hosts", quiet=True).returncode == 0
    site.deploy()
    need(wait_until(serves, 20), "no start")
    site.kill(gateway)
    pem = Path(shutil.move(site.home(gateway), site.folder / "stolen")) / "gateway.pem"
    if "--renew" in sys.argv:
        (site.site / "machines" / site.address[gateway] / "gateway.pem").unlink()
    site.edit_config()
    site.deploy()
    time.sleep(3)
    for _ in range(3):  # as rotate-keys.yml
        need(site.cli("keys", "rotate", quiet=True).returncode == 0, "no rotation")
        need(all(site.reload_machine(machine) == 0 for machine in site.address), "a reload failed")
    for file in [site.site / "gateway.token", *site.site.glob("authority.*"), *site.site.glob("machines/*/gateway.pem")]:
        file.unlink()
    site.edit_config()
    site.deploy()
    for number in (0, 1):
        site.restart(("gateway", number))
    need(wait_until(serves, 20), "no gateway serves")
    is_same = (site.home(gateway) / "gateway.pem").read_bytes() == pem.read_bytes()
    if "--control" in sys.argv:
        pem = OffLoopback(turbines=3, hosts=3).site / "machines" / site.address[gateway] / "gateway.pem"

    heard = []

    class Thief(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            heard.append(self.headers.get("Authorization", ""))
            self.send_error(503)

        def log_message(self, *_):
            pass

    site.kill(gateway)  # stands in for taking over its address on the operators' network
    server = need(wait_until(lambda: http.server.HTTPServer((site.address[gateway], 8080), Thief), 10), "the port is not free")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(pem)
    server.socket = context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    site.cli("status", quiet=True)
    has_token = "Bearer " + json.loads((site.site / "access.json").read_text())["token"] in heard
    return has_token, f"the replacement has the stolen key: {is_same}; the thief was sent the new site token: {has_token}"


run(case)
