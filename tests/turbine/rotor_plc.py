"""rotor_plc.py FLOW_M_S PITCH_RATE_DEG_S: the server of plc.py, with a rotor behind the registers
of examples/driver/modbus.toml.

Its data is an ordinary PLC's: updated every 20 ms, with the speed in steps of 1 mrad/s, a signed
flow, and 2 kW of house load. It stops the rotor by itself when the heartbeat is 0 or stands still.
Holding register 200 says whether it is doing so, and 201 counts the scans in which it was told to
brake at speed. A test may set 202 to unplug the first speed (1) or the second (2), and 10 to 0 to
trip the overspeed switch.
"""

import math
import struct
import sys
import threading
import time

from plc import Plc, talk

SCAN_S = 0.02
WATCHDOG_SCANS = 25
HOUSE_LOAD_KW = 2
LOAD_FACTOR = 53 / 0.92  # from the generator's torque to the rotor's


class Rotor:
    """The reference model of src/plant/rotor.hpp."""

    def __init__(self, pitch_rate_deg_s: float) -> None:
        self.pitch_step_deg = pitch_rate_deg_s * SCAN_S
        self.speed_rad_s, self.pitch_deg, self.torque_nm = 0.0, 90.0, 0

    def advance(self, flow_m_s: float, pitch_deg: float, torque_nm: int, brake: int) -> None:
        step = self.pitch_step_deg
        self.pitch_deg += max(-step, min(step, pitch_deg - self.pitch_deg))
        self.torque_nm = torque_nm
        drive = 1.5 * (1 - self.pitch_deg / 90)
        drag = 0.5 + 0.06 * self.pitch_deg + 0.003 * self.pitch_deg**2
        water_nm = 102_814 * (drive * flow_m_s**2 - drag * (self.speed_rad_s / 0.7) ** 2)
        load_nm = (torque_nm + brake * 16_600) * LOAD_FACTOR
        self.speed_rad_s = max(0.0, self.speed_rad_s + (water_nm - load_nm) / 484_025 * SCAN_S)

    def stop_demand(self) -> tuple[float, int, int]:
        return (90, 0, 1) if self.speed_rad_s < 0.1 else (90, self.torque_nm, 0)

    def registers(self, flow_m_s: float) -> tuple[int, ...]:
        power_kw = self.torque_nm * self.speed_rad_s * 53 * 0.944 / 1000 - HOUSE_LOAD_KW
        counts = map(round, (flow_m_s * 1000, self.speed_rad_s * 1000, self.pitch_deg * 100))
        return struct.unpack(">7H", struct.pack(">3hif", *counts, self.torque_nm, power_kw))


def scan_for_ever(plc: Plc, rotor: Rotor, mean_flow_m_s: float) -> None:
    """Time is counted in scans, so the rotor stands still while the machine stalls."""
    holding = plc.tables["holding"]
    heartbeat = unchanged = scans = 0
    while True:
        time.sleep(SCAN_S)
        scans += 1
        flow_m_s = mean_flow_m_s * (1 + 0.03 * math.sin(scans * SCAN_S))
        with plc.lock:
            unchanged = unchanged + 1 if holding[103] == heartbeat else 0
            heartbeat = holding[103]
            is_alone = heartbeat == 0 or unchanged > WATCHDOG_SCANS or not holding[10]
            told = holding[100] / 100, holding[101], holding[102]
            holding[8] = scans & 0xFFFF
            holding[200] = int(is_alone)
            holding[201] += not is_alone and holding[102] and rotor.speed_rad_s > 0.5
            rotor.advance(flow_m_s, *(rotor.stop_demand() if is_alone else told))
            holding.update(enumerate(rotor.registers(flow_m_s)))
            holding[9] = 0 if holding[202] == 2 else holding[1]
            holding[1] = 0 if holding[202] == 1 else holding[1]
            plc.requests.clear()


def main() -> None:
    flow_m_s, pitch_rate_deg_s = map(float, sys.argv[1:])
    plc, rotor = Plc(), Rotor(pitch_rate_deg_s)
    plc.tables["input"][20] = 415
    plc.tables["holding"].update({7: 0, 8: 0, 100: 9000, 101: 0, 102: 1, 103: 0, 200: 1, 201: 0})
    plc.tables["holding"].update({9: 0, 10: 1, 202: 0})
    plc.tables["holding"].update(enumerate(rotor.registers(flow_m_s)))
    threading.Thread(target=scan_for_ever, args=[plc, rotor, flow_m_s], daemon=True).start()
    talk(plc)


if __name__ == "__main__":
    main()
