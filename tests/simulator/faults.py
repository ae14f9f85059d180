"""What goes wrong. One clock is wrong, and one disk at a time is harmed for good; all else is free."""

import asyncio

from kestrel.errors import Damaged
from kestrel.partition.submit import Submit
from tests.simulator import disasters, lost_store

DAY_MS = 86_400_000


def starts_skewed(seed):
    """Whether one clock is a month wrong while the logs are empty. The lower seeds are those that other tests name."""
    return seed >= 1000 and seed % 5 == 2


class Faults:
    def __init__(self, world):
        self.world, self.random = world, world.random
        self._wrong_clock = self.random.choice([world.plans[0].nodes[0], self.random.choice(world.names)])
        self._lost_disk = None
        self._disaster = False
        self._backups = {name: {} for name in world.names}

    async def run(self, until):
        world, random = self.world, self.random
        kinds = [self.crash, self.power_cut, self.lose_disk, self.pause, self.isolate, self.cut, self.lossy]
        kinds += [self.slow_disk, self.meta_outage, self.skew, self.replan, self.strand_a_commit]
        kinds += [self.damage_log, self.kill_workers]
        kinds += [self.jump_one_machine, self.jump_most_clocks]
        kinds += [self.restart_cleanly, self.meta_full, self.outdate_disks, self.flip_two_logs, self.lose_metadata]
        kinds += [self.roll_back_a_follower]
        chosen = random.sample(kinds, random.randint(2, len(kinds)))
        if self.jump_most_clocks in chosen:  # The clock that is left could not outvote another wrong one.
            chosen = [kind for kind in chosen if kind not in (self.skew, self.jump_one_machine)]
        chosen, gap = self.amend(chosen), random.choice([1.0, 2.5, 6.0])
        async with asyncio.TaskGroup() as tasks:
            if world.starts_skewed and self.jump_most_clocks not in chosen:
                tasks.create_task(self.skew(None, [-30 * DAY_MS, 30 * DAY_MS]))
            while world.loop.time() < until:
                await asyncio.sleep(random.expovariate(1 / gap))
                if self._lost_disk and world.recovered(self._lost_disk):
                    self._lost_disk = None
                name = random.choice(world.names)
                self._backups[name] = world.disks[name].backup()
                tasks.create_task(random.choice(chosen)(self._victim()))
        world.announce()

    def amend(self, chosen):
        """Lets a story have other kinds than those that the seed has chosen."""
        return chosen

    def _victim(self):
        leader = self.random.choice(list(self.world.routes.values())).leader
        return leader if leader and self.random.random() < 0.5 else self.random.choice(self.world.names)

    async def _a_while(self):
        await asyncio.sleep(self.random.uniform(0, self.random.choice([0.1, 1.0, 4.0, 8.0])))

    def _kill(self, name):
        if self.world.processes[name].alive:
            self.world.processes[name].crash()

    def _may_harm(self, name):
        return self._lost_disk in (None, name) and not self._disaster

    async def restart_cleanly(self, name):
        process = self.world.processes[name]
        if process.alive and not process.paused:
            process.stop()
        await self.crash(name)

    async def outdate_disks(self, _):
        """All of a partition's disks go back, or come back empty, to before what the metadata store has witnessed."""
        world, number = self.world, self.random.choice(list(self.world.routes))
        old = disasters.images_of(world, number)

        def go_back(_):
            world.drainings += 1  # A dead leader's message could take the disks up to the witness again.
            return disasters.some_emptied(world, old)

        await self._a_while()
        if disasters.witnessed_beyond(world, number, old):
            await self._harm_several(number, go_back)

    async def flip_two_logs(self, _):
        """One follower falls behind, and then a bit flips in each of the other two logs."""
        route = self.random.choice(list(self.world.routes.values()))
        behind = self.random.choice([node for node in route.nodes if node != route.leader])
        await self._outrun_the_witness(route, behind)
        await self._harm_several(route.partition, lambda images: disasters.flip_bits(self.world, route, behind, images))

    async def roll_back_a_follower(self, _):
        """Its disk goes back to before commits that the other follower lacks, and the leader dies."""
        route = self.random.choice(list(self.world.routes.values()))
        behind, outdated = self.random.sample([node for node in route.nodes if node != route.leader], 2)
        old = self.world.disks[outdated].backup()
        await self._outrun_the_witness(route, behind)
        if route.leader and self._may_harm(outdated):
            self._lost_disk = outdated
            self._kill(outdated)
            self.world.disks[outdated].images = old
            self.world.start(outdated)
            await self.crash(route.leader)

    async def _outrun_the_witness(self, route, behind):
        """For a moment, commits reach neither this follower nor the metadata store."""
        self.world.cuts.add((route.leader, behind))
        self.world.meta_full = True
        await asyncio.sleep(self.random.uniform(0, 1.5))
        self.world.cuts.discard((route.leader, behind))
        self.world.meta_full = False

    async def lose_metadata(self, _):
        await self._alone(lambda: lost_store.lose_store(self.world))

    async def _harm_several(self, number, choose):
        await self._alone(lambda: disasters.harm(self.world, number, choose, self.random.uniform(1, 6)))

    async def _alone(self, disaster):
        if self._may_harm(None):
            self._disaster = True
            await disaster()
            deadline = self.world.loop.time() + 30
            while not all(map(self.world.recovered, self.world.names)):
                if self.world.loop.time() > deadline:
                    return
                await asyncio.sleep(0.5)
            self._disaster = False

    async def meta_full(self, _):
        self.world.meta_full = True
        await self._a_while()
        self.world.meta_full = False

    async def crash(self, name):
        self._kill(name)
        await self._a_while()
        self.world.start(name)

    async def power_cut(self, _):
        await asyncio.gather(*map(self.crash, self.random.sample(self.world.names, self.random.randint(2, 3))))

    async def lose_disk(self, name):
        if self._may_harm(name):
            self._lost_disk = name
            self._kill(name)
            older = self.random.choice([{}, self._backups[name]])
            self.world.disks[name].images = {partition: image.copy() for partition, image in older.items()}
            await self.crash(name)

    async def damage_log(self, name):
        """The log is cut at a bad checksum, perhaps to before its checkpoint, and the replica rejoins."""
        process = self.world.processes[name]
        if self._may_harm(name) and process.partitions and process.alive and not process.paused:
            self._lost_disk = name
            partition = self.random.choice(list(process.partitions.values()))
            partition.log.rot(self.random.randint(0, len(partition.log.memory.entries)), self.random.random() < 0.5)
            process.context.run(process.replication.rejoin, partition, Damaged("a checksum failed"))

    async def kill_workers(self, name):
        self.world.processes[name].workers.die()

    async def strand_a_commit(self, _):
        """One follower falls behind; then the other loses its disk as the leader is cut off."""
        route = self.random.choice(list(self.world.routes.values()))
        followers = [node for node in route.nodes if node != route.leader]
        behind, emptied = self.random.sample(followers, 2)
        lagging = asyncio.create_task(self._sever({(route.leader, behind)}))
        await asyncio.sleep(self.random.uniform(0, 1))
        await asyncio.gather(lagging, self.lose_disk(emptied), self._sever({(route.leader, emptied)}))

    async def pause(self, name):
        process = self.world.processes[name]
        process.paused = process.alive
        await self._a_while()
        self.world.loop.resume(process)

    async def isolate(self, name):
        others = [other for other in self.world.names if other != name]
        outward, inward = {(name, other) for other in others}, {(other, name) for other in others}
        await self._sever(self.random.choice([outward, inward, outward | inward]))

    async def cut(self, name):
        other = self.random.choice(self.world.names)
        await self._sever(self.random.choice([{(name, other)}, {(other, name)}, {(name, other), (other, name)}]))

    async def _sever(self, links):
        self.world.cuts |= links
        await self._a_while()
        self.world.cuts -= links

    async def lossy(self, _):
        self.world.loss = self.random.choice([0.02, 0.1, 0.4])
        await self._a_while()
        self.world.loss = 0.0

    async def slow_disk(self, name):
        self.world.disks[name].slow = True
        await self._a_while()
        self.world.disks[name].slow = False

    async def meta_outage(self, _):
        self.world.meta_down = True
        await self._a_while()
        self.world.meta_down = False
        self.world.announce()

    async def skew(self, _, offsets_ms=(-300_000, -2000, 2000, 300_000)):
        self.world.skew_ms[self._wrong_clock] = self.random.choice(offsets_ms)
        await self._a_while()
        await self._a_while()
        self.world.skew_ms.clear()

    async def jump_one_machine(self, _):
        """Its wall and monotonic clocks. Only the wall clock can be put back."""
        world, name = self.world, self._wrong_clock
        handlers = world.processes[name].network.handlers
        submit = handlers[Submit]

        def jump():
            if handlers[Submit] is jumping:
                handlers[Submit] = submit
                # Log time doubts a leap of a day whoever claims it. Only the vote stops one of minutes.
                world.skew_ms[name] = jump_ms = self.random.choice([300_000, DAY_MS])
                world.monotonic_jumps_s[name] = world.monotonic_jumps_s.get(name, 0) + jump_ms / 1000

        def jumping(session, request):
            """The worst moment is just before a write: at its next poll, a leader finds its peers long silent."""
            jump()
            return submit(session, request)

        if submit.__name__ == jumping.__name__:
            return
        handlers[Submit] = jumping
        await self._a_while()
        jump()
        await self._a_while()
        await self._a_while()
        world.skew_ms.clear()

    async def jump_most_clocks(self, _):
        """Once every log holds a time. Before that, nothing can tell that most clocks are wrong."""
        entries = self.world.oracle.entries
        if not all(any(time for _, _, time, _ in entries[number].values()) for number in self.world.routes):
            return
        names = self.random.sample(self.world.names, self.random.randint(2, len(self.world.names)))
        self.world.skew_ms = dict.fromkeys(names, 365 * DAY_MS)
        await self._a_while()
        self.world.skew_ms.clear()

    async def replan(self, _):
        partition = self.random.randrange(self.world.settings.partitions)
        self.world.plans[partition] = self.world.random_plan(partition)
        self.world.announce()
