"""Clients in a process of their own, since one Python cannot carry the load and time the faults."""

import contextlib
import json
import multiprocessing
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from clients import Clients


class Crew:
    """Made before any thread, because it forks. What `work` starts goes on until `end`."""

    def __init__(self, farm, seed):
        self.clients = Clients(farm, seed)
        self.record = {"requests": self.clients.requests, "readings": self.clients.readings}
        self.ended = threading.Event()
        self._pool, self._jobs = ThreadPoolExecutor(512), []
        self._pipe, far_end = multiprocessing.Pipe()
        multiprocessing.Process(target=self._live, args=[seed, far_end], daemon=True).start()
        far_end.close()

    def _live(self, seed, pipe):
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        farm = self.clients.farm
        self.work(seed)
        while not pipe.poll(0.02):
            with contextlib.suppress(FileNotFoundError):  # the ports change with a power cut
                farm.access = json.loads((farm.run / "access.json").read_text())
        self.ended.set()
        for job in self._jobs:
            job.result()
        self.clients.stop()
        pipe.send(self.record)

    def soon(self, *errand):
        self._jobs.append(self._pool.submit(*errand))

    def repeat(self, period_s, errand):
        """Starts each on time, whether or not earlier ones have ended."""

        def again_and_again():
            while not self.ended.wait(period_s):
                self.soon(errand)

        self.soon(again_and_again)

    def end(self):
        self._pipe.send(None)

    def report(self):
        return self._pipe.recv()


class Operators(Crew):
    def work(self, _):
        self.clients.start_watching()
        self.clients.start_writing(setpoints_per_s=min(200, 10 * self.clients.farm.turbines))
