"""Runs each kind of client in a process of its own, because one Python process cannot both carry
the load and time the faults."""

import multiprocessing
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.client import Client


class ClientProcess:
    """Forks, so it must be made before any thread. What `work` starts runs until `finish`."""

    THREADS = 1000

    def __init__(self, array, seed, **options):
        self.client, self.options = Client(array, seed), options
        self.record = {"requests": self.client.requests, "readings": self.client.readings}
        self.ended = threading.Event()
        self._pool, self._jobs = ThreadPoolExecutor(self.THREADS), []
        self.prepare()
        self.pipe, far_end = multiprocessing.Pipe()
        multiprocessing.Process(target=self._run, args=[seed, far_end], daemon=True).start()
        far_end.close()

    def prepare(self):
        """Runs before the fork, so both processes have what it makes."""

    def conclude(self):
        """Runs once all that `work` started has ended."""

    def _run(self, seed, pipe):
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        self.work(seed)
        while not pipe.poll(0.02):
            self.client.array.refresh_access()
        self.ended.set()
        try:
            for job in self._jobs:
                job.result()
        finally:  # or a job's error would leave this process alive, and `finish` waiting for it
            self.client.stop_watching()
        self.conclude()
        pipe.send(self.record)

    def soon(self, *job):
        self._jobs.append(future := self._pool.submit(*job))
        return future

    def arrivals(self, per_s, draw, after_s=0):
        """Yields each time of a Poisson process once it has come, until the load ends. A client
        that is held up catches up, so a busy machine gets no lighter load."""
        due = time.monotonic() + after_s + draw.expovariate(per_s)
        while not self.ended.wait(max(due - time.monotonic(), 0)):
            yield due
            due += draw.expovariate(per_s)

    def repeat(self, period_s, job):
        """Starts the job every `period_s`, whether or not earlier ones have ended."""

        def submit_periodically():
            while not self.ended.wait(period_s):
                self.soon(job)

        self.soon(submit_periodically)


def finish(processes, client):
    """Ends the load, and returns one record of all that it and `client` sent and read. What
    `client` does later is added to that record too."""
    for process in processes:
        process.pipe.send(None)
    record = {"requests": client.requests, "readings": client.readings}
    for own in (process.pipe.recv() for process in processes):
        client.requests += own.pop("requests")
        client.readings += own.pop("readings")
        record |= own
    return record
