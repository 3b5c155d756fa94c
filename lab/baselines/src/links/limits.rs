//! What those off the roster can cost.

/// Bounds on guests.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Strangers at one time. As many places again are kept for guests that have behaved.
    pub max_guests: usize,
    /// Handshakes that all strangers together may start in a second.
    pub stranger_handshakes_per_second: u32,
    /// What is read from one guest in a second.
    pub guest_bytes_per_second: u32,
}

impl From<&node::Guests> for Limits {
    fn from(&node::Guests { max_guests, guest_bytes_per_second, .. }: &node::Guests) -> Self {
        Self { max_guests, stranger_handshakes_per_second: 8, guest_bytes_per_second }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self::from(&node::Guests::default())
    }
}
