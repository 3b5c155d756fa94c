//! A roster entry that its node has signed: an Ethereum Node Record (EIP-778) under the node's Ed25519 identity.
//!
//! `docs/guides/roster.md` lists its keys. It says nothing of stake, which is not the node's to claim.
//! Its host is an IP address. A name could point at another node's, now or later, and no check of the record would show that.

use ed25519_dalek::SigningKey;
use libp2p_identity::{PublicKey, ed25519};
use multiaddr::Protocol::{Ip4, Ip6, Udp};
use types::Spec;

use crate::RosterNode;

type Enr = enr::Enr<SigningKey>;

const NETWORK: &str = "sealcast";
const REGION: &str = "region";
const ACTIVE: &str = "active";
const REACHABLE: &str = "reachable";

impl RosterNode {
    /// This entry as a record for the network of `spec`, signed by its node's `identity`.
    pub fn to_record(&self, identity: &ed25519::Keypair, spec: &Spec) -> Result<String, String> {
        self.check()?;
        let (mut record, port) = (Enr::builder(), self.port().unwrap_or_default());
        match self.address.iter().next() {
            Some(Ip4(ip)) => record.ip4(ip).udp4(port),
            Some(Ip6(ip)) => record.ip6(ip).udp6(port),
            _ => {
                return Err(format!(
                    "{} has a name, and a signed record takes only an IP address; give that, or have the file's \
                     keeper or the chain list the name",
                    self.address
                ));
            }
        };
        record.seq(self.seq).add_value(NETWORK, &spec.genesis_validators_root.0);
        record.add_value(ACTIVE, &self.active).add_value(REACHABLE, &self.reachable);
        if let Some(region) = &self.region {
            record.add_value(REGION, region);
        }
        let key = SigningKey::from_keypair_bytes(&identity.to_bytes()).map_err(|error| error.to_string())?;
        let too_long = |_| "a record holds 300 bytes; shorten the region or the host's name".to_owned();
        Ok(record.build(&key).map_err(too_long)?.to_base64())
    }

    /// The entry in a record, if its node has signed it for the network of `spec`.
    pub fn from_record(text: &str, spec: &Spec) -> Result<Self, String> {
        let record: Enr = text.parse().map_err(|error| format!("it is no signed node record: {error}"))?;
        if record.public_key().is_weak() {
            return Err("anyone can sign with its key".into());
        }
        if record.get_decodable(NETWORK) != Some(Ok(spec.genesis_validators_root.0)) {
            return Err("it is signed for another network; make it with this network's file".into());
        }
        if i64::try_from(record.seq()).is_err() {
            return Err(format!("its sequence number is over {}", i64::MAX));
        }
        let malformed = |key: &str| format!("its `{key}` is malformed");
        let flag = |key| record.get_decodable(key).unwrap_or(Ok(true)).map_err(|_| malformed(key));
        let word = |key| match record.get_decodable::<String>(key).transpose() {
            Ok(word) if word.iter().all(|it| !it.is_empty() && !it.contains(char::is_control)) => Ok(word),
            _ => Err(malformed(key)),
        };
        let (host, port) = (record.ip4().map(Ip4).zip(record.udp4()))
            .or(record.ip6().map(Ip6).zip(record.udp6()))
            .ok_or("it has no IP address and UDP port")?;
        let key = ed25519::PublicKey::try_from_bytes(record.public_key().as_bytes());
        let peer_id = PublicKey::from(key.map_err(|_| malformed("ed25519"))?).to_peer_id();
        Ok(Self {
            region: word(REGION)?,
            active: flag(ACTIVE)?,
            reachable: flag(REACHABLE)?,
            seq: record.seq(),
            ..Self::new(peer_id, [host, Udp(port)].into_iter().collect())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(identity: &ed25519::Keypair, address: &str) -> RosterNode {
        RosterNode::new(PublicKey::from(identity.public()).to_peer_id(), address.parse().unwrap())
    }

    #[test]
    fn a_record_carries_all_of_an_entry_but_its_stake() {
        let (identity, spec) = (ed25519::Keypair::generate(), Spec::larchmont());
        for (address, active) in [("/ip4/192.0.2.7/udp/9", true), ("/ip6/2001:db8::7/udp/9", false)] {
            let region = active.then(|| "são paulo".into());
            let node = RosterNode { region, active, reachable: !active, seq: 7, ..entry(&identity, address) };
            let record = RosterNode { stake: 5, ..node.clone() }.to_record(&identity, &spec).unwrap();
            assert_eq!(RosterNode::from_record(&record, &spec), Ok(node));
        }
    }

    #[test]
    fn a_record_cannot_have_a_name_for_its_host() {
        let (identity, spec) = (ed25519::Keypair::generate(), Spec::larchmont());
        let made = entry(&identity, "/dns/localhost/udp/9").to_record(&identity, &spec);
        assert!(made.unwrap_err().contains("only an IP address"));
        let (mut record, key) =
            (Enr::builder(), SigningKey::from_keypair_bytes(&identity.to_bytes()).unwrap());
        record.add_value("dns", &"localhost").udp4(9).add_value(NETWORK, &spec.genesis_validators_root.0);
        let read = RosterNode::from_record(&record.build(&key).unwrap().to_base64(), &spec);
        assert!(read.unwrap_err().contains("no IP address"));
    }

    #[test]
    fn a_record_that_anyone_could_have_signed_is_refused() {
        // Its key and its signature's point are the curve's neutral element.
        let record = "enr:-HK4QAEAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA\
                      AAAAAAAAAAAAAAABh2VkMjU1MTmgAQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACCaWSCdjQ";
        assert!(RosterNode::from_record(record, &Spec::larchmont()).unwrap_err().contains("anyone can sign"));
    }

    #[test]
    fn a_record_that_is_altered_cut_short_or_for_another_network_is_refused() {
        let (identity, spec) = (ed25519::Keypair::generate(), Spec::larchmont());
        let record = entry(&identity, "/ip4/192.0.2.7/udp/9").to_record(&identity, &spec).unwrap();
        for at in 0..record.len() {
            let mut altered = record.clone();
            altered.replace_range(at..=at, if &record[at..=at] == "A" { "Q" } else { "A" });
            assert!([&altered, &record[..at]].iter().all(|it| RosterNode::from_record(it, &spec).is_err()));
        }
        let other = Spec { genesis_validators_root: [9; 32].into(), ..spec };
        assert!(RosterNode::from_record(&record, &other).unwrap_err().contains("another network"));
    }
}
