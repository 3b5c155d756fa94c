//! Signers apart from their node: the code of `sealcast signer`, voting through the node's HTTP API.
//!
//! One runs on a thread of its node's process, which stands for their machine. So each fault strikes both, and the
//! checker judges it as it would an embedded one.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use node::Handle;
use node::signing::{Hooks, Script, Settings, Turn};
use signer::remote;

use crate::setup::Setup;

/// Starts one, which runs until the process ends.
pub(super) fn start(
    setup: &Setup,
    me: u32,
    node: &Handle,
    data_dir: PathBuf,
    signer: Settings,
    hooks: Hooks,
) {
    let config = remote::Config {
        network: setup.folders.network(),
        data_dir,
        nodes: vec![format!("http://{}", setup.api_address(me))],
        token_file: setup.opens_api(me).then(|| setup.folders.token()),
        signer,
        ..remote::Config::default()
    };
    let (Hooks { disk, observer, script, .. }, clock) = (hooks, node.clock().clone());
    let hooks = remote::Hooks { clock: Some(Arc::new(move || clock.unix_time())), disk, observer, script };
    let run = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(remote::run(&config, hooks, std::future::pending()))
    };
    std::thread::spawn(move || {
        tracing::error!(outcome = ?run(), "a signer apart has stopped");
        std::process::exit(1)
    });
}

/// A signer apart has no endpoints at which the launcher could tempt it after a restart. So its own script asks it at
/// once for another value, in every slot that had begun when this life did.
pub(super) fn tempting(setup: Arc<Setup>, script: Script) -> Script {
    let born_in = setup.slot_now();
    Arc::new(move |slot| {
        let turn = script(slot)?;
        if Some(slot) > born_in {
            return Some(turn);
        }
        let mut heads = (0..).map(|head| Some(setup.plan.dev_chain().value(&setup.spec, slot, head)));
        Some(Turn { after: Duration::ZERO, value: heads.find(|other| *other != turn.value)?, ..turn })
    })
}
