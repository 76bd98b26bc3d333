"""A generating turbine's PLC dies, and the turbine latches `bad_sensor`. docs/signals.md: "A
turbine that is stopped with a bad power reading is shown and booked at 0 W". The event stream and
OPC UA must not go on giving its last power as a Good value. With --control the PLC lives, and
reports a fault instead."""
import time

from _array import need, run, wait_until
from _bridge import bridge
from _real import generating_turbine


def case(control):
    with generating_turbine() as (site, plc), bridge(
        site.folder, ["--dir", site.site], "scada"
    ) as opcua:
        need(site.get("/turbines/0").get("power_w", 0) > 50_000, "the turbine stopped too early")
        if control:
            print("set holding 7 8", file=plc.stdin, flush=True)
        else:
            plc.kill()
        need(wait_until(lambda: "stop" in site.get("/turbines/0"), 10), "no safe stop")
        time.sleep(20)
        status, frame = site.get("/turbines/0"), site.frame()
        turbine, farm = opcua("read", "Turbine/0/Power"), opcua("read", "Farm/Power")
        streamed = frame["turbines"]["power_w"][0]
        print(f"status: {status['state']}, {status['stop']}, {status['power_w']} W")
        print(f"Modbus: {site.registers(0)[4] * 100} W")
        print(f"stream: the turbine {streamed} W, the farm {frame['summary']['power_w']} W")
        print(f"OPC UA: the turbine {turbine}, the farm {farm}")
        is_false = (streamed or 0) > 10_000 or (
            turbine["status"] == "Good" and turbine["value"] > 10
        )
        return is_false, (
            f"20 s after the stop the status has {status['power_w']} W, the stream {streamed} W, "
            f"and OPC UA {turbine['value']} kW, {turbine['status']}"
        )


run(case)
