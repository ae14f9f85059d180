# Bug 211: the dashboard showed half a replay where a price changed inside a window

## Who found it

A model that tested billing and the web pages.

## How it showed

A replay took the total from $6,150 to $650, and the tile showed $6,950 as live for 3 s.

## Cause

The parts of a window are read in later requests, and corrected old counts with new ones.

## Fix

A part must have the same `replayed_through` as its window's answer. Otherwise all is read again.

## Test

`tests/dashboard/test_changes_under_the_page.py` holds a part's request until a replay has switched.

## Options and wrong guesses

Comparing epochs was tried first. It misses a replay whose epoch already governs the end of the window.

## Cost

One more reading at a switch.
