//! The promises, judged from records.

pub mod record;
