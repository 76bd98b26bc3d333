"""Clients that only read."""

import contextlib
import json
import struct
import time
from functools import partial

from harness.client import (
    BLOCK,
    CONNECTION_ERRORS,
    FIRST_BLOCK,
    WATCH_PERIOD_S,
    modbus,
    open_stream,
)
from harness.load.process import ClientProcess


class FeedReaders(ClientProcess):
    """Reads the live stream and the Modbus registers. Both go on record like the status."""

    def work(self, _):
        self.repeat(WATCH_PERIOD_S / 5, self._poll_modbus)
        for gateway in (0, 1):
            self.soon(self._follow_stream, gateway)
            # The judge's CycleClock needs these, and this process has the least else to do.
            self.repeat(WATCH_PERIOD_S, partial(self.client.read, "/cycles", gateway))

    def _note(self, gateway, path, text, sent):
        reading = {"gateway": gateway, "path": path, "status": 200, "text": text}
        self.client.readings.append(reading | {"sent": sent, "got": time.monotonic()})

    def _poll_modbus(self):
        turbine, sent = self.client.pick(), time.monotonic()
        request = struct.pack(">BHH", 3, FIRST_BLOCK + BLOCK * turbine, BLOCK)
        if answer := modbus(self.client.array.access["modbus_port"], request):
            block = {"turbine": turbine, "registers": struct.unpack(f">{BLOCK}H", answer[2:])}
            self._note(0, "modbus", json.dumps(block), sent)

    def _follow_stream(self, gateway):
        """A frame's own timestamp counts as the time at which it was asked for."""
        wall_ahead_s = time.time() - time.monotonic()
        while not self.ended.wait(WATCH_PERIOD_S):
            access = self.client.array.access
            with contextlib.suppress(*CONNECTION_ERRORS, ValueError):
                with open_stream(access["gateways"][gateway], access["token"]) as stream:
                    while not self.ended.is_set() and (line := stream.readline().decode()):
                        if line.startswith("data:"):
                            written = json.loads(line[5:])["utc_ms"] / 1000 - wall_ahead_s
                            self._note(gateway, "stream", line[5:], written)
