"""Harm to several of a partition's disks at once. It must come back whole, or wait until the true disks return."""

import asyncio

from tests.simulator.disk import Image


def images_of(world, number):
    return {name: disk.image(number).copy() for name, disk in world.disks.items()}


def kill_all(world):
    for process in world.processes.values():
        if process.alive:
            process.crash()


def restart_on(world, number, images):
    for name, image in images.items():
        if world.processes[name].alive:
            world.processes[name].crash()
        world.disks[name].images[number] = image.copy()
    for name in world.names:
        world.start(name)


async def harm(world, number, choose, seconds):
    """`choose` makes harmed images from the true ones. Those that have not been repaired by then are put back."""
    kill_all(world)
    true, term = images_of(world, number), world.routes[number].term
    restart_on(world, number, choose({name: image.copy() for name, image in true.items()}))
    await asyncio.sleep(seconds)
    now = images_of(world, number)
    behind = [name for name in true if (now[name].term, now[name].last) < (true[name].term, true[name].last)]
    # Damage in a later term is another fault's. Putting those disks back would take that term's commits from all.
    damaged = [name for name in true if now[name].damaged and now[name].term <= term]
    restart_on(world, number, {name: true[name] for name in world.names if name in behind + damaged})


def witnessed_beyond(world, number, images):
    witness = world.witness_of(number)
    return witness.term == world.routes[number].term and all(image.last < witness.position for image in images.values())


def some_emptied(world, images):
    return {name: Image() if world.random.random() < 0.2 else image for name, image in images.items()}


def flip_bits(world, route, spared, images):
    """Where each log ended is still known. Half the time both lose the first entry that the spared replica lacks."""
    same = world.random.random() < 0.5
    for image in (images[name] for name in route.nodes if name != spared):
        shared = sum(entry.last <= images[spared].last for entry in image.entries)
        image.damage(shared if same else world.random.randint(0, len(image.entries)), end_known=True)
    return images
