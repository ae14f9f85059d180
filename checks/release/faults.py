"""Faults. Each harms a node, yields while the harm lasts, and then ends it."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from .lab import CLIENTS, sh


def kill(lab, node, chance):
    node.kill()
    yield
    node.start()


def pause(lab, node, chance):
    node.signal(signal.SIGSTOP)
    yield
    node.signal(signal.SIGCONT)


def power_cut(lab, node, chance):
    node.cut_power()
    yield
    node.boot()


def empty_disk(lab, node, chance):
    node.kill()
    yield
    shutil.rmtree(node.data)
    node.start()


def old_disk(lab, node, chance):
    node.signal(signal.SIGSTOP)
    subprocess.run(["cp", "-a", node.data, node.disk / "old"], capture_output=True)
    node.signal(signal.SIGCONT)
    time.sleep(5)
    yield
    node.kill()
    time.sleep(0.5)
    shutil.rmtree(node.data)
    (node.disk / "old").rename(node.data)
    node.start()


def hung_disk(lab, node, chance):
    sh("fsfreeze", "-f", node.disk)
    try:
        yield
    finally:
        sh("fsfreeze", "-u", node.disk)


def full_disk(lab, node, chance):
    """Reserves the rest of the node's image, which takes no room on the host."""
    subprocess.run(["fallocate", "-l", "4G", node.disk / "filler"], capture_output=True)
    yield
    (node.disk / "filler").unlink()


def _drop(lab, pairs, only=""):
    for receiver, sender in pairs:
        receiver.drop(sender, only)
    yield
    for machine in lab.machines:
        machine.heal()


def cut(lab, node, chance):
    others = [machine for machine in lab.machines if machine is not node]
    return _drop(lab, [(node, other.ip) for other in others] + [(other, node.ip) for other in others])


def cut_one_way(lab, node, chance):
    return _drop(lab, [(other, node.ip) for other in lab.nodes if other is not node], "tcp dport 7401")


def cut_one_link(lab, node, chance):
    return _drop(lab, [(node, chance.choice([other.ip for other in lab.nodes if other is not node]))])


def cut_from_etcd(lab, node, chance):
    return _drop(lab, [(node, member.ip) for member in lab.etcd])


def lose_packets(lab, node, chance):
    senders = [CLIENTS] + [machine.ip for machine in lab.machines if machine is not node]
    return _drop(lab, [(node, ip) for ip in senders], "numgen random mod 100 < 20")


def stutter(lab, node, chance):
    for _ in range(15):
        node.signal(signal.SIGSTOP)
        time.sleep(chance.uniform(0.1, 0.8))
        node.signal(signal.SIGCONT)
        time.sleep(0.05)
    yield


def slow(lab, node, chance):
    """Takes about half of its time, in slices too short for a time-out."""
    until = time.monotonic() + 15
    while time.monotonic() < until:
        for number in signal.SIGSTOP, signal.SIGCONT:
            node.signal(number)
            time.sleep(chance.uniform(0.005, 0.06))
    yield


def kill_children(lab, node, chance):
    for listing in Path(f"/proc/{node.process.pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for child in listing.read_text().split():
                os.kill(int(child), signal.SIGKILL)
    yield


def kill_with_etcd_member(lab, node, chance):
    return _kill([chance.choice(lab.etcd), node])


def kill_two(lab, node, chance):
    return _kill([node, chance.choice([other for other in lab.nodes if other is not node])])


def kill_with_etcd(lab, node, chance):
    return _kill([*lab.etcd, node])


def _kill(machines):
    for machine in machines:
        machine.kill()
    yield
    for machine in machines:
        machine.start()


def power_cut_all(lab, node, chance):
    for each in lab.nodes:
        each.signal(signal.SIGSTOP)
    for each in lab.nodes:
        each.cut_power()
    yield
    for each in lab.nodes:
        each.boot()


def false_majority(lab, node, chance):
    """Leaves a log only a replica that was paused, and one on an old or empty disk. They must not go on."""
    trios = [{replica["node"] for replica in log["replicas"]} for log in lab.logs]
    trio = chance.choice([names for names in trios if len(names) == 3] or [{"n0", "n1", "n2"}])
    behind, forgetful, witness = chance.sample([each for each in lab.nodes if each.name in trio], 3)
    behind.signal(signal.SIGSTOP)
    time.sleep(3)
    for _ in chance.choice([old_disk, empty_disk])(lab, forgetful, chance):
        witness.kill()
    behind.signal(signal.SIGCONT)
    time.sleep(5)
    yield
    witness.start()


def drain(lab, node, chance):
    """Kills a node while its replicas and files move away."""
    subprocess.run([node.program, "cluster", "drain", node.name], env=lab.environment, check=True)
    time.sleep(chance.uniform(1, 12))
    yield from kill(lab, node, chance)
    subprocess.run([node.program, "cluster", "undrain", node.name], env=lab.environment, check=True)


# Counting must go on through the first kind. The second kind may stop it until the machines are back.
ONE_MACHINE = [kill, pause, power_cut, empty_disk, old_disk, hung_disk, full_disk, cut, cut_one_way, cut_one_link]
ONE_MACHINE += [cut_from_etcd, lose_packets, stutter, slow, kill_children, kill_with_etcd_member, drain]
SEVERAL = [kill_two, kill_with_etcd, power_cut_all, false_majority]
BY_NAME = {fault.__name__: fault for fault in ONE_MACHINE + SEVERAL}
