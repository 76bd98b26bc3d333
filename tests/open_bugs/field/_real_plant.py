"""One real turbine with the example's map and default timing. Its mock PLC is behind a relay."""

import socket
import threading
from pathlib import Path

from _surroundings import FieldSite, require, wait_until
from real_turbine_test import PITCH_RATE_DEG_S, Device, RealSite


def relay(device, host, send_reply):
    """Passes requests to the device, and each reply to `send_reply(client, reply)`. Returns its
    port."""
    listener = socket.create_server(
        (host, 0), family=socket.AF_INET6 if ":" in host else socket.AF_INET
    )

    def frame(peer):
        header = peer.recv(6, socket.MSG_WAITALL)
        if len(header) < 6:
            raise OSError
        return header + peer.recv(header[5], socket.MSG_WAITALL)

    def serve(client):
        with client, socket.create_connection(("127.0.0.1", device.port)) as plc:
            try:
                while True:
                    plc.sendall(frame(client))
                    send_reply(client, frame(plc))
            except OSError:
                pass

    def accept():
        while True:
            threading.Thread(target=serve, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return listener.getsockname()[1]


class OneRealTurbine(FieldSite):
    def __init__(self, folder, host="127.0.0.1", send_reply=socket.socket.sendall):
        super().__init__(folder, turbines=1, gateways=1)
        self.devices = [Device()]
        self.edit_config("pitch_rate_deg_s = 10", f"pitch_rate_deg_s = {PITCH_RATE_DEG_S}")
        self.edit_config("\n[[plant]]\n", "\n[[plant]]\nreal = true\n")
        text = Path("examples/driver/modbus.toml").read_text().replace("127.0.0.1", host)
        text = text.replace("port = 502", f"port = {relay(self.devices[0], host, send_reply)}")
        self.map = self.site / "maps/0.toml"
        self.map.parent.mkdir()
        self.map.write_text(text + f"\n[ratings]\npitch_rate_deg_s = {PITCH_RATE_DEG_S}\n")

    declare_signals = RealSite.declare_signals

    def start_turbine(self):
        self.start()

        def is_formed():
            return (status := self.status(0)).get("stop") and status.get("whole_replicas") == 3

        require(wait_until(is_formed, 45, 0.2), "the turbine was never heard")
        wait_until(lambda: self.run("restart", "--turbine", 0).returncode == 0, 5, 0.5)

    def generates(self, limit_s=30):
        return wait_until(lambda: self.status(0).get("state") == "generating", limit_s, 0.5)
