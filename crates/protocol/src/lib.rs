//! The vote protocol, with no I/O, clock or threads.
