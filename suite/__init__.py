"""The queue that runs every build, lint, test, case and check. See docs/testing.md."""
