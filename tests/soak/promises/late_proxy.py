"""A proxy before the bucket that keeps some writes back, and delivers them when told to, whoever has sent them."""

import contextlib
import socket
import threading


class LateProxy:
    def __init__(self, address, server):
        self._server, self._listener = server, socket.create_server(address, backlog=512)
        self._rules, self._held, self._lock = {}, [], threading.Lock()
        threading.Thread(target=self._accept, daemon=True).start()

    def hold(self, host, count, word=b"", skipped=0):
        """Keeps back some of that host's writes whose first line has this word. It hears no more of them."""
        self._rules[host] = [count, word, skipped]

    def count_held(self):
        return len(self._held)

    def senders(self):
        return {host for host, _, _ in self._held}

    def stop_holding(self):
        self._rules.clear()

    def release(self, host=None):
        """Returns the first line of each request and of its reply."""
        with self._lock:
            self._rules.pop(host, None)
            due = [one for one in self._held if host in (one[0], None)]
            self._held = [one for one in self._held if host not in (one[0], None)]
        lines = []
        for _, request, client in due:
            reply = b""
            with contextlib.suppress(OSError), socket.create_connection(self._server, 2) as server:
                server.sendall(b"".join(request))
                reply = server.recv(4096)
            with contextlib.suppress(OSError):
                client.shutdown(socket.SHUT_RDWR)
            lines.append([text.partition(b"\r")[0][:200].decode(errors="replace") for text in (request[0], reply)])
        return lines

    def _accept(self):
        while True:
            client, (host, _) = self._listener.accept()
            threading.Thread(target=self._serve, args=(client, host), daemon=True).start()

    def _holds(self, host, data, client):
        with self._lock:
            rule, line = self._rules.get(host, [0]), data.partition(b"\r")[0]
            if rule[0] > 0 and line.startswith((b"PUT /", b"POST /", b"DELETE /")) and rule[1] in line:
                rule[2] -= 1
                if rule[2] >= 0:
                    return None
                rule[0] -= 1
                self._held.append((host, [], client))
                return self._held[-1][1]

    def _serve(self, client, host):
        with contextlib.suppress(OSError), client, socket.create_connection(self._server) as server:
            for one in client, server:
                one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self._answer, args=(server, client), daemon=True).start()
            held = None
            while data := client.recv(1 << 18):
                held = self._holds(host, data, client) if held is None else held
                server.sendall(data) if held is None else held.append(data)
            server.shutdown(socket.SHUT_RDWR)

    def _answer(self, server, client):
        with contextlib.suppress(OSError):
            while data := server.recv(1 << 18):
                client.sendall(data)
        with contextlib.suppress(OSError):
            client.shutdown(socket.SHUT_RDWR)
