//! Whether the tokens in the files are those that the running node asks for. It reads them only at its start.

use std::path::Path;

use anyhow::Result;
use node::Config;

use super::api::Node;
use super::finding::Finding;

/// `keymanager` is where the settings have that API.
pub(super) async fn check(config: &Config, own: &Node, keymanager: Option<&Node>) -> Vec<Finding> {
    let mut findings = Vec::new();
    for (file, server, path) in [
        (&config.api.token_file, Some(own), "/sealcast/v1/beacon"),
        (&config.api.chain_token_file, Some(own), "/sealcast/v1/chain"),
        (&config.signer.keymanager_token_file, keymanager, "/eth/v1/remotekeys"),
    ] {
        // A file that cannot be read has a finding already.
        if let Some((file, server)) = file.as_deref().zip(server)
            && let Ok(token) = signer::read_token(file)
        {
            findings.push(judge(file, needs(server, path, &token).await));
        }
    }
    findings
}

async fn needs(server: &Node, path: &str, token: &str) -> Result<bool> {
    Ok(server.refuses(path, None).await? && !server.refuses(path, Some(token)).await?)
}

fn judge(file: &Path, is_needed: Result<bool>) -> Finding {
    let file = file.display();
    match is_needed {
        Ok(true) => Finding::ok(format!("it asks for the token in {file}")),
        Ok(false) => Finding::fail(
            format!("the token in {file} is not the one that the node is running on"),
            "restart the node; until then, whoever could get in still can",
        ),
        Err(_) => {
            Finding::skipped(format!("the token in {file} was not tried, since its API does not answer"))
        }
    }
}
