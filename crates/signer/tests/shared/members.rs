//! The store is known by what its members say of themselves, and each of its faults by its own cause.

use std::path::Path;

use sealcast_signer::{Record, RecordKind, SharedRecord, record_dir};
use tempfile::TempDir;
use types::{FeedKind, Hash256, Slot};

use crate::etcd::{Etcd, wait_until};
use crate::proxy::Proxy;
use crate::rig::{KEYS, Rig, settle};
use crate::{cast, hindrance, key};

const CHAIN: Hash256 = Hash256::repeat_byte(1);

fn at(urls: &[&str]) -> SharedRecord {
    SharedRecord { urls: urls.iter().map(|it| (*it).into()).collect(), ..SharedRecord::default() }
}

/// Writes to the record as the signer with these folders would.
fn write(settings: &SharedRecord, data_dir: &Path, keystores: Option<&Path>) -> anyhow::Result<()> {
    let store = settings.connect_from(CHAIN, data_dir, keystores)?;
    Record::open_in(&record_dir(data_dir), CHAIN, store)?.begin(&[key(0)])?;
    RecordKind::of(data_dir, keystores).mark_shared(&[])
}

fn await_fault(settings: &SharedRecord, words: &str) {
    let folder = TempDir::new().unwrap();
    wait_until(words, || write(settings, folder.path(), None).unwrap_err().to_string().contains(words));
}

#[test]
fn a_member_counts_once_and_a_majority_is_of_all_that_etcd_has() {
    let Some(members) = Etcd::cluster::<3>() else { return };
    let [first, second, _] = members.each_ref().map(|it| it.url.as_str());
    await_fault(&at(&[first]), "lists 1 of the store's 3 members");
    await_fault(&at(&[first, &Proxy::to(first).url, "http://127.0.0.1:1"]), "the same member as");

    let (two, folder) = (at(&[first, second]), TempDir::new().unwrap());
    wait_until("two of three do", || write(&two, folder.path(), None).is_ok());
    let warnings = two.examine(CHAIN, folder.path(), None).unwrap().unwrap().warnings;
    assert!(warnings[0].contains(&members[2].url), "{warnings:?}");
}

#[test]
fn a_restore_that_a_proxy_hides_bars_the_signer() {
    let (rig, Some(mut etcd)) = (Rig::on(FeedKind::Development), Etcd::new()) else { return };
    let proxy = Proxy::to(&etcd.url);
    let (mut direct, mut behind) = (rig.start(&etcd, 0..KEYS), rig.start_at(&[&proxy.url], 0..KEYS));
    settle(&mut direct);
    settle(&mut behind);
    for slot in 1..=5 {
        [&mut direct, &mut behind].into_iter().for_each(|signer| rig.enter(signer, Slot(slot)));
    }
    {
        let _held = proxy.shared.member.write();
        etcd.on_disk("cp -r data copy");
        assert_eq!(cast(&mut direct, &rig.value(Slot(5), 0)).0.len(), KEYS as usize);
        drop(direct);
        etcd.stop();
        etcd.on_disk("rm -r data && mv copy data");
        etcd.start();
    }
    assert_eq!(cast(&mut behind, &rig.value(Slot(5), 1)).0, []);
    settle(&mut behind);
    [6, 7].into_iter().for_each(|slot| rig.enter(&mut behind, Slot(slot)));
    assert_eq!(cast(&mut behind, &rig.value(Slot(7), 1)).0.len(), KEYS as usize);
}

#[test]
fn another_cluster_is_refused_until_the_operator_takes_it() {
    let (Some(first), Some(second)) = (Etcd::new(), Etcd::new()) else { return };
    let [data, wiped, keystores] = [(); 3].map(|()| TempDir::new().unwrap());
    let (proxy, keystores) = (Proxy::to(&first.url), Some(keystores.path()));
    let settings = at(&[&proxy.url]);
    wait_until("it writes", || write(&settings, data.path(), keystores).is_ok());
    *proxy.shared.member.write() = second.url.clone();
    let [_, refusal] = [&wiped, &data].map(|folder| {
        let refusal = write(&settings, folder.path(), keystores).unwrap_err().to_string();
        assert!(refusal.contains("these keys' record is in another"), "{refusal}");
        refusal
    });
    assert!(second.keys().is_empty());
    let files = refusal.split_once("remove ").unwrap().1.split(" and ");
    files.for_each(|file| std::fs::remove_file(file).unwrap());
    wait_until("it writes", || write(&settings, data.path(), keystores).is_ok());
    assert!(write(&at(&[&first.url]), data.path(), keystores).is_err());

    // Keys that have moved out may move into any.
    RecordKind::of(data.path(), keystores).move_out().unwrap();
    wait_until("it writes", || write(&at(&[&first.url]), data.path(), keystores).is_ok());
}

#[test]
fn a_new_cluster_in_the_very_place_of_the_old_needs_no_operator() {
    let (Some(mut etcd), folder) = (Etcd::new(), TempDir::new().unwrap()) else { return };
    for token in ["first", "second"] {
        etcd.begin_again(&format!("--initial-cluster-token {token}"));
        wait_until("it writes", || write(&at(&[&etcd.url]), folder.path(), None).is_ok());
    }
}

