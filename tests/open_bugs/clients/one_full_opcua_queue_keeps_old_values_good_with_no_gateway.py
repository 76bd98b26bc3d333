"""A viewer subscribes to the farm's flow with a queue of 2 that keeps its oldest, published every
30 s. Then the bridge loses its link to the gateways, and an operator stops a turbine.
docs/opcua.md: a value that is too old is BadNoCommunication. So another client must read nothing as
Good 20 s later. With --control nobody subscribes."""
import subprocess
import time

from _array import farm, need, run
from _bridge import another_client, bridge
from harness.client import call

NAMES = "Run", "State", "Locked", "Power"


def case(control):
    with farm() as it:
        it.log_in("scada", "operator")
        it.log_in("historian", "viewer")
        with bridge(it.folder, ["--dir", it.array.run], "scada") as scada, another_client(
            it.folder, "historian"
        ) as historian:
            if not control:
                queue = {"samplingInterval": 250, "queueSize": 2, "discardOldest": False}
                need(
                    (answer := historian("subscribe", "Farm/Flow", 30_000, queue)) == "Good",
                    f"no subscription: {answer}",
                )
            time.sleep(8)
            need(
                scada("read", "Turbine/1/Run")["status"] == "Good", "nothing is Good to begin with"
            )
            ports = ", ".join(url.rpartition(":")[2] for url in it.urls)
            # The operator calls from another address than the bridge.
            rules = f"ip saddr 127.0.0.1 tcp dport {{ {ports} }} drop"
            hook = "type filter hook input priority 0;"
            table = f"table ip cut {{\nchain input {{\n{hook}\n{rules}\n}}\n}}\n"
            subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
            try:
                time.sleep(5)
                stop = {"turbines": [1], "run": False}
                need(
                    call(it.urls[0], it.token, "/api/v1/setpoints", stop, source="127.0.0.2")[0]
                    == 200,
                    "no stop",
                )
                time.sleep(20)
                values = {name: scada("read", f"Turbine/1/{name}") for name in NAMES}
            finally:
                subprocess.run(["nft", "delete", "table", "ip", "cut"])
            print("\n".join(line[:150] for line in scada.log.read_text().splitlines()[2:8]))
            print(values)
            good = [
                f"{name} = {one['value']}"
                for name, one in values.items()
                if one["status"] == "Good"
            ]
            return (
                good,
                "20 s after the last frame and a saved stop, these are Good: "
                f"{', '.join(good) or 'none'}",
            )


run(case)
