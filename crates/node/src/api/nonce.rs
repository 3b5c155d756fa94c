//! The nonce by which a chain shows that it made a post after a reply of this node's, and so how old the post can be.

use std::time::{Duration, Instant};

/// A nonce is this life's random number, and the microseconds that it had run. So nothing is kept for one.
#[derive(Clone, Copy)]
pub(super) struct Nonces {
    life: u64,
    began: Instant,
}

impl Nonces {
    pub(super) fn new() -> Self {
        Self { life: rand::random(), began: Instant::now() }
    }

    pub(super) fn issue(&self) -> String {
        format!("{:016x}{:016x}", self.life, self.began.elapsed().as_micros())
    }

    /// How long ago it was issued. None unless this life did that.
    pub(super) fn age(&self, nonce: &str) -> Option<Duration> {
        let micros = nonce.strip_prefix(&format!("{:016x}", self.life))?;
        self.began.elapsed().checked_sub(Duration::from_micros(u64::from_str_radix(micros, 16).ok()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nonce_has_an_age_only_in_the_life_that_issued_it() {
        let (nonces, wait) = (Nonces::new(), Duration::from_millis(20));
        let nonce = nonces.issue();
        std::thread::sleep(wait);
        assert!(nonces.age(&nonce).is_some_and(|age| wait <= age && age <= nonces.began.elapsed()));
        assert_eq!(Nonces::new().age(&nonce), None);
        assert_eq!(nonces.age(&format!("{}ffffffffffffffff", &nonce[..16])), None);
    }
}
