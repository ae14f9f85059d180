"""The pure logic of the controls of load. See "Controls of load" in `docs/architecture.md`."""
