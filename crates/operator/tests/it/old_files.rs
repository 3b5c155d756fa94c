//! Files from when nodes talked by TCP, or had a choice of cores, are refused with what to change.

use std::fs;

use crate::support::{refuses, sealcast};
use crate::testnet::{Shape, Testnet};

#[test]
fn a_network_file_with_tcp_addresses_or_a_retired_setting_is_told_what_to_change() {
    let net = Testnet::new(Shape::default());
    let (good, old) = (fs::read_to_string(&net.configs[0].network).unwrap(), net.path("old.toml"));
    let with = |line: &str| format!("{good}\n[protocol]\nrow_size = 8\n{line}\n");
    for (text, words) in [
        (good.replace("/udp/", "/tcp/"), ["node 0", "write /udp/ for /tcp/", "firewall"]),
        (with("core = 'first'"), ["`core`", "no longer a setting", "Delete that line"]),
        (with("core = 'second'"), ["`core`", "no longer a setting", "Delete that line"]),
        (with("hold_back = false"), ["`hold_back`", "no longer a setting", "Delete that line"]),
    ] {
        fs::write(&old, text).unwrap();
        assert!(refuses(net.command(0).arg("--network").arg(&old), &words).contains("old.toml"));
    }
}

#[test]
fn a_settings_file_with_a_limit_on_handshakes_is_told_what_to_change() {
    let folder = tempfile::tempdir().unwrap();
    let old = folder.path().join("old.toml");
    fs::write(&old, "[guests]\nstranger_handshakes_per_second = 8\n").unwrap();
    let words = ["old.toml", "`stranger_handshakes_per_second`", "Delete that line"];
    refuses(sealcast().args(["node", "--config"]).arg(old), &words);
}
