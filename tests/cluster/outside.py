"""What a script from outside can do to a local machine, given its entry in status."""

import random
import signal

import disks
from harness import send_signal


def kill(machine):
    send_signal(machine["pids"], signal.SIGKILL)


def kill_the_node_alone(machine):
    send_signal(machine["pids"][:1], signal.SIGKILL)


def destroy(machine):
    kill(machine)
    disks.wipe(machine["store"])


def stop(machine):
    send_signal(machine["pids"], signal.SIGSTOP)


def wipe_under_it(machine):
    disks.wipe(machine["store"])


def corrupt_under_it(machine):
    disks.corrupt(machine["store"], random.Random(1))


def go_on(machine):
    send_signal(machine["pids"], signal.SIGCONT)


def kill_a_worker(machine):
    send_signal(machine["pids"][-1:], signal.SIGKILL)


def stop_a_worker(machine):
    send_signal(machine["pids"][-1:], signal.SIGSTOP)
