//! What checking signatures and preparing a slot cost on this machine, in microseconds.

fn main() -> anyhow::Result<()> {
    let (costs, notes) = sealcast_costs::measure_signatures()?;
    notes.iter().for_each(|note| println!("{note}"));
    for (name, price) in [
        ("check", costs.check),
        ("pairing", costs.pairing),
        ("hash", costs.hash),
        ("decode", costs.decode),
        ("weight", costs.weight),
        ("weight_few", costs.weight_few),
        ("key", costs.key),
        ("prepare", costs.prepare),
        ("summing_share", costs.summing_share),
    ] {
        println!("{name} = {price:.3}");
    }
    Ok(())
}
