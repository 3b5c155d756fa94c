"""Signers that are shown different heads, under random faults, and a judge of all that they release. See ../README.md."""
