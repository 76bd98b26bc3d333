"""A viewer's poller opens a session, reads, and goes away without closing it, as a cron script or a
crashing historian does. It asks for a session timeout of ten minutes. After 50 such runs, with
no connection left, an operator opens a session and stops a turbine. With --control the poller
closes its sessions."""

import time

from _array import farm, run
from _bridge import Client, bridge


def case(control):
    with farm(2) as it:
        it.log_in("poller", "viewer")
        it.log_in("olga", "operator")
        with bridge(it.folder, ["--dir", it.array.run], "poller") as poller:
            close = "await one.close();" if control else ""
            poller(
                "run",
                (
                    "for (let n = 0; n < 49; n++) { const one = await rig.logIn(client, name,"
                    f" password); {close} }} return 1"
                ),
            )
            poller.process.kill()
            time.sleep(30)
            olga = Client("opc.tcp://127.0.0.1:14840", it.folder / "opcua-client", "olga")
            try:
                olga.answer()
                opened = olga("open")
                stop = olga("write", "Turbine/0/Run", 1, False) if opened is True else None
            finally:
                olga.process.kill()
                olga.process.wait()
            return (
                stop != "Good",
                (
                    f"30 s after the viewer had gone, the operator's session: {opened}; her stop:"
                    f" {stop}"
                ),
            )


run(case)
