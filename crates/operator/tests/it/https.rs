//! A signer apart that reaches its node over HTTPS.

use std::fs;
use std::path::PathBuf;

use crate::signer::{Apart, signer_command, without_keys};
use crate::support::{refuses, sealcast, wait_for};
use crate::testnet::{Shape, Testnet};

/// A new certificate for `localhost`, and its key.
pub(crate) fn certify(net: &Testnet, name: &str) -> (PathBuf, PathBuf) {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let (certificate, key) = (net.path(&format!("{name}.crt")), net.path(&format!("{name}.key")));
    fs::write(&certificate, made.cert.pem()).unwrap();
    fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    (certificate, key)
}

#[test]
fn a_signer_votes_over_https_and_only_through_the_node_that_it_trusts() {
    let mut net = without_keys(Shape { nodes: 1, slot_ms: 600, ..Shape::default() });
    let ((certificate, key), (other_certificate, other_key)) =
        (certify(&net, "node"), certify(&net, "other"));
    net.configs[0].api.certificate_file = Some(certificate.clone());
    refuses(&mut net.command(0), &["--api-key-file"]);
    refuses(net.command(0).arg("--api-key-file").arg(&other_key), &["other.key", "node.crt"]);
    refuses(net.command(0).arg("--api-key-file").arg(&certificate), &["node.crt", "private key"]);
    net.configs[0].api.key_file = Some(key.clone());
    net.start(0);

    let signer = |keys: &str, scheme_and_host: &str, trusted: &PathBuf| {
        let mut command = signer_command(&net, keys, &[]);
        command.args(["--node", &format!("{scheme_and_host}:{}", net.configs[0].api.listen.port())]);
        command.arg("--ca-file").arg(trusted);
        command
    };
    refuses(&mut signer("0", "https://localhost", &key), &["node.key", "BEGIN CERTIFICATE"]);
    refuses(&mut signer("0", "http://localhost", &certificate), &["--ca-file", "https://"]);

    // One trusts another certificate, and one knows the node by another name.
    let signers = [
        ("0-9", "https://localhost", &other_certificate),
        ("10-19", "https://127.0.0.1", &certificate),
        ("20-47", "https://localhost", &certificate),
    ];
    let _running = signers.map(|(keys, node, trusted)| {
        let log = fs::File::create(net.path(&format!("{keys}.log"))).unwrap();
        Apart(signer(keys, node, trusted).stderr(log).spawn().unwrap())
    });
    for log in ["0-9.log", "10-19.log"] {
        wait_for("a warning", || {
            fs::read_to_string(net.path(log)).unwrap().contains("--ca-file").then_some(())
        });
    }
    net.wait_for_votes(0, net.slot(), 28);
    assert_eq!(net.get(0, "/metrics"), None);
}

#[test]
fn each_fault_of_a_beacon_nodes_tls_is_told_with_its_fix() {
    let mut net = without_keys(Shape { nodes: 3, ..Shape::default() });
    let (plain, plain_key) = certify(&net, "plain");
    let (authority, authority_key) = (net.path("authority.crt"), net.path("authority.key"));
    let (mut params, key) =
        (rcgen::CertificateParams::new(["localhost".into()]).unwrap(), rcgen::KeyPair::generate().unwrap());
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    fs::write(&authority, params.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(&authority_key, key.serialize_pem()).unwrap();
    for (config, (certificate, key)) in
        net.configs.iter_mut().zip([(&plain, plain_key), (&authority, authority_key)])
    {
        (config.api.certificate_file, config.api.key_file) = (Some(certificate.clone()), Some(key));
    }
    (0..3).for_each(|node| net.start(node));
    // The handshake fails first, so any server will do for a beacon node.
    for (node, scheme_and_host, trusted, fix) in [
        (0, "https://localhost", &authority, "not trusted; give it, or its authority's, with SSL_CERT_FILE"),
        (0, "https://127.0.0.1", &plain, "for another host"),
        (1, "https://localhost", &authority, "CA:FALSE"),
        (2, "https://localhost", &plain, "try http://"),
    ] {
        let address = net.configs[node].api.listen;
        wait_for("the port", || std::net::TcpStream::connect(address).ok());
        let mut command = sealcast();
        command.args(["network", "new"]).arg(net.path("new.toml")).env("SSL_CERT_FILE", trusted);
        refuses(command.args(["--beacon-node", &format!("{scheme_and_host}:{}", address.port())]), &[fix]);
    }
}

#[test]
fn the_doctor_finds_a_certificate_that_was_renewed_under_the_node() {
    let mut net = without_keys(Shape { nodes: 1, ..Shape::default() });
    let ((certificate, key), (renewed, its_key)) = (certify(&net, "node"), certify(&net, "renewed"));
    let (trusted, settings) = (net.path("trusted.crt"), net.path("0.toml"));
    fs::copy(&certificate, &trusted).unwrap();
    (net.configs[0].api.certificate_file, net.configs[0].api.key_file) =
        (Some(certificate.clone()), Some(key.clone()));
    net.start(0);
    let doctor_says = |words: &str| {
        let mut command = sealcast();
        command.args(["doctor", "--api", &format!("https://localhost:{}", net.configs[0].api.listen.port())]);
        let output = command.arg("--config").arg(&settings).arg("--ca-file").arg(&trusted).output().unwrap();
        String::from_utf8(output.stdout).unwrap().contains(words).then_some(output.status.code())
    };
    wait_for("the node", || doctor_says("it presents the certificate"));
    fs::rename(renewed, certificate).and_then(|()| fs::rename(its_key, key)).unwrap();
    assert_eq!(
        wait_for("the finding", || doctor_says("node.crt is not the one that the node is running on")),
        Some(1)
    );
}
