#!/usr/bin/env python3
"""Prints the config of an array on the given machines, with the longest delay its cycle allows."""

import argparse


def timing(cycle_ms):
    """The default clock bound of four slots has room for trips of two."""
    slot_us = cycle_ms * 100
    return f"[timing]\ncycle_us = {10 * slot_us}\nslot_us = {slot_us}\nnetwork_delay_us = {2 * slot_us}\n"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--turbines", type=int, required=True)
    parser.add_argument("--cycle-ms", type=int, required=True)
    parser.add_argument("--turbines-per-station", type=int, default=1)
    parser.add_argument("--turbines-per-controller", type=int)
    parser.add_argument("--horizon-cycles", type=int, default=0)
    parser.add_argument("--data", required=True, help="each machine's data folder")
    for machines in ("--hosts", "--plants", "--gateways"):
        parser.add_argument(machines, nargs="+", required=True, metavar="IP")
    parser.add_argument("--spares", nargs="+", default=[], metavar="IP", help="follow the hosts")
    parser.add_argument("--spare-after-s", type=float, default=20)
    flags = parser.parse_args()

    print(f"turbines = {flags.turbines}\nspare_after_s = {flags.spare_after_s}")
    if flags.turbines_per_controller:  # an earlier release would refuse the key
        print(f"turbines_per_controller = {flags.turbines_per_controller}")
    print(f"turbines_per_station = {flags.turbines_per_station}\n")
    print(f"{timing(flags.cycle_ms)}horizon_cycles = {flags.horizon_cycles}\n")
    print(f'[files]\ndata = "{flags.data}"\n')
    for address in flags.hosts:
        print(f'[[host]]\naddress = "{address}"\nfirst_port = 10000\n')
    for address in flags.spares:
        print(f'[[host]]\naddress = "{address}"\nfirst_port = 10000\nspare = true\n')
    for address in flags.plants:
        print(f'[[plant]]\naddress = "{address}"\nfirst_port = 12000\n')
    for address in flags.gateways:
        print(f'[[gateway]]\naddress = "{address}"\nport = 9000')
        print(f'http_address = "{address}"\nhttp_port = 8080\n')


if __name__ == "__main__":
    main()
