"""A second network, which follows beacon nodes that the audit plays. `run --beacon` starts it."""
