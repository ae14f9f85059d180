# Bug 2109: the fraud guide's block missed a farm's next clicks

**Found by** a model that wrote none of the code.

**How it showed.** The guide said that after a block the farm's next click is invalid. One that was dated 30 minutes earlier was billed, and tracking
links date each click by its ad.

**Cause.** Each minute has its own rules, and an event is judged by those of its `time`. That is promised, and makes recounts repeatable. The guide's
block began with the open windows.

**Fix.** The guide dates the block back by as long as links last, says why, and sends such a click.

**Test.** `test_the_hunt_for_a_click_farm` runs the guide, and requires that click to be invalid.
