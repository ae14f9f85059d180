# Bug 368: a second replay hid the first one's notice

## Who found it

A model that tested release 0.4.0, and wrote none of it.

## How it showed

After two replays, the chart's panel lost the first one's notice, and named the second on days where it had changed nothing
in the chosen campaign.

## Cause

The panel looked only at the window's current epoch. It also read the notes only until they named that epoch, which can be
before the replay has switched and has any figures.

## Fix

The panel asks each replay whether it changed that campaign in that window, and quotes all that did. Where the figures were
not kept, it says "may have been", for up to three replays. It reads the notes again when `replayed_through` moves. "Last
change" says so when a recount is known to have left the counts as they were.

## Test

That of bug 367.

## Options and wrong guesses

An epoch without `replay_from` used to show its notice on every later hour and day. The page doesn't know which minutes were
open at the time, so that notice now appears only in the note above the tiles.

## Cost

One read of the notes a minute, while the panel shows a window that may have been replayed.
