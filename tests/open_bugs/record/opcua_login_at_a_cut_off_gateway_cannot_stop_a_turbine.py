"""Gateway 0 loses the control network, and with it gateway 1, but the bridge still reaches both. An
operator at once opens an OPC UA session, and stops a turbine. Gateway 1 is sound, so the stop must
be saved. With --control it is gateway 1 that is cut off."""

import asyncio
import sys

from _clients import all_links
from _site import CONTROL, CannotSetUp, run

sys.path.append("tests/open_bugs/clients")
from _bridge import PASSWORD, Client, bridge  # noqa: E402


async def case(site):
    await site.call(0, "/accounts", {"name": "olga", "role": "operator", "password": PASSWORD})
    with bridge(site.folder, ["--dir", site.site], "olga") as first:
        olga = Client("opc.tcp://127.0.0.1:14840", site.folder / "opcua-client", "olga")
        olga.answer()
        with site.cut(*all_links(site, int(CONTROL)), site.link(*site.gateways)):
            if (opened := olga("open")) is not True:
                raise CannotSetUp(f"no session: {opened}")
            status = olga("write", "Turbine/0/Run", "Boolean", False)
            await asyncio.sleep(4)
            runs = (await site.row(0, int(not CONTROL)))["run"]
        olga.process.kill()
        print(first.log.read_text())
    return runs, f"her stop got {status}, and 4 s later the turbine's run is {runs}"


run(case)
