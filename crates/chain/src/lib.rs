//! The chain's constants, containers, committees, registry and roster.
