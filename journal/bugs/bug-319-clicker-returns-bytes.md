# Bug 319: a `clicker` that returned bytes broke audits

This is [bug 325](bug-325-clicker-returns-bytes.md), which two models found at once.
