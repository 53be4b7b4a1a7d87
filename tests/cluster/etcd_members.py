"""An etcd cluster as a site would run it: three hosts of its own, and client certificates."""

import subprocess

from harness import words
from shim import Shim


def make_certificates(folder, addresses):
    """Valid from ten years ago: no machine could reach etcd with its clock outside their dates."""
    long_ago = Shim.create(folder / "issuer-dials")
    long_ago.clock_offset_seconds = -3650 * 86400

    def issue(name, options=""):
        command = words("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes",
                        f"-days 20000 -subj /O={name} -keyout {name}.key -out {name}.crt", options)
        subprocess.run(long_ago.prefix + command, cwd=folder, check=True, capture_output=True)

    signed = "-CA ca.crt -CAkey ca.key -addext basicConstraints=CA:FALSE -addext extendedKeyUsage="
    names = ",".join(f"IP:{address}" for address in addresses)
    issue("ca")
    issue("member", f"{signed}serverAuth,clientAuth -addext subjectAltName={names}")
    issue("client", f"{signed}clientAuth")


class EtcdMembers:
    def __init__(self, jobs, network):
        self._jobs, self._data = jobs, network.mount_point / "etcd"
        self.hosts = [network.add_host(disk_size="1g") for _ in range(3)]
        make_certificates(jobs.folder, [host.address for host in self.hosts])
        self.members = {}
        for host in self.hosts:
            self.start(host)

    def node_options(self):
        folder = self._jobs.folder
        return ["--ledger", ",".join(f"https://{host.address}:2379" for host in self.hosts),
                "--ledger-ca", folder / "ca.crt", "--ledger-cert", folder / "client.crt",
                "--ledger-key", folder / "client.key"]

    def start(self, host):
        clients, peers = f"https://{host.address}:2379", f"https://{host.address}:2380"
        everyone = ",".join(f"{one.address}=https://{one.address}:2380" for one in self.hosts)
        security = [f"--{side}client-cert-auth --{side}trusted-ca-file ca.crt "
                    f"--{side}cert-file member.crt --{side}key-file member.key"
                    for side in ["", "peer-"]]
        command = words("env -i GOMAXPROCS=2 ETCD_UNSUPPORTED_ARCH=arm64 etcd --name", host.address,
                        "--data-dir", self._data, "--initial-cluster", everyone,
                        "--listen-client-urls", clients, "--advertise-client-urls", clients,
                        "--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers,
                        "--heartbeat-interval 50 --election-timeout 500",
                        "--logger zap --log-level error", *security)
        self.members[host] = self._jobs.spawn(host.inside(*command), self._data)

    def kill(self, host):
        self.members[host].kill()
