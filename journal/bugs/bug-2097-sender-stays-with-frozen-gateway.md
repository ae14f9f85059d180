# Bug 2097: senders stay with a frozen gateway while the others are busy

- **Found by** a model that wrote none of the code.
- **How it showed.** With five gateways answering in 0.6 s, events took up to 46 s.
- **Cause.** A doubted gateway gets four times its rival's time to answer `/readyz`, but the question ended after 2 s. Beyond 0.5 s for the rival, that timeout was taken for chance, so the sender stayed. Later, real requests probed the frozen gateway again and again.
- **Fix.** The doubted gateway gets its whole time, up to 8 s, and the guess about chance is deleted. A gateway that was silent must answer `/readyz` before it gets another request.
- **Not chosen.** The trial patch moved the threshold to 1.5 s, which keeps the bug beyond that and leaves an overloaded gateway after 2 s. It also probed gateways that advise leaving, which would have reset their rests.
- **Cost.** Under overload a request now moves if its gateway is over four times as slow as a rival, also above 2 s. That was not measured under a real flood.
- **Test.** `tests/client/test_watchdog.py`. Its case of overload had a gateway that never answers, which is this bug's case. It now answers after 4.5 s, beside rivals that take 1.2 s, and must still be kept.
- **What remains.** If no rival answers within 2 s, a request waits for its own limit of 18 s.
