# Bug 966: a source that was imported with `--set a=1,b=2` can't grow

- **Found by:** a model that wrote none of the code.
- **How it showed:** [that flag is now refused](bug-853-list-in-set-with-a-summed-field.md), and the source refuses any other. Both errors are loud, and nothing counts twice.
- **Decision:** it stays refused, since the new rows would get the same wrong value. The changelog's upgrade step was incomplete, and now says to import them as a file and source of their own.
