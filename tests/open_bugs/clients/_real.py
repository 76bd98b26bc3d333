"""A site with one real turbine: `tidal-turbine`, the example map, and
tests/turbine/rotor_plc.py."""
import contextlib
import json
import re
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

from _array import PASSWORD, TIDAL, need, wait_until
from harness import client
from harness.launcher import MODBUS_PORT, Site
from harness.proof_test import pass_proof_test
from real_turbine_test import registers_for


class RealSite(Site):
    def get(self, path):
        status, text = client.call(
            self.access["gateways"][0], self.access["token"], "/api/v1" + path
        )
        return json.loads(text) if status == 200 else {}

    def post(self, path, body):
        return client.call(
            self.access["gateways"][0], self.access["token"], "/api/v1" + path, body
        )[0]

    def frame(self):
        with client.open_stream(self.access["gateways"][0], self.access["token"]) as stream:
            return next(json.loads(line[5:]) for line in stream if line.startswith(b"data:"))

    def registers(self, turbine):
        answer = client.modbus(MODBUS_PORT, struct.pack(">BHH", 3, 100 + 25 * turbine, 25))
        return struct.unpack(">25h", answer[2:])


@contextlib.contextmanager
def generating_turbine():
    """Yields the site and the PLC's process, once the turbine makes over 50 kW."""
    plc = subprocess.Popen(
        [sys.executable, "-B", "tests/turbine/rotor_plc.py", "1.6", "8"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    with tempfile.TemporaryDirectory() as folder:
        site = None
        try:
            port = int(plc.stdout.readline())
            site = RealSite(TIDAL, Path(folder), 1, hosts=3, gateways=1)
            site.edit_config("[[gateway]]\n", f"[[gateway]]\nmodbus_port = {MODBUS_PORT}\n")
            config = site.site / "array.toml"
            config.write_text(
                config.read_text().replace("\n[[plant]]\n", "\n[[plant]]\nreal = true\n")
            )
            text = (
                Path("examples/driver/modbus.toml")
                .read_text()
                .replace("port = 502", f"port = {port}")
            )
            text = text.replace(
                "[[input]]\n", "[[input]]\nstale_after_ms = 500\nstuck_after_ms = 0\n"
            )
            text = re.sub(r"(?m)^\[(second|over).*\n", r"\g<0>stale_after_ms = 500\n", text)
            (site.site / "maps").mkdir()
            (site.site / "maps/0.toml").write_text(
                re.sub(r"(?m)^host = .*", 'host = "127.0.0.1"', text)
            )
            advice = subprocess.run(
                [TIDAL, "init", site.site], capture_output=True, text=True
            ).stderr
            with config.open("a") as file:
                file.writelines(re.findall(r"(?m)^(?:\[\[|\w+ = ).*\n", advice))
            site.edit_config()
            site.start()

            def act(step):
                for line in registers_for(step):
                    print(line, file=plc.stdin, flush=True)
                    plc.stdout.readline()

            pass_proof_test(site, 0, act)

            def generates():
                status = site.get("/turbines/0")
                if "stop" in status:
                    site.post("/restart", {"turbines": [0]})
                return status.get("state") == "generating" and status["power_w"] > 50_000

            need(
                wait_until(generates, 90, 0.3),
                f"the turbine does not generate: {site.get('/turbines/0')}",
            )
            account = {"name": "scada", "role": "viewer", "password": PASSWORD}
            need(site.post("/accounts", account) == 201, "no account")
            yield site, plc
        finally:
            if site:
                site.kill(*site.services)
            plc.kill()
            plc.wait()
