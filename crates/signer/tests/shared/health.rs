//! A signer is ready only if it would vote without its partner.

use anyhow::Result;
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use types::FeedKind;

use crate::etcd::Etcd;
use crate::rig::Rig;
use crate::running::{Running, network, now, until};
use crate::watch::Says;

async fn says(signer: &Running, reason: Option<&'static str>) {
    until(reason.unwrap_or("it is ready"), || signer.hindrance() == reason).await;
}

#[tokio::test]
async fn a_signer_is_not_ready_while_its_key_is_watched_for_and_votes_alone_once_it_is() {
    let (Some(etcd), spec) = (Etcd::new(), network()) else { return };
    let partner = Running::start(&spec, Some(&etcd.url), 0, 0);
    says(&partner, None).await;
    let mut signer = Running::start(&spec, Some(&etcd.url), 2, 0);
    says(&signer, Some("watching")).await;
    signer.watch_by(Says(async |_| Result::Ok(false)));
    says(&signer, None).await;
    assert!(signer.outside.is("signing"));
    drop(partner);
    let alone_from = now(&spec) + 1;
    until("it votes alone", || signer.outside.votes.lock().last() >= Some(&alone_from)).await;
}

#[tokio::test]
async fn a_signer_whose_key_is_withheld_behind_a_mark_or_gone_says_so() {
    let (Some(etcd), spec) = (Etcd::new(), network()) else { return };
    let mut watching = Running::start(&spec, Some(&etcd.url), 2, 0);
    watching.watch_by(Says(async |_| Result::Ok(true)));
    says(&watching, Some("withheld")).await;

    let signer = Running::start(&spec, Some(&etcd.url), 0, 0);
    says(&signer, None).await;
    signer.import_mark(&spec, now(&spec) + 5_000).await;
    says(&signer, Some("below_marks")).await;
    signer.service.mailbox().ask(|it| it.remove_keys(&[crate::key(0)])).await.unwrap().unwrap();
    says(&signer, Some("no_keys")).await;
}

#[test]
fn the_alerts_use_metrics_that_exist() {
    let Some(etcd) = Etcd::new() else { return };
    let (mut registry, mut served) = (Registry::with_prefix("sealcast"), String::new());
    registry.register_collector(Box::new(Rig::on(FeedKind::Development).start(&etcd, 0..1).store));
    encode(&mut served, &registry).unwrap();
    let alerts = include_str!("../../../../etc/prometheus/shared-record-alerts.yml");
    let used = Vec::from_iter(alerts.split_whitespace().filter(|word| word.starts_with("sealcast_")));
    assert!(
        used.len() == 2 && used.iter().all(|name| served.contains(&format!("# TYPE {name} "))),
        "{served}"
    );
}
