"""Gateway 0 stops hearing the hosts, while the farm generates. docs/monitoring.md starts a
dashboard with `tidal_power_watts`, and says that "old data is a gap in a graph and never a flat
line". So that gateway must give no such series, and not 0 W. With --control nothing is cut."""
import re
import subprocess
import time

from _array import farm, need, raw, run, wait_until


def case(control):
    with farm() as it:

        def power_w(gateway):
            status, text = raw(it.urls[gateway], it.token, "GET", "/metrics")
            found = re.search(rb"(?m)^tidal_power_watts (\S+)", text)
            return float(found[1]) if status == 200 and found else None

        need(wait_until(lambda: (power_w(1) or 0) > 500_000, 40, 0.3), "the farm does not generate")
        rule = (
            ""
            if control
            else "ip daddr {} udp dport {} drop".format(*it.array.udp_address(("gateway", 0)))
        )
        table = (
            f"table ip cut {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        try:
            time.sleep(3)
            shown, true = power_w(0), power_w(1)
        finally:
            subprocess.run(["nft", "delete", "table", "ip", "cut"])
        need(true and true > 500_000, "the farm has stopped")
        return (
            shown is not None and shown < true / 2,
            f"gateway 0 gives {shown} W, while the farm makes {true} W",
        )


run(case)
