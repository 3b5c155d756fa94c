//! The promises, judged from records.
