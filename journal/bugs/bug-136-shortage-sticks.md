# A passing shortage was taken for a missing plugin

**Found by** a model that tested the core. Nodes that restarted while threads were short said, long afterwards, that they lacked
a custom rule. They neither folded nor led.

**Cause.** Binding a rule calls it on a bare event, and turned every error into `Invalid`, which means "lacks the code". A
replica kept that answer until the next record about epochs.

**Fix.** A shortage there is `Unavailable`, so orders and jobs are tried again. A replica that meets one doesn't count, and status
names the shortage. Any replica that can't count asks again every two seconds, which also covers causes that
we don't recognise, such as a rule's file that was missing for a moment.

**Not chosen.** Ending the node, as counting does, would restart it in a loop for as long as the shortage lasts, without its copy of the log.

**Cost.** While a node lacks a rule, it tries to bind it every two seconds.

**Tests.** `test_a_shortage_is_no_fault_of_an_epoch` and `test_nodes_that_started_in_a_shortage_lead_once_it_is_over` in
`tests/counting/test_shortages.py`.
