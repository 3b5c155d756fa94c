//! What the simulator charges: the one table of costs.

/// Microseconds of one core for each piece of work, and what else the real node is known to take.
///
/// `journal/simulator.md` says how each was measured.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Costs {
    /// A joint check's fixed part: one Miller loop, and the final exponentiation.
    pub check: f64,
    /// Hashing one message to the curve.
    pub hash: f64,
    /// One more Miller loop, for each distinct message in a joint check.
    pub pairing: f64,
    /// Decoding one signature and checking its subgroup.
    pub decode: f64,
    /// Weighting one signature and its key for a joint check.
    pub weight: f64,
    /// Adding one public key to a sum.
    pub key: f64,
    /// One signature on a message that is hashed already.
    pub sign: f64,
    /// The signer's checks and record for one key.
    pub sign_key: f64,
    /// Shuffling, seating and summing the keys of one committee member. Without AVX-512 IFMA it is 0.51.
    pub prepare: f64,
    /// Waking the network's thread for one turn.
    pub turn: f64,
    /// Sending one frame.
    pub send: f64,
    /// Receiving one frame.
    pub receive: f64,
    /// Encrypting or decrypting, coding and screening one byte.
    pub byte: f64,
    /// The core's own work on one message that it checks: screening, queueing and counting it.
    pub accept: f64,
    /// One side of a handshake.
    pub handshake: f64,
    /// Not CPU: the wait for one disk sync.
    pub sync: f64,
    /// Not CPU: from a process's start until its core runs.
    pub boot: f64,
}

impl Default for Costs {
    fn default() -> Self {
        Costs {
            check: 520.0,
            hash: 210.0,
            pairing: 260.0,
            decode: 75.0,
            weight: 50.0,
            key: 0.5,
            sign: 204.0,
            sign_key: 1.0,
            prepare: 0.2,
            turn: 15.0,
            send: 30.0,
            receive: 20.0,
            byte: 0.02,
            accept: 20.0,
            handshake: 600.0,
            sync: 700.0,
            boot: 400_000.0,
        }
    }
}
