"""An outside check of a whole release. README.md says what it does."""
