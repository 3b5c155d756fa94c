//! What a frame costs on the node's real links: `cargo run --release -p sealcast-node --example frames`.

mod mesh;

use clap::Parser;

fn main() -> anyhow::Result<()> {
    mesh::run(&mesh::Options::parse(), |setup, address| {
        setup.listener = Some(sealcast_node::links::listen(address)?);
        Ok(())
    })
}
