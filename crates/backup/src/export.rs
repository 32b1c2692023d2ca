//! Printing all keys of one moment, from a backup in a temporary folder.

use std::io::Write;

use anyhow::{Context, Result, bail};
use skein_cluster::RemoteCluster;
use skein_data::{
    Glob, HashOp, Key, ListOp, Op, Output, Part, RangeQuery, Record, Records, SetOp, SortedSetOp, Space,
    Span, Step, StreamContents, StreamId, StreamOp, TokenWindow, Value, ValueType, Verdict, certify,
};
use skein_import::json::Export;
use skein_rdb::Element;

use crate::backup::Backup;
use crate::place::Place;
use crate::progress::Progress;
use crate::replay::{Cut, PieceRows, Replay};

/// How many elements are read from a collection at a time, unless they are too large for that.
const ELEMENTS_AT_ONCE: u32 = 1_024;

/// Writes a [line](skein_import::json) for each key that matches, as it was at a mark.
pub async fn export(
    cluster: &RemoteCluster,
    pattern: Option<&Glob>,
    out: impl Write,
    progress: Progress,
) -> Result<()> {
    let folder = tempfile::Builder::new().prefix("skein-export").tempdir();
    let folder = folder.context("cannot make a temporary folder; TMPDIR can name another place for it")?;
    let place = Place::create(&folder.path().join("backup").to_string_lossy())?;
    let chain = Backup::new(cluster, place.clone(), progress.clone()).await?.run(None).await?.chain;
    let replay = Replay::new(&place, &chain, Cut::At(chain.last), &progress).await?;
    // The collections of one slot, with their pages.
    let (mut collections, mut last_slot) = (Records::new(), 0);
    let mut out = Export::new(out);
    for &piece in &replay.pieces {
        let mut rows = PieceRows::new(replay.clone(), piece);
        while let Some(batch) = rows.next().await? {
            for (slot, key, record) in batch {
                if slot != std::mem::replace(&mut last_slot, slot) {
                    write_collections(&std::mem::take(&mut collections), &mut out)?;
                }
                let has_ended = record.deadline_ms.is_some_and(|ms| replay.has_passed(slot, ms));
                if key.space == Space::Token
                    || has_ended
                    || pattern.is_some_and(|it| !it.matches(key.owner()))
                {
                    continue;
                }
                match record.string().filter(|_| key.space == Space::Data) {
                    Some(value) => {
                        out.write_key(&key.name, [Element::String(value.clone())], deadline(&record))?
                    }
                    None => _ = collections.insert(key, record),
                }
            }
        }
    }
    write_collections(&collections, &mut out)?;
    Ok(out.finish()?)
}

fn deadline(record: &Record) -> Option<i64> {
    record.deadline_ms.map(|ms| ms.try_into().unwrap_or(i64::MAX))
}

fn write_collections(records: &Records, out: &mut Export<impl Write>) -> Result<()> {
    for (key, record) in records.iter().filter(|(key, _)| key.space == Space::Data) {
        let elements =
            Collection { key, records }.elements(record).with_context(|| format!("cannot read {key:?}"))?;
        out.write_key(&key.name, elements, deadline(record))?;
    }
    Ok(())
}

/// It is read by the same steps that a shard would run.
struct Collection<'a> {
    key: &'a Key,
    records: &'a Records,
}

impl Collection<'_> {
    /// The output of the operation for as many elements as fit in one.
    fn read<T: Into<Op>>(&self, op: impl Fn(u32) -> T) -> Result<Output> {
        let mut count = ELEMENTS_AT_ONCE;
        loop {
            let steps = vec![Step { position: 0, key: self.key.clone(), op: op(count).into() }];
            match certify(&Part { steps, ..Part::default() }, TokenWindow::default(), self.records) {
                Verdict::Yes(mut outputs) => {
                    return Ok(outputs.pop().map_or(Output::Nil, |(_, output)| output));
                }
                verdict if count == 1 => bail!("{verdict:?}"),
                _ => count /= 4,
            }
        }
    }

    fn elements(&self, record: &Record) -> Result<Vec<Element>> {
        let (kind, mut all, mut cursor, mut last_id) = (record.value.kind(), Vec::new(), 0, StreamId::MIN);
        loop {
            let done = all.len();
            let (first, last) = (done as i64, |count| done as i64 + i64::from(count) - 1);
            match kind {
                ValueType::List => all.extend(
                    self.read(|count| ListOp::Range(first, last(count)))?
                        .elements()
                        .into_iter()
                        .map(Element::Item),
                ),
                ValueType::SortedSet => {
                    let range =
                        |count| RangeQuery { span: Span::Indexes(first, last(count)), ..RangeQuery::ALL };
                    let members = self.read(|count| SortedSetOp::Range(range(count)))?.scored_members();
                    all.extend(members.into_iter().map(|(score, member)| Element::Scored(member, score)));
                }
                ValueType::Stream => {
                    let (info, some) = (
                        self.read(|_| StreamOp::Info)?,
                        self.read(|count| StreamOp::after(last_id, count.into()))?,
                    );
                    let stream = StreamContents::from_outputs(&info, &some).context("it is no stream")?;
                    let Some(&(id, _)) = stream.entries.last() else {
                        let Value::Stream(header) = &record.value else { bail!("it is no stream") };
                        let groups =
                            header.groups(self.key, self.records).context("its groups are missing")?;
                        all.extend(groups.into_iter().flat_map(Element::of_group));
                        all.push(Element::Counters(stream.counters));
                        return Ok(all);
                    };
                    last_id = id;
                    all.extend(stream.entries.into_iter().map(|(id, words)| Element::Entry(id, words)));
                }
                _ => {
                    let is_set = kind == ValueType::Set;
                    let scan = |count| match is_set {
                        true => Op::from(SetOp::Scan { cursor, count }),
                        false => HashOp::Scan { cursor, count }.into(),
                    };
                    let Output::Fields { next, fields } = self.read(scan)? else { bail!("it has no fields") };
                    let element = |(name, value)| {
                        if is_set { Element::Member(name) } else { Element::Field(name, value) }
                    };
                    all.extend(fields.into_iter().map(element));
                    cursor = next;
                    if cursor == 0 {
                        return Ok(all);
                    }
                }
            }
            if all.len() == done && cursor == 0 {
                return Ok(all);
            }
        }
    }
}
