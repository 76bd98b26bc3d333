"""Lost energy is the potential less the actual, and "the way back to power is charged to whatever
stopped the turbine". One turbine is stopped and started under an export limit, in a flow that
offers its rated power. With --control there is no export limit."""
import time

from _array import farm, need, run, wait_until

TURBINE = 2
RATED_KW = 500


def case(control):
    with farm() as it:

        def row():
            return it.rows()[TURBINE]

        def report():
            return it.call(f"/report?turbine={TURBINE}")[1]

        def order(*words):
            need(it.tidal(*words).returncode == 0, f"not saved: {words}")

        if not control:
            order("export-limit", "1MW")
        need(wait_until(lambda: row()["power_w"] > 200_000, 30, 0.2), "it did not start")
        order("set", "--turbine", TURBINE, "--stop")
        need(wait_until(lambda: row()["state"] == "switched_off", 30, 0.2), "it did not stop")
        before = report()
        order("set", "--turbine", TURBINE, "--run")
        for _ in range(15):
            time.sleep(1)
            need(row()["flow_mm_s"] > 2_050, "too little flow for rated power")
        after = report()

        def grown(key):
            return {name: round(after[key][name] - before[key][name], 2) for name in after[key]}

        print(grown("time_s"), grown("lost_kwh"))
        potential = sum(grown("time_s").values()) * RATED_KW / 3600
        made = after["energy_kwh"] - before["energy_kwh"]
        lost = sum(grown("lost_kwh").values())
        need(potential > 1, "the report did not grow")
        return (
            made + lost < 0.9 * potential,
            f"of a potential {potential:.2f} kWh the turbine made {made:.2f}, "
            f"and the report has {lost:.2f} as lost",
        )


run(case)
