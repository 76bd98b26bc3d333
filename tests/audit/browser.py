"""A headless Chromium, driven through its debugging pipe: keys and clicks in, text out."""

import itertools
import json
import os
import subprocess
import tempfile

FLAGS = ["--headless", "--no-sandbox", "--disable-gpu", "--remote-debugging-pipe"]


class Browser:
    def __enter__(self):
        self._profile = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        # Chromium reads descriptor 3 and writes descriptor 4.
        shell = ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 >/dev/null 2>&1', "sh"]
        self._process = subprocess.Popen(
            [*shell, *FLAGS, f"--user-data-dir={self._profile.name}"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
        self._numbers, self._unread, self._tab = itertools.count(), b"", {}
        self.enter(self.command("Target.createTarget", url="about:blank")["targetId"])
        return self

    def enter(self, target):
        """A tab, or a frame from another site. Later commands go to it."""
        self._tab = self.command("Target.attachToTarget", flatten=True, targetId=target)

    def __exit__(self, *_):
        self._process.stdin.close()  # upon which it quits
        self._process.wait()
        self._profile.cleanup()

    def _message(self):
        while b"\0" not in self._unread:
            if not (more := self._process.stdout.read(2**16)):
                raise RuntimeError("Chromium has ended")
            self._unread += more
        message, _, self._unread = self._unread.partition(b"\0")
        return json.loads(message)

    def command(self, method, **parameters):
        request = {"id": next(self._numbers), "method": method, "params": parameters} | self._tab
        self._process.stdin.write(json.dumps(request).encode() + b"\0")
        answers = (one for one in iter(self._message, None) if one.get("id") == request["id"])
        return next(answers).get("result", {})

    def value(self, expression):
        options = {"returnByValue": True, "awaitPromise": True}
        answer = self.command("Runtime.evaluate", expression=expression, **options)
        return answer.get("result", {}).get("value")
