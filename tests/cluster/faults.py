"""The faults of the campaign. Each injects its fault, yields, and repairs it when it is resumed.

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
def fail_silent(trial, machine):
    plug_in = machine.lose_power()
    yield
    plug_in()
    machine.start()


@fault(ON_A_MACHINE)
def kill(trial, machine):
    machine.kill()
    yield
    machine.start()


@fault(ON_A_MACHINE)
def pause(trial, machine):
    machine.signal(signal.SIGSTOP)
    yield
    machine.signal(signal.SIGCONT)


@fault(ON_A_MACHINE)
def stop_node_alone(trial, machine):
    if node := children(machine.node.process.pid):
        send_signal(node, signal.SIGSTOP)
        yield
        machine.signal(signal.SIGCONT)


def signal_worker(trial, machine, number):
    if workers := children(*children(machine.node.process.pid)):
        send_signal([trial.random.choice(workers)], number)
        yield  # its node is to replace it


@fault(ON_A_MACHINE)
def stop_worker(trial, machine):
    yield from signal_worker(trial, machine, signal.SIGSTOP)


@fault(ON_A_MACHINE)
def kill_worker(trial, machine):
    yield from signal_worker(trial, machine, signal.SIGKILL)


def drop_packets(trial, these, those, **how):
    heal = trial.cluster.network.partition(*trial.random.sample([these, those], 2), **how)
    yield
    heal()


def some_others(trial, machine):
    others = trial.cluster.hosts_besides(machine)
    return trial.random.sample(others, trial.random.randint(1, len(others)))


@fault(ON_A_MACHINE)
def partition_two_way(trial, machine):
    yield from drop_packets(trial, [machine.host], some_others(trial, machine))


@fault(ON_A_MACHINE)
def partition_one_way(trial, machine):
    yield from drop_packets(trial, [machine.host], some_others(trial, machine), one_way=True)


@fault(ON_A_MACHINE)
def partition_workers(trial, machine):
    yield from drop_packets(trial, [machine.host], some_others(trial, machine), workers_only=True,
                            one_way=trial.random.random() < 0.5)


@fault(ON_A_MACHINE)
def reset_connections(trial, machine):
    yield from drop_packets(trial, [machine.host], some_others(trial, machine), verdict="reject with tcp reset")


@fault(ON_A_MACHINE)
def partition_from_ledger(trial, machine):
    yield from drop_packets(trial, [machine.host], trial.cluster.etcd.hosts, one_way=trial.random.random() < 0.5)


@fault(ON_A_MACHINE)
def partition(trial, machine):
    side = [machine.host, *some_others(trial, machine)[1:], *trial.cluster.etcd.hosts[:1]]
    everyone = trial.cluster.hosts_besides() + trial.cluster.etcd.hosts
    yield from drop_packets(trial, side, [host for host in everyone if host not in side])


def return_with(trial, machine, damage):
    if trial.may_ruin(machine):
        machine.kill()
        damage(machine.dir, trial.random)
        yield
        machine.start()


@fault(ON_A_MACHINE)
def empty_disk(trial, machine):
    def wipe(*arguments):
        disks.wipe(*arguments)
        machine.runs_before_wipe = len(machine.runs)

    yield from return_with(trial, machine, wipe)


@fault(ON_A_MACHINE)
def corrupt_disk(trial, machine):
    yield from return_with(trial, machine, trial.random.choice([disks.corrupt, disks.truncate]))


@fault(ON_A_MACHINE)
def old_disk(trial, machine):
    if machine in trial.backups:
        yield from return_with(trial, machine, trial.backups[machine])


@fault(ON_A_MACHINE)
def ruin_live_store(trial, machine):
    if trial.may_ruin(machine):
        trial.random.choice([disks.wipe, disks.corrupt, disks.truncate])(machine.store, trial.random)
        yield


@fault(ON_A_MACHINE)
def full_disk(trial, machine):
    machine.host.fill_disk()
    yield
    machine.host.free_disk()


@fault(ON_A_MACHINE)
def slow_disk(trial, machine):
    machine.shim.slow_syncs(trial.random.choice([200, 1000, 5000]))
    yield
    machine.shim.slow_syncs(0)


@fault(ON_A_MACHINE)
def clock_jump(trial, machine):
    machine.shim.clock_offset_seconds = trial.random.choice([-86400, -60, 5, 3600, 86400 * 300])
    yield


@fault(ON_A_MEMBER)
def kill_etcd_member(trial, host):
    trial.cluster.etcd.kill(host)
    yield
    trial.cluster.etcd.start(host)


@fault(ON_A_MEMBER)
def pause_etcd_member(trial, host):
    pids = trial.cluster.etcd.members[host].processes()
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
def lose_quorum(trial):
    hosts = trial.random.sample(trial.cluster.etcd.hosts, 2)
    yield from together(*(kill_etcd_member(trial, host) for host in hosts))


@fault(ON_EVERYTHING)
def two_deaths(trial):
    yield from together(*(kill(trial, machine) for machine in trial.random.sample([*trial.cluster], 2)))


@fault(ON_EVERYTHING)
def power_loss(trial):
    yield from together(*(kill(trial, machine) for machine in trial.cluster),
                        *(kill_etcd_member(trial, host) for host in trial.cluster.etcd.hosts))
