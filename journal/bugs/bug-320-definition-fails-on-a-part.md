# Bug 320: a definition that raised on a part of a tried batch ended every node

This is [bug 324](bug-324-definition-fails-on-a-part.md), which two models found at once.
