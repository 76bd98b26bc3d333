"""What a turbine saves for a restart, so that it uses no cycle twice, and forgets no stop or lock."""

import json
import os
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor

from frames import NEVER_LOCKED, Locks

Saved = namedtuple(
    "Saved",
    "cycle ceiling latch durable assignment locks lead_ns proven_runs law_may_hold_stop",
    defaults=[0, None, False],
)
NOTHING = Saved(0, 0, (0, 0, False), (0, 0), (0, ()), NEVER_LOCKED, proven_runs=())


def load(path):
    fields = json.loads(path.read_text())
    changed, holders = fields.pop("locks", NEVER_LOCKED)
    return Saved(**fields, locks=Locks(changed, tuple(holders)))


class Disk:
    def __init__(self, path):
        self.path = path
        self.on_disk = load(path) if path.exists() else NOTHING
        self.asked = self.on_disk
        self.writer = ThreadPoolExecutor(1)  # A sync can take longer than a cycle.
        self.queued = None

    def save(self, saved):
        """Never waits. The save has worked once `on_disk` shows it."""
        self.asked = saved
        if self.queued:
            self.queued.cancel()  # so that saves do not pile up behind one that hangs
        self.queued = self.writer.submit(self._write, saved)

    def save_and_wait(self, saved):
        self.save(saved)
        self.queued.result()

    def _write(self, saved):
        draft = self.path.with_suffix(".new")
        with draft.open("w") as file:
            json.dump(saved._asdict(), file)
            file.flush()
            os.fsync(file)
        draft.replace(self.path)
        folder = os.open(self.path.parent, os.O_RDONLY)
        os.fsync(folder)
        os.close(folder)
        self.on_disk = saved
