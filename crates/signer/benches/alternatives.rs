//! The usual ways to record and sign one slot's votes, which the signer does not use, for comparison with the
//! `slot` benchmark.

use std::time::Instant;

use bls::{Message, SecretKey};
use redb::{Database, TableDefinition};

/// A key's number and the target epoch, to the source epoch and the signing root.
const VOTES: TableDefinition<(u32, u64), (u64, [u8; 32])> = TableDefinition::new("votes");
const SLOTS: u64 = 5;

/// The median time of a slot, in milliseconds.
fn median(mut slot: impl FnMut(u64) -> anyhow::Result<()>) -> anyhow::Result<f64> {
    let mut times = Vec::new();
    for number in 0..SLOTS {
        let start = Instant::now();
        slot(number)?;
        times.push(start.elapsed().as_secs_f64() * 1e3);
    }
    times.sort_by(f64::total_cmp);
    Ok(times[times.len() / 2])
}

fn row_for_each_key(keys: u32, in_a_transaction: usize) -> anyhow::Result<f64> {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let (database, keys) = (Database::create(dir.path().join("votes.redb"))?, Vec::from_iter(0..keys));
    median(|slot| {
        for some in keys.chunks(in_a_transaction) {
            let transaction = database.begin_write()?;
            let mut table = transaction.open_table(VOTES)?;
            some.iter().try_for_each(|&key| table.insert((key, slot + 1), (slot, [7; 32])).map(drop))?;
            drop(table);
            transaction.commit()?;
        }
        Ok(())
    })
}

fn main() -> anyhow::Result<()> {
    println!("median ms\n   keys   a sync a key   a row a key, one sync   a signature a key");
    for keys in [640, 20_000] {
        let secrets: Vec<_> = (0..keys).map(SecretKey::interop).collect();
        let signing = median(|slot| {
            let message = Message::hash(slot.to_le_bytes());
            secrets.iter().for_each(|secret| _ = std::hint::black_box(secret.sign(&message)));
            Ok(())
        })?;
        let (each, once) = (row_for_each_key(keys, 1)?, row_for_each_key(keys, usize::MAX)?);
        println!("{keys:>7}{each:>15.1}{once:>24.1}{signing:>20.1}");
    }
    Ok(())
}
