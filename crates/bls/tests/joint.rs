//! Sums and joint checks.
#![cfg(test)]

use sealcast_bls::{KeySum, Message, PublicKey, SecretKey, Signature, Statement, Verdict, check_jointly};

fn signed(message: &Message, validator: u32, sender: u64) -> Statement<'_> {
    let secret = SecretKey::interop(validator);
    Statement { key: (&secret.public_key()).into(), message, signature: secret.sign(message), sender }
}

#[test]
fn a_sum_of_secrets_signs_what_its_members_would() {
    let (secrets, message) = ([1, 2, 3].map(SecretKey::interop), Message::hash("vote"));
    let singles = secrets.each_ref().map(|secret| secret.sign(&message));
    let summed = SecretKey::sum(&secrets).unwrap().sign(&message);
    assert_eq!(summed.to_bytes(), singles.iter().sum::<Signature>().to_bytes());
    assert_eq!(summed.minus(&singles[0]).minus(&singles[1]), singles[2]);
    assert!(SecretKey::sum([&secrets[0], &secrets[0].negated()]).is_none());
}

#[test]
fn a_proof_of_possession_holds_for_its_own_key_only_and_is_no_ordinary_signature() {
    let (secret, other) = (SecretKey::random(), SecretKey::random());
    let key = secret.public_key();
    assert!(key.check_possession(&secret.prove_possession()).is_ok());
    assert!(key.check_possession(&other.prove_possession()).is_err());
    assert!(key.check_possession(&secret.sign(&Message::hash(key.to_bytes()))).is_err());
}

#[test]
fn every_pattern_of_forgeries_is_found_exactly() {
    let messages = [Message::hash("a"), Message::hash("b")];
    let honest: Vec<_> = (0..6).map(|at| signed(&messages[at as usize % 2], at, at.into())).collect();
    for pattern in 0..1 << honest.len() {
        let mut statements = honest.clone();
        let mut expected = vec![Verdict::Valid; honest.len()];
        // The errors alternate in sign, so pairs of them cancel in a plain sum.
        for (nth, at) in (0..honest.len()).filter(|at| pattern >> at & 1 == 1).enumerate() {
            let spoil = if nth % 2 == 0 { Signature::plus } else { Signature::minus };
            statements[at].signature = spoil(&honest[at].signature, &signed(&messages[0], 99, 0).signature);
            expected[at] = Verdict::Invalid;
        }
        assert_eq!(check_jointly(&statements), expected);
    }
}

#[test]
fn a_forger_costs_one_search_and_spoils_no_other_sender() {
    let message = Message::hash("vote");
    let mut statements: Vec<_> = (0..100).map(|at| signed(&message, at, (at % 4).into())).collect();
    for statement in statements.iter_mut().filter(|statement| statement.sender == 2) {
        statement.signature = statement.signature.plus(&statement.signature);
    }
    let verdicts = check_jointly(&statements);
    let count = |verdict| verdicts.iter().filter(|found| **found == verdict).count();
    assert_eq!([Verdict::Valid, Verdict::Invalid, Verdict::Skipped].map(count), [75, 1, 24]);
    assert!(
        statements
            .iter()
            .zip(&verdicts)
            .all(|(it, verdict)| (it.sender == 2) != (*verdict == Verdict::Valid))
    );
}

#[test]
fn the_identity_and_points_outside_the_subgroup_never_verify() {
    let message = Message::hash("vote");
    let honest = signed(&message, 1, 1);
    let nobody = Statement { key: KeySum::default(), signature: Signature::identity(), sender: 2, ..honest };
    let outside =
        Statement { signature: honest.signature.plus(&Signature::outside_subgroup()), sender: 3, ..honest };
    assert!(!outside.signature.is_in_subgroup());
    assert_eq!(
        check_jointly(&[nobody, honest, outside]),
        [Verdict::Vacuous, Verdict::Valid, Verdict::Invalid]
    );
}

#[test]
fn bulk_sums_equal_plain_ones_even_with_repeated_and_opposite_keys() {
    let mut keys: Vec<PublicKey> = sealcast_bls::interop_keys(0..3000).iter().map(|key| *key.key()).collect();
    let groups = |keys: &[PublicKey], lengths: &[usize]| {
        let mut rest = keys;
        let groups: Vec<_> = lengths.iter().map(|len| rest.split_off(..*len).unwrap()).collect();
        let plain = |group: &&[PublicKey]| group.iter().fold(KeySum::default(), |sum, key| sum.plus_key(key));
        assert_eq!(KeySum::of_each(groups.clone()), groups.iter().map(plain).collect::<Vec<_>>());
        assert_eq!(KeySum::of(groups[0]), plain(&groups[0]));
    };
    let shapes: [&[usize]; 5] =
        [&[3000], &[0], &[160; 18], &[700, 0, 1, 2, 3, 15, 16, 17, 255, 256, 1, 1], &[5; 600]];
    shapes.iter().for_each(|lengths| groups(&keys, lengths));

    let (one, opposite) = (SecretKey::interop(1).public_key(), SecretKey::interop(1).negated().public_key());
    for (at, key) in keys.iter_mut().enumerate().take(400) {
        *key = if at % 3 == 0 { opposite } else { one };
    }
    shapes.iter().for_each(|lengths| groups(&keys, lengths));
}
