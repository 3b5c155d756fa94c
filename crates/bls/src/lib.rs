//! BLS12-381 signatures, and checking many of them at once.
