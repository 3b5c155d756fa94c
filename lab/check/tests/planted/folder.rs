//! A story as files on disk.

use sealcast_check::files::{self, Stream, Writer};
use sealcast_check::record::*;
use tempfile::TempDir;

use crate::story::{BUILDER, Story};

/// Writes the records of the chosen nodes as a launcher and its nodes would.
pub(crate) fn write(story: &mut Story, nodes: impl Fn(NodeId) -> bool) -> TempDir {
    story.read();
    story.records.sort_by_key(|(_, record)| record.at);
    let dir = TempDir::new().unwrap();
    files::write_run(dir.path(), &story.run, std::slice::from_ref(&story.plan)).unwrap();
    for node in (0..=BUILDER).filter(|&node| nodes(node)) {
        let create = |stream| Writer::create(dir.path(), node, stream).unwrap();
        let (mut outside, mut trace) = (create(Stream::Outside), None);
        for (_, record) in story.records.iter().filter(|(of, _)| *of == node) {
            match record.entry {
                Entry::Process(Process::Started) => trace = Some(create(Stream::Trace)),
                Entry::Process(Process::Killed) => trace = None,
                _ => {}
            }
            let is_traced = matches!(
                record.entry,
                Entry::Duty { .. } | Entry::Verified { .. } | Entry::Link { .. } | Entry::Signer(_)
            );
            if is_traced { trace.as_mut().unwrap() } else { &mut outside }.write(record).unwrap();
        }
        trace.into_iter().chain([outside]).for_each(|writer| writer.finish().unwrap());
    }
    dir
}
