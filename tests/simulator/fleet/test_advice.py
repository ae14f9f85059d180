"""What status tells an operator to do during a takeover."""

from unittest.mock import patch

from kestrel.log.candidate import Candidate
from kestrel.log.messages import Fenced
from tests.simulator.fleet.run import simulate


def test_a_replica_that_is_slow_to_answer_is_no_reason_to_accept_a_loss():
    receive = Candidate.receive

    def without_replies(self, sender, message, now):
        if not isinstance(message, Fenced):
            receive(self, sender, message, now)

    async def story(world):
        await world.create(3, partitions=1)
        await world.until_healthy()
        actions, until = set(), world.loop.time() + 20

        def has_waited(status):
            actions.update(problem.action for problem in status.problems if "can vouch" in problem.what)
            return world.loop.time() > until

        with patch.object(Candidate, "receive", without_replies):
            world.processes[world.routes[0].leader].crash()
            await world.until(has_waited, "20 s have passed")
        assert actions and not [action for action in actions if "trust-disks" in action]
        await world.until(lambda status: status.summary.partitions_available == 1, "it has a leader")

    simulate(0, story)
