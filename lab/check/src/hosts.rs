//! Judging a real run from its folders: the records of one machine, or the summaries of many.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, fs};

use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::clause::{Clause, Finding};
use crate::files::{self, Description, RECORDS, SUMMARY};
use crate::packing::{Detail, Packed, Sides};
use crate::record::{NodeId, Run};
use crate::{Claim, Duties, Error, InteropKeys, Judge, NodeJudge, Report, Statement, Summary, outside};

/// Changes with the layout of [`HostSummary`].
const MAGIC: &[u8] = b"sealcast summary 4\n";
/// What all hosts' summaries of a run take together unless told otherwise, besides the copies of its description.
pub const SUMMARIES_MIB: f64 = 60.0;
const MIB: f64 = (1 << 20) as f64;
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
    /// The size for all hosts' summaries at which this one would have kept every detail.
    exact_mib: f64,
    /// Each slot's [`Packed`] summaries, compressed.
    slots: Vec<Vec<u8>>,
}

/// What came of summarising a host.
#[derive(Debug)]
pub struct HandedIn {
    /// The summary's file.
    pub path: PathBuf,
    /// Examples of what was broken at this host.
    pub findings: Vec<Finding>,
    /// If it gave up detail, the size for all hosts' summaries at which it would not have.
    pub needs_mib: Option<f64>,
}

impl fmt::Display for HandedIn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "wrote {}", self.path.display())?;
        self.needs_mib
            .map_or(Ok(()), |mib| write!(f, ", without some detail; `--summaries-mib {mib}` keeps it all"))
    }
}

/// Every slot's committees and verifier.
struct Slots(Vec<(Duties, InteropKeys)>);

/// Judges the records of one host's nodes, and writes all that the other hosts need to `DIR/summary.bin`.
/// That takes an equal share of `all_mib`, or as little more as it can.
pub fn summarise_host(dir: &Path, host: u32, all_mib: f64) -> Result<HandedIn, Error> {
    let description = Description::read(dir)?;
    let (run, slots) = (Arc::new(description.run.clone()), Slots::new(&description));
    let nodes: Vec<NodeId> =
        (0..).zip(&run.nodes).filter(|(_, node)| node.host == host).map(|(id, _)| id).collect();
    let mut whole = slots.judge(&run, dir, &nodes);
    // Delivery is not judged in the warm-up.
    whole
        .iter_mut()
        .filter(|summary| summary.slot < run.first_scored_slot())
        .for_each(|it| (it.duties, it.waits) = Default::default());
    let findings = whole.iter().flat_map(|summary| summary.verdicts.findings.clone()).collect();
    let hosts = run.hosts.len().max(1) as f64;
    let (packed, exact) = slots.pack(&run, &whole, (all_mib * MIB / hosts) as usize);
    let (json, exact_mib) = (to_json(&description), exact as f64 * hosts / MIB);
    let kept = HostSummary {
        run: Sha256::digest(&json).into(),
        description: (host < 3 || host.is_multiple_of(DESCRIBED_EVERY)).then_some(json),
        records: nodes.iter().map(|&node| (node, digest(&files::paths(dir, node)))).collect(),
        exact_mib,
        slots: packed,
    };
    let path = dir.join(SUMMARY);
    fs::write(&path, [MAGIC, &compress(&kept)].concat()).map_err(Error::io(&path))?;
    Ok(HandedIn { path, findings, needs_mib: (exact_mib > all_mib).then_some(exact_mib.ceil()) })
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
    let (this_run, mut hosts) = (<[u8; 32]>::from(Sha256::digest(to_json(&description))), Vec::new());
    for (dir, host) in kept {
        match host {
            Some(host) if host.run != this_run => return Err(of_another_run(dir)),
            Some(host) => hosts.push(host),
            None => judge.note(format!("{} holds neither records nor a whole summary.", dir.display())),
        }
    }

    let (mut samples, mut shrunk) = (0, 0);
    for (index, (duties, keys)) in slots.0.iter().enumerate() {
        let packed: Vec<Packed> =
            hosts.par_iter().filter_map(|it| decompress(it.slots.get(index)?)).collect();
        shrunk += usize::from(packed.iter().any(|packed| packed.detail != Detail::ALL));
        let sides = Sides::new(&run, duties);
        let mut of_slot: Vec<_> = summaries.extract_if(.., |summary| summary.slot == duties.slot()).collect();
        of_slot.par_extend(packed.into_par_iter().flat_map_iter(|packed| packed.unpack(&sides)));
        samples += of_slot.iter().filter(|summary| summary.sample.is_some()).count();
        of_slot.par_iter_mut().for_each(|summary| verify_sample(duties, keys, summary));
        judge.add_slot(duties, of_slot);
    }
    judge.note(format!(
        "Every signature that an honest node accepted, sent or served was verified with arkworks, by working it out from \
         the public test keys. A sample of {samples} served aggregates was verified again by pairing."
    ));
    if shrunk > 0 {
        let needed = hosts.iter().map(|host| host.exact_mib.ceil()).fold(0.0, f64::max);
        judge.note(format!(
            "In {shrunk} slots hosts gave up detail to keep their summaries small. Figures are exact unless they say \
             \"at most\" or \"at least\". `--summaries-mib {needed}` would have kept everything."
        ));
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

    /// Packs each slot, and takes detail from the largest until all fit in `room` bytes. Returns them, and the room
    /// that every detail would have needed.
    fn pack(&self, run: &Run, summaries: &[Summary], room: usize) -> (Vec<Vec<u8>>, usize) {
        let sides: Vec<_> = self.0.par_iter().map(|(duties, _)| Sides::new(run, duties)).collect();
        let pack = |index: usize, level: usize| {
            let of_slot = summaries.iter().filter(|summary| summary.slot == self.0[index].0.slot());
            compress(&Packed::new(&sides[index], of_slot.cloned().collect(), Detail::LEVELS[level]))
        };
        let mut packed: Vec<_> = (0..sides.len()).into_par_iter().map(|index| pack(index, 0)).collect();
        let size = |packed: &[Vec<u8>]| packed.iter().map(Vec::len).sum::<usize>();
        let exact = size(&packed);
        // No slot loses what decides a verdict while another still has lesser detail to give.
        for level in 1..Detail::LEVELS.len() {
            let mut largest_last: Vec<_> = (0..packed.len()).collect();
            largest_last.sort_by_key(|index| packed[*index].len());
            while size(&packed) > room
                && let Some(index) = largest_last.pop()
            {
                let smaller = Some(pack(index, level)).filter(|less| less.len() < packed[index].len());
                smaller.into_iter().for_each(|smaller| packed[index] = smaller);
            }
        }
        (packed, exact)
    }
}

impl HostSummary {
    fn read(dir: &Path) -> Option<Self> {
        decompress(fs::read(dir.join(SUMMARY)).ok()?.strip_prefix(MAGIC)?)
    }
}

fn compress(value: &impl Serialize) -> Vec<u8> {
    let plain = postcard::to_stdvec(value).expect("a summary is plain data");
    let mut packer = zstd::bulk::Compressor::new(15).expect("15 is a valid level");
    let packed = packer.include_checksum(true).and_then(|()| packer.compress(&plain));
    packed.expect("compressing in memory cannot fail")
}

fn decompress<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(&zstd::decode_all(bytes).ok()?).ok()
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
