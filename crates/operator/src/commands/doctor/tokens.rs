//! Whether the tokens and the certificate in the files are those that the running node has. It reads them only at its start.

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
    if let Some(file) = &config.api.certificate_file
        && let Ok(stored) = https::first_certificate(file)
    {
        let file = file.display();
        findings.push(match own.certificate().await {
            Ok(served) if served == Some(stored) => {
                Finding::ok(format!("it presents the certificate in {file}"))
            }
            Ok(_) => Finding::fail(
                format!("the certificate in {file} is not the one that the node is running on"),
                "restart the node before its own expires; or if --api is a proxy's address, give the node's",
            ),
            Err(_) => Finding::skipped(format!("{file} was not compared, since the node does not answer")),
        });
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
