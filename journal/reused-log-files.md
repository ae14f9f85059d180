# Reused log files

**Problem.** At 1.6 million events/s, twelve nodes on one disk were fresh within 0.45 s while the longest sync took under 15 ms, and seconds behind while it took 50 to 350 ms.
The disk is mounted with `discard`, and the logs freed about 220 MB a second. [Deleting in slices](closings-that-dont-show.md) had spread that out, but twelve nodes' slices never pause.

## Options

| Way | |
|---|---|
| Keep the files | The bound on any gain. |
| Rename a file, and zero it with `FALLOC_FL_ZERO_RANGE` | It then looks new. But the call stalled commits for 250 ms. |
| **Rename a file, and write over it** | No format changes. Each frame's checksum has its file's salt, so old frames are no more than the garbage of a torn write. |

Only a busy log does it, since those bypass the page cache. Through the cache, each append would first read its last page.
A file that has another name, or that someone has open, is deleted as before. The folder is synced before the first write, or a power cut could leave new bytes under the old name.
