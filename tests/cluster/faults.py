"""The faults of the campaign. Each does its harm, yields, and mends it when it is resumed.

One that is about a machine or an etcd member has it to itself meanwhile. A fault that cannot be
done at present returns without yielding.
"""

import contextlib
import signal

import disks
from harness import children, send_signal

ON_A_MACHINE, ON_A_MEMBER, ON_EVERYTHING = [], [], []


def fault(kinds):
    return lambda function: kinds.append(function) or function


@fault(ON_A_MACHINE)
def silent_death(storm, machine):
    plug_in = machine.lose_power()
    yield
    plug_in()
    machine.start()


@fault(ON_A_MACHINE)
def kill(storm, machine):
    machine.kill()
    yield
    machine.start()


@fault(ON_A_MACHINE)
def pause(storm, machine):
    machine.signal(signal.SIGSTOP)
    yield
    machine.signal(signal.SIGCONT)


@fault(ON_A_MACHINE)
def stop_node_alone(storm, machine):
    if node := children(machine.node.process.pid):
        send_signal(node, signal.SIGSTOP)
        yield
        machine.signal(signal.SIGCONT)


def signal_worker(storm, machine, number):
    if workers := children(*children(machine.node.process.pid)):
        send_signal([storm.random.choice(workers)], number)
        yield  # its node is to replace it


@fault(ON_A_MACHINE)
def stop_worker(storm, machine):
    yield from signal_worker(storm, machine, signal.SIGSTOP)


@fault(ON_A_MACHINE)
def kill_worker(storm, machine):
    yield from signal_worker(storm, machine, signal.SIGKILL)


def cut(storm, these, those, **how):
    heal = storm.cluster.network.cut(*storm.random.sample([these, those], 2), **how)
    yield
    heal()


def some_others(storm, machine):
    others = storm.cluster.hosts_besides(machine)
    return storm.random.sample(others, storm.random.randint(1, len(others)))


@fault(ON_A_MACHINE)
def cut_two_way(storm, machine):
    yield from cut(storm, [machine.host], some_others(storm, machine))


@fault(ON_A_MACHINE)
def cut_one_way(storm, machine):
    yield from cut(storm, [machine.host], some_others(storm, machine), one_way=True)


@fault(ON_A_MACHINE)
def cut_workers(storm, machine):
    yield from cut(storm, [machine.host], some_others(storm, machine), workers_only=True,
                   one_way=storm.random.random() < 0.5)


@fault(ON_A_MACHINE)
def reset_connections(storm, machine):
    yield from cut(storm, [machine.host], some_others(storm, machine), verdict="reject with tcp reset")


@fault(ON_A_MACHINE)
def cut_from_ledger(storm, machine):
    yield from cut(storm, [machine.host], storm.cluster.etcd.hosts, one_way=storm.random.random() < 0.5)


@fault(ON_A_MACHINE)
def partition(storm, machine):
    side = [machine.host, *some_others(storm, machine)[1:], *storm.cluster.etcd.hosts[:1]]
    everyone = storm.cluster.hosts_besides() + storm.cluster.etcd.hosts
    yield from cut(storm, side, [host for host in everyone if host not in side])


def return_with(storm, machine, harm):
    if storm.may_ruin(machine):
        machine.kill()
        harm(machine.dir, storm.random)
        yield
        machine.start()


@fault(ON_A_MACHINE)
def empty_disk(storm, machine):
    yield from return_with(storm, machine, disks.wipe)


@fault(ON_A_MACHINE)
def corrupt_disk(storm, machine):
    yield from return_with(storm, machine, storm.random.choice([disks.corrupt, disks.truncate]))


@fault(ON_A_MACHINE)
def old_disk(storm, machine):
    if machine in storm.backups:
        yield from return_with(storm, machine, storm.backups[machine])


@fault(ON_A_MACHINE)
def ruin_live_store(storm, machine):
    if storm.may_ruin(machine):
        storm.random.choice([disks.wipe, disks.corrupt, disks.truncate])(machine.store, storm.random)
        yield


@fault(ON_A_MACHINE)
def full_disk(storm, machine):
    machine.host.fill_disk()
    yield
    machine.host.free_disk()


@fault(ON_A_MACHINE)
def slow_disk(storm, machine):
    machine.shim.slow_syncs(storm.random.choice([200, 1000, 5000]))
    yield
    machine.shim.slow_syncs(0)


@fault(ON_A_MACHINE)
def clock_jump(storm, machine):
    machine.shim.clock_offset_seconds = storm.random.choice([-86400, -60, 5, 3600, 86400 * 300])
    yield


@fault(ON_A_MEMBER)
def kill_etcd_member(storm, host):
    storm.cluster.etcd.kill(host)
    yield
    storm.cluster.etcd.start(host)


@fault(ON_A_MEMBER)
def pause_etcd_member(storm, host):
    pids = storm.cluster.etcd.members[host].processes()
    send_signal(pids, signal.SIGSTOP)
    yield
    send_signal(pids, signal.SIGCONT)


def together(*faults):
    with contextlib.suppress(StopIteration):
        for one in faults:
            next(one)
        yield
    for one in faults:
        next(one, None)


@fault(ON_EVERYTHING)
def lose_quorum(storm):
    hosts = storm.random.sample(storm.cluster.etcd.hosts, 2)
    yield from together(*(kill_etcd_member(storm, host) for host in hosts))


@fault(ON_EVERYTHING)
def two_deaths(storm):
    yield from together(*(kill(storm, machine) for machine in storm.random.sample([*storm.cluster], 2)))


@fault(ON_EVERYTHING)
def power_loss(storm):
    yield from together(*(kill(storm, machine) for machine in storm.cluster),
                        *(kill_etcd_member(storm, host) for host in storm.cluster.etcd.hosts))
