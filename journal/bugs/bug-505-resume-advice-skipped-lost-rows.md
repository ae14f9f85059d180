# Bug 505: after a restore, an import advised skipping the lost rows

- **Found by:** a model that wrote none of the code.
- **How it showed:** the cluster was restored during an import. The import stopped at a lost receipt and advised a `--from-line`.
  With that it exited with 0, and the file's start never counted. If it had already sent everything, it called everything durable.
- **Cause:** the advice didn't depend on why the import had stopped.
- **Fix:** after a lost receipt it says to send every file from its start. After any other error of the cluster it offers no
  shortcut, since a restore may follow. After Ctrl-C or a bad file it offers `--from-line`, and names the condition.
- **Cost:** after an outage the whole file is sent again. An import still can't notice a restore that loses only events which were
  already `saved`.
- **Test:** `tests/loading/test_stopping.py`.
