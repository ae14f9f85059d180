# A crowd of readers that connects at once slows live counting

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** A crowd of readers that connects at once to gateways short of CPU can hold up senders for seconds.
- **Suspected cause:** a connection must be accepted and read before it is known to be a reader's, and readers that time
  out come back.
- **Test:** `tests/known_bugs/test_115_crowd_of_readers.py`, expected to fail. Three nodes share one core, and a light
  sender must be served within 3 s. It depends on the machine, so it is not strict.
