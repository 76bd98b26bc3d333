"""Two turbines' names were mixed up, and are put right by a reload of the gateways
(docs/shift.md#names). A client then opens a new OPC UA session, browses for the turbine called
North, and stops it. That must stop the turbine that every other screen calls North. With --control
the reload changes no name."""
import json
import signal
import tempfile
import time
from pathlib import Path

from _array import PASSWORD, TIDAL, need, raw, run, wait_until
from _bridge import Client, bridge
from harness.launcher import GATEWAYS, Site

BEFORE = ["North", "South"]


def case(control):
    with tempfile.TemporaryDirectory() as folder:
        site = Site(TIDAL, Path(folder), 2, 3)

        def call(path, body=None, gateway=0):
            status, text = raw(
                site.access["gateways"][gateway],
                site.access["token"],
                "POST" if body else "GET",
                "/api/v1" + path,
                body,
            )
            return json.loads(text) if status in (200, 201) else {}

        try:
            with (site.site / "array.toml").open("a") as config:
                config.write(f"\n[names]\nturbines = {json.dumps(BEFORE)}\n")
            site.edit_config()
            site.start()

            def is_up():
                return (
                    call("/summary").get("commanded") == 2
                    and call("/gateways").get("ledger") == "current"
                )

            need(wait_until(is_up, 40, 0.2), "the site did not start")
            need(
                call("/accounts", {"name": "scada", "role": "operator", "password": PASSWORD}),
                "no account",
            )
            with bridge(site.folder, ["--dir", site.site], "scada"):
                names = BEFORE if control else BEFORE[::-1]
                site.edit_config(json.dumps(BEFORE), json.dumps(names))
                for gateway in GATEWAYS:
                    site.deploy(gateway)
                    site.services[gateway].send_signal(signal.SIGHUP)

                def is_renamed():
                    return all(
                        call("/names", gateway=one).get("turbines") == names for one in (0, 1)
                    )

                need(wait_until(is_renamed, 15, 0.2), "the gateways did not take the names")
                time.sleep(20)
                opcua = Client("opc.tcp://127.0.0.1:14840", site.folder / "opcua-client", "scada")
                try:
                    opcua.answer()
                    need(opcua("open") is True, "no second session")
                    found = opcua("turbines")
                    answer = opcua("write", found["North"] + "/Run", 1, False)
                finally:
                    opcua.process.kill()
                    opcua.process.wait()
                need(answer == "Good", f"the stop was answered {answer}")
                time.sleep(0.5)
                stopped = [
                    names[row["turbine"]] for row in call("/status")["turbines"] if not row["run"]
                ]
                print(f"the gateways' names: {names}; the bridge's: {found}")
                return (
                    stopped != ["North"],
                    f"OPC UA's stop of North was Good, and stopped {stopped}",
                )
        finally:
            site.kill(*site.services)


run(case)
