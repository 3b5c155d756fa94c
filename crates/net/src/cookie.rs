//! Proof that a caller receives at the address that it sends from, with no state kept for it: the stateless cookie
//! of DTLS (RFC 6347, 4.2.1).

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

use crate::PublicKey;
use crate::packet::Cookie;

/// A cookie holds until its period ends. Then the caller is challenged again, while its path stays open.
const PERIOD: Duration = Duration::from_secs(120);

pub(crate) struct Cookies(Hmac<Sha256>);

impl Cookies {
    pub(crate) fn new(secret: &[u8; 32]) -> Self {
        Self(Hmac::new_from_slice(secret).expect("HMAC takes a key of any length"))
    }

    pub(crate) fn make(&self, now: Duration, caller: &PublicKey, address: SocketAddr) -> Cookie {
        let digest = self.mac(now, caller, address).finalize().into_bytes();
        std::array::from_fn(|index| digest[index])
    }

    pub(crate) fn holds(
        &self,
        now: Duration,
        caller: &PublicKey,
        address: SocketAddr,
        cookie: &Cookie,
    ) -> bool {
        self.mac(now, caller, address).verify_truncated_left(cookie).is_ok()
    }

    fn mac(&self, now: Duration, caller: &PublicKey, address: SocketAddr) -> Hmac<Sha256> {
        let ip = match address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        (self.0.clone())
            .chain_update((now.as_secs() / PERIOD.as_secs()).to_be_bytes())
            .chain_update(caller.0)
            .chain_update(ip.octets())
            .chain_update(address.port().to_be_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cookie_holds_for_one_host_caller_address_and_period() {
        let (cookies, now, key) = (Cookies::new(&[1; 32]), Duration::ZERO, PublicKey([2; 32]));
        let [address, other_ip, other_port] =
            ["192.0.2.1:9", "192.0.2.2:9", "192.0.2.1:8"].map(|text| text.parse().unwrap());
        let cookie = cookies.make(now, &key, address);
        assert!(cookies.holds(now + PERIOD / 2, &key, address, &cookie));
        assert!(!cookies.holds(now + PERIOD, &key, address, &cookie));
        assert!(!cookies.holds(now, &PublicKey([3; 32]), address, &cookie));
        assert!(!cookies.holds(now, &key, other_ip, &cookie));
        assert!(!cookies.holds(now, &key, other_port, &cookie));
        assert!(!Cookies::new(&[4; 32]).holds(now, &key, address, &cookie));
    }
}
