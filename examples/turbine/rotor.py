"""A toy rotor in a steady tide. A real turbine has its sensors and drives here."""

import random

FEATHERED_MDEG = 90_000
PITCH_RATE_MDEG_S = 10_000
FLOW_MM_S = 2_500
STALL_TORQUE_NM = 1_500_000  # at fine pitch, and less with speed and pitch
RUNAWAY_RAD_S = 3.0
GEARING = 50  # the rotor's load for each N·m at the generator
INERTIA_KG_M2 = 2_000_000
BRAKE_BELOW_RAD_S = 0.1
RATED_RAD_S = 1.204
PEAK_TORQUE_NM = 10_790


class Rotor:
    def __init__(self):
        self.speed_rad_s = 0.0
        self.pitch_mdeg = FEATHERED_MDEG
        self.torque_nm = 0
        self.commanded_torque_nm = 0
        self.is_parked = False

    def obey(self, command, seconds):
        self.is_parked = command.brake and (self.is_parked or self.speed_rad_s < BRAKE_BELOW_RAD_S)
        self.commanded_torque_nm = command.torque_nm
        self._turn(command.pitch_mdeg, command.torque_nm, command.brake, seconds)

    def stop(self, seconds):
        slow = self.is_parked = self.is_parked or self.speed_rad_s < BRAKE_BELOW_RAD_S
        excess = min((self.speed_rad_s / RATED_RAD_S - 1.1) / 0.1, 1)
        torque_nm = max(self.commanded_torque_nm, round(excess * PEAK_TORQUE_NM))
        self._turn(FEATHERED_MDEG, 0 if slow else torque_nm, slow, seconds)

    def is_overspeeding(self):
        """On a real turbine this is a switch of its own, apart from the speed sensor."""
        return self.speed_rad_s > 1.25 * RATED_RAD_S

    def measure(self):
        speed_urad_s = round(self.speed_rad_s * 1e6) + random.randrange(200)
        power_w = round(GEARING * self.torque_nm * self.speed_rad_s)
        return FLOW_MM_S, speed_urad_s, round(self.pitch_mdeg), self.torque_nm, power_w

    def _turn(self, pitch_mdeg, torque_nm, brake, seconds):
        reach_mdeg = PITCH_RATE_MDEG_S * seconds
        self.pitch_mdeg += max(-reach_mdeg, min(pitch_mdeg - self.pitch_mdeg, reach_mdeg))
        self.torque_nm = torque_nm
        grip = 1 - self.pitch_mdeg / FEATHERED_MDEG - self.speed_rad_s / RUNAWAY_RAD_S
        gain_rad_s = (STALL_TORQUE_NM * grip - GEARING * torque_nm) / INERTIA_KG_M2 * seconds
        self.speed_rad_s = 0.0 if brake else max(0.0, self.speed_rad_s + gain_rad_s)
