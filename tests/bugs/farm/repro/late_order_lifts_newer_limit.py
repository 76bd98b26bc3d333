#!/usr/bin/env python3
"""`tidal export-limit off` is held up on the network, and its operator gives up. The limit is then
set to 1 MW, and answered 200. The old order arrives after that, and must change nothing.
--control never delivers it."""
import json
import socket
import subprocess
import threading
import time

from farm import CONTROL, TIDAL, main, need, say, wait_for

LIMIT_W = 1_000_000


def relay(client, place, held):
    """Passes everything on, except that a POST goes to `held`."""
    server = socket.create_connection(place)

    def answer():
        while data := server.recv(65_536):
            client.sendall(data)

    threading.Thread(target=answer, daemon=True).start()
    while data := client.recv(65_536):
        if held or data.startswith(b"POST"):
            held.append(data)
        else:
            server.sendall(data)


def case(farm):
    farm.start()
    farm.limit(0, 2_000_000)
    address, port = farm.access["gateways"][0].split("//")[1].split(":")
    listener, held = socket.create_server(("127.0.0.1", 0)), []

    def serve():
        while True:
            words = (listener.accept()[0], (address, int(port)), held)
            threading.Thread(target=relay, args=words, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    desk = farm.folder / "desk"
    desk.mkdir()
    slow = f"http://127.0.0.1:{listener.getsockname()[1]}"
    (desk / "access.json").write_text(json.dumps(farm.access | {"gateways": [slow]}))
    command = subprocess.Popen([TIDAL, "export-limit", "off", "--dir", desk])
    need(wait_for(lambda: b"limit_w" in b"".join(held), 5), "the command sent no order")
    command.kill()
    farm.limit(1, LIMIT_W)
    time.sleep(1)
    if not CONTROL:
        with socket.create_connection((address, int(port))) as late:
            late.sendall(b"".join(held))
            say("the late order got", late.recv(65_536).split(b"\r\n")[0].decode())
    time.sleep(1)
    shown = [farm.get(gateway, "/export-limit")["limit_w"] for gateway in (0, 1)]
    return shown != [LIMIT_W] * 2, f"after the last order, 1 MW, the gateways show limits of {shown}"


main(case, turbines=4)
