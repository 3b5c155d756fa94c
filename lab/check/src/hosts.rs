//! Judging a real run from its folders: the records of one machine, or the summaries of many.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::clause::{Clause, Finding, Verdicts};
use crate::files::{self, Description, RECORDS, SUMMARY};
use crate::record::{NodeId, Run};
use crate::{Claim, Duties, Error, InteropKeys, Judge, NodeJudge, Report, Statement, Summary, outside};

/// Changes with the layout of [`HostSummary`].
const MAGIC: &[u8] = b"sealcast summary 2\n";
/// What all hosts' summaries of a run may take together, with room for the copies of its description.
const BUDGET: usize = 44 << 20;
/// The first hosts, and one in this many of the rest, keep the run's description in their summary.
const DESCRIBED_EVERY: u32 = 128;

/// What one host keeps of its records.
#[derive(Serialize, Deserialize)]
struct HostSummary {
    /// The SHA-256 of the description, to tell whether summaries are of one run.
    run: [u8; 32],
    /// As JSON.
    description: Option<Vec<u8>>,
    /// The SHA-256 of each node's record files in order, to tell later whether they are the ones judged.
    records: Vec<(NodeId, [u8; 32])>,
    shrunk: bool,
    summaries: Vec<Summary>,
}

/// Every slot's committees and verifier.
struct Slots(Vec<(Duties, InteropKeys)>);

/// Judges the records of one host's nodes, and writes all that the other hosts need to `DIR/summary.bin`.
/// Returns that path, and examples of what was broken here.
pub fn summarise_host(dir: &Path, host: u32) -> Result<(PathBuf, Vec<Finding>), Error> {
    let description = Description::read(dir)?;
    let (run, slots) = (Arc::new(description.run.clone()), Slots::new(&description));
    let nodes: Vec<NodeId> =
        (0..).zip(&run.nodes).filter(|(_, node)| node.host == host).map(|(id, _)| id).collect();
    let mut whole = slots.judge(&run, dir, &nodes);
    // Delivery is not judged in the warm-up.
    whole
        .iter_mut()
        .filter(|summary| summary.slot < run.first_scored_slot())
        .for_each(|it| it.duties.clear());
    let json = to_json(&description);
    let mut kept = HostSummary {
        run: Sha256::digest(&json).into(),
        description: None,
        records: nodes.iter().map(|&node| (node, digest(&files::paths(dir, node)))).collect(),
        shrunk: false,
        summaries: whole.clone(),
    };
    let share = BUDGET / run.hosts.len().max(1) * run.slots.max(10) as usize / 10;
    for runs in [64, 12, 0] {
        if kept.encode().len() <= share {
            break;
        }
        (kept.shrunk, kept.summaries) = (true, whole.clone());
        for summary in &mut kept.summaries {
            summary.shrink(&slots.0[(summary.slot - run.first_slot) as usize].0, runs);
            let mut fewer = Verdicts::default();
            fewer.absorb(&summary.verdicts, 1);
            summary.verdicts = fewer;
        }
    }
    kept.description = (host < 3 || host.is_multiple_of(DESCRIBED_EVERY)).then_some(json);
    let path = dir.join(SUMMARY);
    fs::write(&path, kept.encode()).map_err(Error::io(&path))?;
    Ok((path, whole.into_iter().flat_map(|summary| summary.verdicts.findings).collect()))
}

/// Judges one run and writes its report into the first folder. Each folder holds a host's records, its summary,
/// or both. `faults` lists what was done to the hosts from outside.
pub fn judge_dirs<P: AsRef<Path> + Sync>(dirs: &[P], faults: Option<&Path>) -> Result<Report, Error> {
    let dirs: Vec<&Path> = dirs.iter().map(AsRef::as_ref).collect();
    if let Some(missing) = dirs.iter().find(|dir| !dir.is_dir()) {
        let problem = "no such folder; give the folders that `sealcast devnet --out` wrote".to_owned();
        return Err(Error::Malformed { path: missing.to_path_buf(), problem });
    }
    let (with_records, without): (Vec<&Path>, Vec<&Path>) =
        dirs.iter().partition(|dir| dir.join(RECORDS).is_dir());
    let kept: Vec<_> = without.par_iter().map(|dir| (*dir, HostSummary::read(dir))).collect();
    let description = describe(&dirs, &kept)?;
    let (run, slots) = (Arc::new(description.run.clone()), Slots::new(&description));
    let mut judge = Judge::new(Arc::clone(&run));
    judge.add_outside_faults(faults.map(|path| outside::read(path, &run)).transpose()?.unwrap_or_default());

    let mut summaries = Vec::new();
    for dir in with_records {
        if Description::read(dir).is_ok_and(|other| other != description) {
            return Err(of_another_run(dir));
        }
        let nodes = (0..run.nodes.len() as u32).filter(|&node| files::folder(dir, node).is_dir());
        summaries.extend(slots.judge(&run, dir, &nodes.collect::<Vec<_>>()));
    }
    let (this_run, mut shrunk) = (<[u8; 32]>::from(Sha256::digest(to_json(&description))), 0);
    for (dir, host) in kept {
        match host {
            Some(host) if host.run != this_run => return Err(of_another_run(dir)),
            Some(host) => {
                shrunk += usize::from(host.shrunk);
                summaries.extend(host.summaries);
            }
            None => judge.note(format!("{} holds neither records nor a whole summary.", dir.display())),
        }
    }
    let samples = summaries.iter().filter(|summary| summary.sample.is_some()).count();
    judge.note(format!(
        "Every signature that an honest node accepted, sent or served was verified with arkworks, by working it out from \
         the public test keys. A sample of {samples} served aggregates was verified again by pairing."
    ));
    if shrunk > 0 {
        judge.note(format!(
            "{shrunk} hosts gave up detail to keep their summaries small. For their nodes, every timely vote held at \
             two-thirds slot counts as owed, and no overlap is excused."
        ));
    }

    for (duties, keys) in &slots.0 {
        let mut of_slot: Vec<_> = summaries.extract_if(.., |summary| summary.slot == duties.slot()).collect();
        of_slot.par_iter_mut().for_each(|summary| {
            summary.unfold(duties);
            verify_sample(duties, keys, summary);
        });
        judge.add_slot(duties, of_slot);
    }
    let report = judge.finish();
    report.write(dirs[0])?;
    Ok(report)
}

