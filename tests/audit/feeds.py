"""The other two ways to watch: the live stream, and Modbus. Both go on record like status."""

import contextlib
import http.client
import json
import socket
import struct
import time
from functools import partial

from clients import WATCH_PERIOD_S, connection_to, leave_no_port_waiting
from crew import Crew

BLOCK, FIRST_BLOCK = 25, 100
POWER_LIMIT = 15
INVALID = 0x8000
CONDITIONS = ["stale", "silent", "no_majority", "stopped", "waiting", "commanded"]


def modbus(port, request):
    """The answer without its header, or nothing. A refusal has 0x80 added to its function."""
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port), 10) as link:
        leave_no_port_waiting(link)
        link.sendall(struct.pack(">HHHB", 1, 0, len(request) + 1, 1) + request)
        return link.recv(300)[7:]
    return b""


def modbus_write(port, turbine, offset, value):
    """0 if it was done, or else the exception; None without an answer."""
    answer = modbus(port, struct.pack(">BHH", 6, FIRST_BLOCK + BLOCK * turbine + offset, value))
    return (answer[1] if answer[0] & 0x80 else 0) if answer else None


def open_stream(url, token):
    connection = connection_to(url, wait_s=10)
    connection.request("GET", "/api/v1/stream", headers={"Authorization": f"Bearer {token}"})
    return connection.getresponse()


class Feeds(Crew):
    def work(self, _):
        self.repeat(WATCH_PERIOD_S / 5, self._poll_modbus)
        for gateway in (0, 1):
            self.soon(self._follow_stream, gateway)
            # For the calendar, from the process that has the least else to do.
            self.repeat(WATCH_PERIOD_S, partial(self.clients.read, "/cycles", gateway))

    def _note(self, gateway, path, text, sent):
        reading = {"gateway": gateway, "path": path, "status": 200, "text": text}
        self.clients.readings.append(reading | {"sent": sent, "got": time.monotonic()})

    def _poll_modbus(self):
        turbine, sent = self.clients.pick(), time.monotonic()
        request = struct.pack(">BHH", 3, FIRST_BLOCK + BLOCK * turbine, BLOCK)
        if answer := modbus(self.clients.farm.access["modbus_port"], request):
            block = {"turbine": turbine, "registers": struct.unpack(f">{BLOCK}H", answer[2:])}
            self._note(0, "modbus", json.dumps(block), sent)

    def _follow_stream(self, gateway):
        """A frame counts as asked for when it says that it was written."""
        wall_ahead_s = time.time() - time.monotonic()
        while not self.ended.wait(WATCH_PERIOD_S):
            access = self.clients.farm.access
            with contextlib.suppress(OSError, http.client.HTTPException, ValueError):
                with open_stream(access["gateways"][gateway], access["token"]) as stream:
                    while not self.ended.is_set() and (line := stream.readline().decode()):
                        if line.startswith("data:"):
                            written = json.loads(line[5:])["utc_ms"] / 1000 - wall_ahead_s
                            self._note(gateway, "stream", line[5:], written)


def rows_of_frame(frame):
    """As status would show them."""
    columns = frame["turbines"]
    stops = {stop["turbine"]: {"stop": stop} for stop in frame["stops"]}
    for turbine, cells in enumerate(zip(*columns.values())):
        row = {name: cell for name, cell in zip(columns, cells) if cell is not None}
        yield row | {"turbine": turbine} | stops.get(turbine, {})


def row_of_block(turbine, registers):
    row = {"turbine": turbine, "condition": CONDITIONS[registers[2]], "good": registers[0] == 1}
    row["whole_replicas"] = registers[10]
    if registers[1] != INVALID:
        row["age_ms"] = registers[1]
    if registers[11] != INVALID:
        row["revision"] = registers[11]
    if registers[4] != INVALID:
        row |= {"power_w": registers[4], "sampled": registers[12] << 16 | registers[13]}
    return row
