#!/usr/bin/env python3
"""LISTED-26: where Modbus writes are allowed, a client with no credential stops a turbine.
`--control` leaves the writes off, as they are by default."""

import socket
import struct
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "system"))
from harness.launcher import ROOT, LocalArray, wait_until  # noqa: E402

WRITE_REGISTER, RUN_OF_TURBINE_0 = 6, 117


def is_taken(port: int) -> bool:
    request = struct.pack(">HHHBBHH", 1, 0, 6, 1, WRITE_REGISTER, RUN_OF_TURBINE_0, 0)
    try:
        with socket.create_connection(("127.0.0.1", port), 5) as link:
            link.sendall(request)
            return link.recv(100) == request
    except OSError:
        return False


with tempfile.TemporaryDirectory() as folder:
    array = LocalArray(ROOT / "build/tidal", Path(folder), turbines=1, hosts=3)
    array.start(*[] if "--control" in sys.argv else ["--modbus-writes-as", "scada"])
    try:
        shows = wait_until(lambda: is_taken(array.access["modbus_port"]), 10, 0.2)
    finally:
        array.stop()
print("BUG: a stop with no credential was saved" if shows else "OK: no write was taken")
sys.exit(1 if shows else 0)