impl Slots {
    fn new(description: &Description) -> Self {
        let duties = description.slots.par_iter().map(|plan| Duties::new(&description.run, plan.clone()));
        Self(
            duties
                .map(|duties| (InteropKeys::new(&duties), duties))
                .map(|(keys, duties)| (duties, keys))
                .collect(),
        )
    }

    fn judge(&self, run: &Arc<Run>, dir: &Path, nodes: &[NodeId]) -> Vec<Summary> {
        let judge_node = |&node: &NodeId| {
            let mut judge = NodeJudge::new(Arc::clone(run), node);
            files::load(dir, run, node, &mut judge);
            self.0.iter().map(move |(duties, keys)| judge.close(duties, keys))
        };
        nodes.par_iter().with_max_len(1).flat_map_iter(judge_node).collect()
    }
}

impl HostSummary {
    fn encode(&self) -> Vec<u8> {
        let plain = postcard::to_stdvec(self).expect("a summary is plain data");
        let mut packer = zstd::bulk::Compressor::new(15).expect("15 is a valid level");
        let packed = packer.include_checksum(true).and_then(|()| packer.compress(&plain));
        [MAGIC, &packed.expect("compressing in memory cannot fail")].concat()
    }

    fn read(dir: &Path) -> Option<Self> {
        let bytes = fs::read(dir.join(SUMMARY)).ok()?;
        postcard::from_bytes(&zstd::decode_all(bytes.strip_prefix(MAGIC)?).ok()?).ok()
    }
}

/// The run's description, from the first folder or summary that has it.
fn describe(dirs: &[&Path], kept: &[(&Path, Option<HostSummary>)]) -> Result<Description, Error> {
    if let Some(dir) = dirs.iter().find(|dir| dir.join("run.json").is_file()) {
        return Description::read(dir);
    }
    let mut copies = kept.iter().filter_map(|(_, host)| host.as_ref()?.description.as_ref());
    copies.find_map(|json| serde_json::from_slice::<Description>(json).ok()?.checked().ok()).ok_or_else(
        || {
            let problem =
                "no run.json here, and no summary that describes the run; add host 0's folder".to_owned();
            Error::Malformed { path: dirs.first().map(PathBuf::from).unwrap_or_default(), problem }
        },
    )
}

fn verify_sample(duties: &Duties, keys: &InteropKeys, summary: &mut Summary) {
    let Some(sample) = summary.sample.take() else { return };
    let (committee, members, signature) = (sample.committee, &sample.members, &sample.signature);
    let fits = duties.committees.get(committee as usize).is_some_and(|seated| seated.has(members));
    let holds = duties.values().get(sample.value as usize).is_some_and(|value| {
        fits && keys.verify_by_pairing(
            duties,
            &Claim { committee, statement: Statement::Vote(value), members, signature },
        )
    });
    let (node, slot, at_ms) = (summary.node, summary.slot, duties.moments.ms_into(duties.moments.end));
    let detail = format!("the aggregate that it served for seats {members:?} fails the pairing check");
    let finding =
        || Finding { clause: Clause::Verifies, node, slot, committee: Some(committee), at_ms, detail };
    summary.verdicts.judge(Clause::Verifies, holds, finding);
}

fn of_another_run(dir: &Path) -> Error {
    Error::Malformed {
        path: dir.to_owned(),
        problem: "this is from another run; give the folders of one run".to_owned(),
    }
}

fn to_json(description: &Description) -> Vec<u8> {
    serde_json::to_vec(description).expect("a description is plain data")
}

fn digest(paths: &[PathBuf]) -> [u8; 32] {
    let mut hash = Sha256::new();
    for mut file in paths.iter().filter_map(|path| fs::File::open(path).ok()) {
        // An unreadable file has already failed the run.
        let _ = std::io::copy(&mut file, &mut hash);
    }
    hash.finalize().into()
}
