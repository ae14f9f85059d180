# A replaced machine took its name back, and shut its replacement out

**Found by** a model that tested the core: 290 changes of term in 25 s, and the replacement stayed out afterwards.

**Cause.** A starting node overwrote its name's address without asking whether the holder runs, and no node looked at its own record again.

**Fix** (`cluster/membership.py`).

- A node whose name is registered at another address writes a claim, and dials the holder. If that admits it, it stops with
  an error. A plain "is anyone there?" would keep a copy of a cluster from starting beside its original, so the holder
  admits only a claim that it finds in its own store.
- A silent holder loses the name. When it next sees another run in its record, it ends, and its supervisor's restarts take
  the name back once it is free. It reads the record only if it is being refused or the shared copy differs, so a healthy cluster asks nothing.

The test then found a third fault: with the holder paused, the newcomer never joined. Its peers' connections to the paused
process stayed open, and a link dials only when it has none. A connection from a new run now closes those to the former one.

**Cost.** A node that has moved waits up to 4 s at its start if its old address is silent.

**Test.** `test_a_replaced_node_gets_its_name_back_only_while_the_replacement_is_silent` in `tests/node/test_strangers.py`.
