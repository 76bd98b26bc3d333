"""A generating turbine's PLC dies. docs/modbus.md: "Old data never looks live". docs/opcua.md: a
value that is too old is Bad. That must hold for the flow, as it does for the speed. With
--control the PLC lives, and reports a fault instead."""

import time

from _array import need, run, wait_until
from _bridge import bridge
from _real import generating_turbine

NO_VALUE = -32768


def case(control):
    with generating_turbine() as (site, plc):
        with bridge(site.folder, ["--dir", site.site], "scada") as opcua:
            if control:
                print("set holding 7 8", file=plc.stdin, flush=True)
            else:
                plc.kill()
            need(wait_until(lambda: "stop" in site.get("/turbines/0"), 10), "no safe stop")
            time.sleep(10)
            flow = next(one for one in site.get("/turbines/0")["inputs"] if one["name"] == "flow")
            read = {name: opcua("read", f"Turbine/0/{name}") for name in ("RotorSpeed", "Flow")}
            print(flow, read)
            gives = {
                "OPC UA": read["Flow"]["status"] == "Good",
                "Modbus": site.registers(0)[5] != NO_VALUE,
                "the stream": site.frame()["turbines"]["flow_mm_s"][0] is not None,
            }
    liars = [name for name in gives if gives[name] and flow["quality"] != "good"]
    return liars, (
        f"a flow that is {flow['quality']} and {flow['age_ms']} ms old; "
        f"a bad one is given as live by: {', '.join(liars) or 'none'}"
    )


run(case)
