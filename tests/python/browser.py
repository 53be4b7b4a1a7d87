"""Drives a headless Chromium over its DevTools pipe, so that a test can wait for what a page shows."""

import itertools
import json
import os
import subprocess

from harness import TIMEOUT_SECONDS, wait_until

CHROMIUM = """chromium --headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync --hide-scrollbars --window-size=1500,1000 --remote-debugging-pipe"""


class Browser:
    def __init__(self, profile):
        command = [*CHROMIUM.split(), f"--user-data-dir={profile}", *["--no-sandbox"] * (os.geteuid() == 0)]
        # Chromium reads commands from descriptor 3, and answers on 4.
        self._process = subprocess.Popen(["sh", "-c", 'exec "$@" 3<&0 4>&1 </dev/null >/dev/null', "sh", *command],
                                         stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self._ids = itertools.count(1)
        self._session = {}

    def __enter__(self):
        return self

    def __exit__(self, *error):
        self._process.communicate(timeout=TIMEOUT_SECONDS)  # it ends when its pipe is closed

    def call(self, method, **parameters):
        request = dict(id=next(self._ids), method=method, params=parameters, **self._session)
        self._process.stdin.write(json.dumps(request).encode() + b"\0")
        self._process.stdin.flush()
        while True:
            reply = json.loads(b"".join(itertools.takewhile(
                lambda byte: byte not in (b"\0", b""), iter(lambda: self._process.stdout.read(1), None))))
            if reply.get("id") == request["id"]:
                return reply.get("result", {})

    def open(self, address):
        """In a new tab."""
        self._session = {}
        tab = self.call("Target.createTarget", url=address)
        self._session = self.call("Target.attachToTarget", flatten=True, **tab)

    def wait_for(self, expression):
        """The value of a JavaScript expression, once it has one that is true."""
        def value():
            reply = self.call("Runtime.evaluate", expression=expression, returnByValue=True)
            return reply.get("result", {}).get("value")

        return wait_until(value, expression)
