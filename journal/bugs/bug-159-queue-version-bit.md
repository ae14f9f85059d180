# One flipped bit kept a whole queue from opening

- **Status:** fixed.
- **Found by** a model that tested the clients.
- **How it showed:** the error blamed another version.
- **Cause:** any other first line that began like the header was taken for another version's.
- **Fix:** a file is another version's only if its header is well formed and none of its lines has a sound checksum. A
  header with one wrong byte is skipped.
- **Test:** `tests/client/test_queue_folder.py`.
- **Options and cost:** A checksum on the header would change the format, and not help old files. A later format must
  not reuse these lines with another meaning.
