"""One turbine's link is down, so the farm's totals are Uncertain. A viewer subscribes to one of
them with a queue of 5, published every minute. Another client reads a sound turbine. docs/opcua.md:
measurements are updated once a second, and an old value is Bad. With --control nobody
subscribes."""
import os
import subprocess
import time
from pathlib import Path

from _array import farm, need, run, wait_until
from _bridge import another_client, bridge


def a_turbines_port(it):
    [pid] = it.array.pids([("plant", 0)])
    sockets = {os.readlink(one) for one in Path(f"/proc/{pid}/fd").iterdir()}
    rows = map(str.split, Path("/proc/net/udp").read_text().splitlines()[1:])
    return max(int(row[1].split(":")[1], 16) for row in rows if f"socket:[{row[9]}]" in sockets)


def case(control):
    with farm() as it:
        it.log_in("scada", "operator")
        it.log_in("historian", "viewer")
        rule = f"udp sport {a_turbines_port(it)} drop"
        table = (
            f"table ip cut {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        try:
            need(
                wait_until(lambda: it.call("/summary")[1]["stale"] == 1, 5),
                "not just one turbine is silent",
            )
            sound = next(row["turbine"] for row in it.rows() if row["condition"] == "commanded")
            with bridge(it.folder, ["--dir", it.array.run], "scada") as scada, another_client(
                it.folder, "historian"
            ) as historian:
                if not control:
                    queue = {"samplingInterval": 250, "queueSize": 5, "discardOldest": True}
                    need(
                        (answer := historian("subscribe", "Farm/Power", 60_000, queue)) == "Good",
                        f"no subscription: {answer}",
                    )
                worst = (0, None, None)
                for second in range(40):
                    time.sleep(1)
                    if second == 15:
                        need(
                            it.call("/setpoints", {"turbines": [sound], "run": False})[0] == 200,
                            "no stop",
                        )
                    read, row = scada("read", f"Turbine/{sound}/RotorSpeed"), it.rows()[sound]
                    speed = row.get("speed_urad_s", 0) / 1e6
                    if read["status"] == "Good" and abs(read["value"] - speed) > 0.05:
                        worst = max(
                            worst, (time.time() - read["utc_ms"] / 1000, read["value"], speed)
                        )
                print("\n".join(line[:150] for line in scada.log.read_text().splitlines()[2:8]))
                age_s, shown, speed = worst
                return (
                    age_s > 10,
                    f"the oldest Good speed of a sound turbine was {age_s:.0f} s old: {shown} "
                    f"rad/s, for {speed}",
                )
        finally:
            subprocess.run(["nft", "delete", "table", "ip", "cut"])


run(case)