#[test]
fn a_full_store_is_not_well_until_it_is_mended_though_nobody_writes() {
    let (rig, Some(mut etcd)) = (Rig::on(FeedKind::Development), Etcd::new()) else { return };
    etcd.begin_again("--quota-backend-bytes 1000000");
    let (signer, folder) = (rig.start(&etcd, 0..KEYS), TempDir::new().unwrap());
    wait_until("it is full", || etcd.control(&["put", "other", &"x".repeat(100_000)]).is_none());
    wait_until("it says so", || {
        signer.store.hindrance().is_some_and(|it| it.to_string().contains("alarm disarm"))
    });
    assert!(signer.store.survey()[0].1.is_some());
    assert!(!at(&[&etcd.url]).examine(CHAIN, folder.path(), None).unwrap().unwrap().has_majority);
    etcd.control(&["alarm", "disarm"]).unwrap();
    wait_until("it is well", || {
        hindrance(&signer) != Some("shared_record") && signer.store.survey()[0].1.is_none()
    });
}

#[test]
fn an_examination_writes_nothing() {
    let (Some(etcd), folder) = (Etcd::new(), TempDir::new().unwrap()) else { return };
    wait_until("it is well", || {
        at(&[&etcd.url]).examine(CHAIN, folder.path(), None).unwrap().unwrap().has_majority
    });
    assert!(etcd.keys().is_empty() && folder.path().read_dir().unwrap().next().is_none());
}

#[test]
fn a_member_with_no_gateway_or_with_users_is_named_for_that() {
    let Some(mut etcd) = Etcd::new() else { return };
    for line in ["user add root:secret", "user grant-role root root", "auth enable"] {
        etcd.control(&Vec::from_iter(line.split(' '))).unwrap();
    }
    await_fault(&at(&[&etcd.url]), "etcdctl auth disable");
    etcd.begin_again("--enable-grpc-gateway=false");
    await_fault(&at(&[&etcd.url]), "enable-grpc-gateway: true");
}

#[test]
fn certificates_are_named_when_they_are_at_fault_and_read_again_when_they_are_renewed() {
    let Some(mut etcd) = Etcd::new() else { return };
    let new = "openssl req -x509 -days 9 -noenc -newkey ec -pkeyopt ec_paramgen_curve:P-256 2>/dev/null";
    let issue = |etcd: &Etcd, name: &str, by: &str, uses: &str| {
        let host = etcd.url.rsplit(['/', ':']).nth(1).unwrap();
        etcd.on_disk(&format!(
            "{new} -subj /CN={name} -keyout {name}.key -out {name}.pem -CA {by}.pem -CAkey {by}.key \
             -addext basicConstraints=critical,CA:FALSE -addext subjectAltName=IP:{host} -addext extendedKeyUsage={uses}"
        ));
    };
    etcd.on_disk(&format!("for it in ca other; do {new} -subj /CN=$it -keyout $it.key -out $it.pem; done; cp other.pem trusted.pem"));
    issue(&etcd, "member", "ca", "serverAuth");
    issue(&etcd, "signer", "other", "clientAuth");
    let plain = at(&[&etcd.url]);
    etcd.secure();
    await_fault(&plain, "use https://");

    let [ca_file, cert_file, key_file] =
        ["trusted.pem", "signer.pem", "signer.key"].map(|it| Some(etcd.file(it)));
    let store =
        SharedRecord { ca_file, cert_file, key_file, ..at(&[&etcd.url]) }.connect(CHAIN).unwrap().unwrap();
    let says = |words: &str| wait_until(words, || format!("{store:?}").contains(words));
    says("with --shared-record-ca-file");
    etcd.on_disk("cp ca.pem trusted.pem");
    says("--shared-record-cert-file must be signed by an authority");
    issue(&etcd, "signer", "ca", "clientAuth");
    says("is only for servers");
    issue(&etcd, "member", "ca", "serverAuth,clientAuth");
    etcd.secure();
    says("None");
    // What works is kept while the files are broken.
    etcd.on_disk("echo > signer.pem; echo > trusted.pem");
    etcd.stop();
    says("Some");
    etcd.secure();
    says("None");
}

/// etcd makes its id from the members' peer addresses and a token, and nothing else tells one cluster from another.
#[test]
#[should_panic(expected = "a twin is taken")]
fn known_issue_1251_a_second_cluster_with_the_same_id_is_refused() {
    let (mut twins, folder) = (
        [(); 2].map(|()| Etcd::new().expect("a twin is taken, if there is an etcd")),
        TempDir::new().unwrap(),
    );
    for twin in &mut twins {
        twin.begin_again(
            "--initial-advertise-peer-urls http://127.0.0.1:1 --initial-cluster 0=http://127.0.0.1:1",
        );
    }
    wait_until("it writes", || write(&at(&[&twins[0].url]), folder.path(), None).is_ok());
    wait_until("it is refused", || match write(&at(&[&twins[1].url]), folder.path(), None) {
        Ok(()) => panic!("a twin is taken"),
        Err(error) => error.to_string().contains("is in another"),
    });
}
