# Bug 265: a definition that needs a cap got 422 though its order had one

## Who found it

A tester's model read it in the code, and the model that fixed epochs reproduced it.

## How it showed

A plugin's constructor doubled the cap. An order with a cap and a block list got 422.

## Cause

Each list was checked under the definition, with no other rule.

## Fix

That check has the cap. A constructor is still called with empty lists, which the manual and the error now say.

## Test

`test_a_definition_may_need_the_cap_of_its_order` in `tests/node/test_hanging_definitions.py`

## Options and wrong guesses

Nodes construct every definition in their schedule to learn whether they have its code. With the lists, that would compile or
read all of them on the node's loop. Such a definition is refused when it is ordered, in every release, so it miscounts nothing.

## Cost

None.
