//! Times the real calendar and the real verifier on the work of a simulated network. See README.md.
#![allow(missing_docs)]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bls::{Message, SecretKey, Signature};
use chain::{Chain, Committees, DevFeed, KeyTable, Registry};
use node::verify::Verifier;
use protocol::*;
use rustix::time::{ClockId, clock_gettime};
use types::{Bitlist, NodeId, Seat, Seats, Slot};

fn ms<T>(work: impl FnOnce() -> T) -> (f64, T) {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (began, result) = (cpu(), work());
    ((cpu() - began).as_secs_f64() * 1e3, result)
}

fn seats(text: &str) -> Option<Seats> {
    let run =
        |run: &str| run.split_once('-').map(|(a, b)| Seat(a.parse().unwrap())..Seat(b.parse().unwrap()));
    (text != "_").then(|| Seats::from_runs(text.split(',').filter_map(run)))
}

fn main() -> anyhow::Result<()> {
    let args = Vec::from_iter(std::env::args());
    let (slot, nodes, repeats): (Slot, usize, usize) =
        (Slot(args[4].parse()?), args[5].parse()?, args[6].parse()?);
    let variants = &args[7..];
    let plan = scenario::Plan::new(scenario::Scenario::load(args[1].as_ref(), &Default::default())?);
    let (spec, validators) = (plan.spec(0), plan.validators());
    let table = KeyTable::interop_at(args[2].as_ref(), validators.count())?;
    let registry = Arc::new(Registry::new(Arc::new(table), validators.clone()));
    let feed = DevFeed { spec: spec.clone(), chain: plan.dev_chain(), registry, roster: Arc::default() };
    let chain = Arc::new(Chain::new(spec.clone(), Arc::new(feed)));
    let values = Vec::from_iter(plan.dev_chain().known_values(&spec, slot).into_iter().map(Value::new));
    let homes = Arc::new(plan.homes(check::record::Strategy::Grid));
    let epoch = spec.epoch_of(slot);
    let seed = plan.dev_chain().shuffling_seed(epoch);

    let mut first: Option<(Committees, Arc<SlotView>)> = None;
    let mut times = vec![Vec::new(); variants.len()];
    for _ in 0..if nodes == 0 { repeats } else { 1 } {
        for times in &mut times {
            let (shuffling, drawn) = ms(|| Committees::draw(&spec, epoch, &seed, &validators));
            let (seating, view) = ms(|| {
                drawn.assignment(types::ValidatorIndex(0));
                Arc::new(SlotView::new(slot, Time(0), Duration::ZERO, homes.clone(), drawn.of_slot(slot)))
            });
            let verifier = Verifier::new(chain.clone());
            let (summing, ()) = ms(|| verifier.prepare(&view));
            times.push([shuffling, seating, summing]);
            match &first {
                Some(first) => assert!(first.0 == drawn && first.1.seating == view.seating),
                None => first = Some((drawn, view)),
            }
        }
    }
    for (variant, times) in variants.iter().zip(&times) {
        let median = |at: usize| {
            let mut all = Vec::from_iter(times.iter().map(|it| it[at]));
            all.sort_by(f64::total_cmp);
            all[all.len() / 2]
        };
        println!("{variant:24} shuffle {:.1}  seat {:.1}  sums {:.1}", median(0), median(1), median(2));
    }
    if nodes == 0 {
        return Ok(());
    }

    let view = first.expect("a variant").1;
    let secrets = Vec::from_iter((0..validators.count()).map(SecretKey::interop));
    let sign = |committee: u16, seats: &Seats, message: &Message| {
        let members = &view.committees[usize::from(committee)];
        SecretKey::sum(seats.iter().map(|seat| &secrets[members.validator(seat).index()]))
            .unwrap()
            .sign(message)
    };
    let hashed = Vec::from_iter(values.iter().map(|it| Message::hash(spec.vote_root(&it.data))));
    let (mut jobs, mut node) = (BTreeMap::<u32, Vec<Vec<Claim<Signature>>>>::new(), None);
    let (text, step) =
        (std::fs::read_to_string(&args[3])?, 25 * (plan.scenario.operators.nodes / 25 / nodes as u32).max(1));
    for (number, line) in text.lines().enumerate() {
        let words = Vec::from_iter(line.split(' '));
        if words[0] == "job" {
            let id: u32 = words[1].parse()?;
            node = (words[2].parse() == Ok(slot.0) && id % step == 0 && id < plan.scenario.operators.nodes)
                .then_some(id);
            node.inspect(|node| jobs.entry(*node).or_default().push(Vec::new()));
            continue;
        }
        let Some(node) = node else { continue };
        let (committee, value): (u16, usize) = (words[0].parse()?, words[1].parse()?);
        let vote = seats(words[2]).map(|all| {
            let known =
                seats(words[3]).map(|seats| Known { point: sign(committee, &seats, &hashed[value]), seats });
            let (signature, value) =
                (sign(committee, &all, &hashed[value]).to_bytes(), values[value].clone());
            let message = protocol::Message { committee, value, seats: all, signature, form: Form::Merge };
            VoteClaim { message: Arc::new(message), known }
        });
        let seal = seats(words[4]).map(|seats| {
            let (members, batcher) =
                (&view.committees[usize::from(committee)], Seat(words[5].parse().unwrap()));
            let bits =
                Bitlist::from_positions(members.size(), seats.iter().map(|seat| members.position(seat)));
            let roots = [
                spec.seal_root(slot, committee.into(), members.validator(batcher)),
                spec.membership_root(slot, committee.into(), &bits),
            ];
            let seal = sign(committee, &seats, &Message::hash(roots[0])).to_bytes();
            let batcher_signature =
                sign(committee, &Seats::one(batcher), &Message::hash(roots[1])).to_bytes();
            Membership { committee, seats, proof: Arc::new(BatchProof { batcher, seal, batcher_signature }) }
        });
        let sender = Source::Peer(Peer::Node(NodeId(number as u32)));
        jobs.get_mut(&node).unwrap().last_mut().unwrap().push(Claim {
            view: view.clone(),
            committee,
            sender,
            vote,
            seal,
        });
    }

    let (count, all) = (jobs.len() as f64, Vec::from_iter(jobs.values().flatten()));
    let size = |job: &[Claim<Signature>]| {
        job.iter()
            .map(|it| usize::from(it.vote.is_some()) + 2 * usize::from(it.seal.is_some()))
            .sum::<usize>()
    };
    let claims = || all.iter().copied().flatten();
    println!(
        "{count} nodes, each: {:.1} jobs, {:.0} votes, {:.1} seals",
        all.len() as f64 / count,
        claims().filter(|it| it.vote.is_some()).count() as f64 / count,
        claims().filter(|it| it.seal.is_some()).count() as f64 / count
    );
    // With the last variant's key sums, which every claim then tests.
    let verifier = Verifier::new(chain.clone());
    verifier.prepare(&view);
    const LIMITS: [usize; 6] = [1, 4, 8, 24, 64, usize::MAX];
    let class = |job: &[Claim<Signature>]| LIMITS.iter().position(|it| size(job) <= *it).unwrap();
    let mut counts = [0.0; 6];
    all.iter().for_each(|job| counts[class(job)] += 1.0 / count);
    println!("{:24} jobs of up to 1, 4, 8, 24, 64 and more signatures: {counts:.1?}", "");
    println!("timing");
    for _ in 0..repeats {
        let mut spent = vec![[0.0; 6]; variants.len()];
        for some in jobs.values() {
            for spent in &mut spent {
                for job in some {
                    let (took, outcomes) = ms(|| verifier.check(job));
                    assert!(outcomes.iter().all(|it| matches!(it, Outcome::Valid(_))));
                    spent[class(job)] += took / count;
                }
            }
        }
        for (variant, spent) in variants.iter().zip(spent) {
            println!("{variant:24} {:.1} ms a node  {spent:.1?}", spent.iter().sum::<f64>());
        }
    }
    Ok(())
}
