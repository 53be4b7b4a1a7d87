"""The time that a commit takes for each GiB of state, beside what the kernel and the disk alone need."""
import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from drill import LAYOUT, answer, on_blockwork
from harness import SCRATCH, alternate, processor_seconds, row

TARGET_SECONDS = 1.5
GIB_IN_A_ROUND = 0.5
FEW_ROUNDS, MANY_ROUNDS = 2, 8


def drill_of(rounds):
    return f"--blocks 8,8,8 --rounds {rounds} --state-bytes 1048576 --ghost-bytes 256"


def cost_of_job(rounds, commit):
    drill = drill_of(rounds)
    answer(drill)  # It is cached, so that the reference's time is not counted below.
    before = processor_seconds()
    on_blockwork(drill, f"{LAYOUT} --commit {commit}")
    return processor_seconds() - before


def cost_of_commits():
    """Every round changes every byte. The difference between two jobs leaves out their start and their merge."""
    def cost_of_more_rounds(commit):
        return cost_of_job(MANY_ROUNDS, commit) - cost_of_job(FEW_ROUNDS, commit)

    saved_gib = (MANY_ROUNDS - FEW_ROUNDS) * GIB_IN_A_ROUND
    return (cost_of_more_rounds("every") - cost_of_more_rounds("auto")) / saved_gib


def seconds_of_commits():
    few, many = (on_blockwork(drill_of(rounds), f"{LAYOUT} --commit every") for rounds in (FEW_ROUNDS, MANY_ROUNDS))
    return (many - few) / ((MANY_ROUNDS - FEW_ROUNDS) * GIB_IN_A_ROUND)


def seconds_of_disk():
    """Four machines each write and sync their two replicas of a round, and then delete those of the last."""
    blob = os.urandom(4 << 20)
    rounds = MANY_ROUNDS - FEW_ROUNDS

    def save(machine):
        paths = [SCRATCH / f"replicas-{machine}-{number}" for number in range(rounds + 1)]
        for last, path in zip(paths, paths[1:]):
            with open(path, "wb", buffering=0) as file:
                for _ in range(int(2 * GIB_IN_A_ROUND * 2**30) // 4 // len(blob)):
                    file.write(blob)
                    # This starts the writeback.
                    os.posix_fadvise(file.fileno(), file.tell() - len(blob), len(blob), os.POSIX_FADV_DONTNEED)
                os.fdatasync(file.fileno())
            last.unlink(missing_ok=True)
        paths[-1].unlink()

    start = time.monotonic()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(save, range(4)))
    return (time.monotonic() - start) / (rounds * GIB_IN_A_ROUND)


def floor():
    """One GiB is written to a file, sent over TCP and written to another. Nothing is hashed or encrypted."""
    mib = 1 << 20
    blob = os.urandom(mib)
    paths = [SCRATCH / "first-replica", SCRATCH / "second-replica"]

    def keep_second(server):
        room = memoryview(bytearray(mib))
        with server.accept()[0] as connection, open(paths[1], "wb", buffering=0) as file:
            while count := connection.recv_into(room, mib, socket.MSG_WAITALL):
                file.write(room[:count])
            os.fdatasync(file.fileno())

    before = time.process_time()
    with socket.create_server(("127.0.0.1", 0)) as server:
        receiver = threading.Thread(target=keep_second, args=[server])
        receiver.start()
        with socket.create_connection(server.getsockname()) as connection, open(paths[0], "wb", buffering=0) as file:
            for _ in range(1024):
                file.write(blob)
                connection.sendall(blob)
            os.fdatasync(file.fileno())
        receiver.join()
    for path in paths:
        path.unlink()
    return time.process_time() - before


def compare():
    ours, least = alternate(cost_of_commits, floor)
    row("processor time of a commit, for each GiB of state", f"{ours}; two files and a bare socket {least}",
        f"at most {TARGET_SECONDS} s", ours.median <= TARGET_SECONDS)
    ours, disk = alternate(seconds_of_commits, seconds_of_disk)
    ratio = ours.median / disk.median
    row("time of a commit, for each GiB of state", f"{ours}; the disk alone {disk}; {ratio:.2f} times",
        "at most 1.15 times", ratio <= 1.15)
