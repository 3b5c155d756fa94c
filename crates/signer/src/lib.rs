//! Keys, the signing record, sealing and batching.
