//! Designs that lost, kept so that their figures can be repeated. No node runs them.

mod naive;

pub use naive::Naive;
