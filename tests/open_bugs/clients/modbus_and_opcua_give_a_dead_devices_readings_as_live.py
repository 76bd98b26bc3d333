"""A generating turbine's PLC dies. docs/modbus.md: "Old data never looks live", and `TIDL_Age` is
the age "of the measurements". docs/opcua.md: a value that is too old is Bad. Neither may give the
speed, pitch and flow from before as good and fresh. With --control the PLC lives, and reports a
fault instead."""
import time

from _array import need, run, wait_until
from _bridge import bridge
from _real import generating_turbine

NO_VALUE = -32768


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
        status, block = site.get("/turbines/0"), site.registers(0)
        signal = next(one for one in status["inputs"] if one["name"] == "rotor_speed")
        values = {
            name: opcua("read", f"Turbine/0/{name}") for name in ("RotorSpeed", "Pitch", "Flow")
        }
        history = site.get("/turbines/0/history?last_s=8")["speed_urad_s"]
        print(f"the gateway's own signal table: {signal}")
        print(
            f"status: speed {status.get('speed_urad_s')}, age_ms {status['age_ms']}; history: "
            f"{history}"
        )
        print(
            f"Modbus: Q {block[0]}, age {block[1]} ms, flow {block[5]}, speed {block[6]}, pitch "
            f"{block[7]}, torque {block[8]}"
        )
        print(f"OPC UA: {values}")
        is_old = not control
        liars = ["Modbus"] * (is_old and block[0] == 1 and block[1] < 5000 and block[6] != NO_VALUE)
        liars += ["OPC UA"] * (is_old and any(one["status"] == "Good" for one in values.values()))
        need(is_old or signal["quality"] == "good", "the live PLC's speed is not good")
        return bool(liars), (
            f"a speed that is {signal['quality']} and {signal['age_ms']} ms old; "
            f"old readings given as live by: {', '.join(liars) or 'none'}"
        )


run(case)
