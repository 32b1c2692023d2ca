//! Compares a key of the source with what the cluster has under its name.

use anyhow::Result;
use bytes::Bytes;
use skein_client::{Command, Error, Reply};
use skein_data::{StreamId, ValueType};
use skein_rdb::Element;

use super::cluster::{Cluster, is_over_a_limit};
use super::groups::FoundGroups;
use super::marker::marker_of;
use super::pace::Pace;
use crate::replies::{integer, items, parse_score, stream_entry, stream_info};
use crate::staging::{Entry, Spool};
use crate::time::is_same_deadline;

pub(super) enum Found {
    Absent,
    Same,
    Different,
    /// An import has written a part of it, and nothing else is there.
    Unfinished(Checkpoint),
    /// An import has left something else unfinished there.
    Abandoned,
    /// A stream with more groups than a reply can list.
    Unreadable,
}

/// Where to go on with a large collection.
pub(super) struct Checkpoint {
    /// The value of its marker.
    pub mark: Bytes,
    /// How many pieces are there, in the [order of writing](Entry::piece_order).
    pub pieces: usize,
}

enum Overlap {
    Absent,
    Whole,
    /// The cluster has only elements of the source, and among them this many leading pieces.
    Part(usize),
    Other,
    Unreadable,
}

pub(super) struct Comparer<'a> {
    pub cluster: &'a Cluster,
    pub spool: &'a Spool,
    pub pace: &'a Pace,
}

impl Comparer<'_> {
    pub async fn compare(&self, entry: &Entry) -> Result<Found> {
        let read_mark = async || {
            anyhow::Ok(
                self.cluster.read(Command::new("GET").key(marker_of(&entry.name))).await?.into_value()?,
            )
        };
        // A hash is no longer large once enough of its fields have ended.
        let may_be_marked = entry.is_large() || entry.has_timed_fields;
        let mut before = if may_be_marked { read_mark().await? } else { None };
        loop {
            let overlap = match self.overlap(entry).await {
                Ok(Overlap::Absent) => return Ok(Found::Absent),
                // What an interrupted import had left to write has ended. Writing the last piece again removes the marker.
                Ok(Overlap::Whole) if entry.has_timed_fields && before.is_some() => {
                    Ok(Overlap::Part(entry.earlier_pieces.len()))
                }
                Ok(Overlap::Whole) => return Ok(Found::Same),
                Err(error) if !error.downcast_ref().is_some_and(shows_other_value) => return Err(error),
                overlap => overlap,
            };
            // A comparison takes many reads, and counts only if no import has written between them.
            match (read_mark().await?, overlap) {
                (after, _) if after != before => before = after,
                (Some(mark), Ok(Overlap::Part(pieces))) if may_be_marked => {
                    return Ok(Found::Unfinished(Checkpoint { mark, pieces }));
                }
                (None, Ok(Overlap::Unreadable)) => return Ok(Found::Unreadable),
                (Some(_), _) => return Ok(Found::Abandoned),
                (None, _) => return Ok(Found::Different),
            }
        }
    }

    async fn overlap(&self, entry: &Entry) -> Result<Overlap> {
        let ask = async |name| integer(self.cluster.read(Command::new(name).key(&entry.name)).await?);
        let deadline_ms = match ask("PEXPIRETIME").await? {
            -2 => return Ok(Overlap::Absent),
            time_ms => (time_ms >= 0).then_some(time_ms),
        };
        let mut groups = None;
        let length = match entry.value_type() {
            ValueType::String => 1,
            ValueType::List => ask("LLEN").await?,
            ValueType::Set => ask("SCARD").await?,
            ValueType::SortedSet => ask("ZCARD").await?,
            ValueType::Hash if is_same_deadline(deadline_ms, entry.expires_at_ms) => {
                return self.overlap_of_hash(entry).await;
            }
            ValueType::Hash => return Ok(Overlap::Other),
            // Its counters are written with the last of its other elements.
            ValueType::Stream => {
                let groups = match FoundGroups::read(self.cluster, &entry.name).await {
                    Err(error) if error.downcast_ref().is_some_and(is_over_a_limit) => {
                        return Ok(Overlap::Unreadable);
                    }
                    found => groups.insert(found?),
                };
                let others = ask("XLEN").await? + groups.size();
                others + i64::from(others as u64 + 1 == entry.count)
            }
        } as u64;
        if length > entry.count || !is_same_deadline(deadline_ms, entry.expires_at_ms) {
            return Ok(Overlap::Other);
        }
        let (mut matched, mut whole_pieces) = (0, 0);
        for (place, number) in entry.piece_order().into_iter().enumerate() {
            let piece = self.spool.piece(entry, number)?;
            let mut count = self.count_matches(entry, &piece, matched as i64).await?;
            if let Some(groups) = &groups {
                count += groups.count_matches(&piece).await?;
            }
            matched += count as u64;
            whole_pieces += usize::from(count == piece.len() && place == whole_pieces);
            if count < piece.len() && entry.is_ordered() {
                break;
            } else if matched == length {
                return Ok(if length == entry.count { Overlap::Whole } else { Overlap::Part(whole_pieces) });
            }
        }
        Ok(Overlap::Other)
    }

    /// How many elements of a piece the cluster has, besides those of groups. In a list, the piece begins at the index `start`.
    async fn count_matches(&self, entry: &Entry, piece: &[Element], start: i64) -> Result<usize> {
        let on_key = |name| Command::new(name).key(&entry.name);
        let look_up = |name| piece.iter().filter_map(Element::unique_name).fold(on_key(name), Command::arg);
        let command = match entry.value_type() {
            // One byte more shows a longer string.
            ValueType::String => on_key("GETRANGE").integer(0).integer(piece[0].size_bytes() as i64),
            ValueType::List => on_key("LRANGE").integer(start).integer(start + piece.len() as i64 - 1),
            ValueType::Set => look_up("SMISMEMBER"),
            ValueType::SortedSet => look_up("ZMSCORE"),
            ValueType::Hash => unreachable!("a hash is compared by its fields"),
            ValueType::Stream => {
                let first = if let Element::Entry(id, _) = piece[0] { id } else { StreamId::MIN };
                let entries = piece.iter().filter(|element| matches!(element, Element::Entry(..))).count();
                on_key("XRANGE").arg(first.to_string()).arg("+").arg("COUNT").integer(entries.max(1) as i64)
            }
        };
        self.pace.admit(piece).await;
        let mut replies = match self.cluster.read(command).await? {
            string @ Reply::String(_) => vec![string],
            array => items(array)?,
        };
        let others = piece.iter().filter(|element| !matches!(element, Element::Group(..)));
        if let Some(Element::Counters(_)) = piece.last() {
            replies.resize(others.clone().count() - 1, Reply::Nil);
            replies.push(self.cluster.read(Command::new("XINFO").arg("STREAM").key(&entry.name)).await?);
        }
        Ok(others.zip(&replies).filter(|(element, reply)| matches(element, reply)).count())
    }

    /// Fields may end at any time. So the hash's length is read last, when it can only be less than the fields that were found.
    async fn overlap_of_hash(&self, entry: &Entry) -> Result<Overlap> {
        let (order, mut matched, mut whole_pieces) = (entry.piece_order(), 0, 0);
        for (place, &number) in order.iter().enumerate() {
            let piece = self.spool.piece(entry, number)?;
            let Some((count, ended)) = self.count_fields(entry, &piece).await? else {
                return Ok(Overlap::Other);
            };
            matched += count as i64;
            whole_pieces += usize::from(count + ended == piece.len() && place == whole_pieces);
        }
        Ok(match integer(self.cluster.read(Command::new("HLEN").key(&entry.name)).await?)? {
            0 => Overlap::Absent,
            length if length > matched => Overlap::Other,
            _ if whole_pieces == order.len() => Overlap::Whole,
            _ => Overlap::Part(whole_pieces),
        })
    }

    /// How many fields of a piece the cluster has, and how many it lacks because they have ended. `None` if one differs.
    async fn count_fields(&self, entry: &Entry, piece: &[Element]) -> Result<Option<(usize, usize)>> {
        let with_names = |command| piece.iter().filter_map(Element::unique_name).fold(command, Command::arg);
        self.pace.admit(piece).await;
        let values = items(self.cluster.read(with_names(Command::new("HMGET").key(&entry.name))).await?)?;
        let ask = Command::new("HPEXPIRETIME").key(&entry.name).arg("FIELDS").integer(piece.len() as i64);
        let is_too_early =
            |error: &Error| matches!(error, Error::Rejected(text) if text.contains("needs level"));
        let times = match self.cluster.read(with_names(ask)).await {
            Err(error) if error.downcast_ref().is_some_and(is_too_early) => {
                vec![Reply::Integer(-1); piece.len()]
            }
            reply => items(reply?)?,
        };
        let (mut count, mut ended) = (0, 0);
        for ((element, value), time) in piece.iter().zip(&values).zip(times) {
            let own_ms = if let Element::TimedField(.., own_ms) = *element { Some(own_ms) } else { None };
            match integer(time)? {
                ms if ms == -2 || *value == Reply::Nil => {
                    ended += usize::from(self.cluster.clock.may_have_passed(own_ms));
                }
                ms if matches(element, value) && is_same_deadline((ms >= 0).then_some(ms), own_ms) => {
                    count += 1
                }
                _ => return Ok(None),
            }
        }
        Ok(Some((count, ended)))
    }
}

fn matches(element: &Element, reply: &Reply) -> bool {
    match (element, reply) {
        (
            Element::String(own)
            | Element::Item(own)
            | Element::Field(_, own)
            | Element::TimedField(_, own, _),
            Reply::String(found),
        ) => **own == **found,
        (Element::Scored(_, own), Reply::String(found)) => {
            parse_score(found).is_ok_and(|found| found == *own)
        }
        (Element::Member(_), Reply::Integer(1)) => true,
        (Element::Entry(..), _) => {
            stream_entry(reply.clone()).is_ok_and(|(id, words)| Element::Entry(id, words) == *element)
        }
        (Element::Counters(_), _) => {
            stream_info(reply.clone()).is_ok_and(|(found, _)| Element::of_counters(found) == *element)
        }
        _ => false,
    }
}

/// Whether a read has failed because the key has another type, or values far larger than the source's.
pub(super) fn shows_other_value(error: &Error) -> bool {
    is_over_a_limit(error) || matches!(error, Error::Rejected(text) if text.starts_with("WRONGTYPE"))
}
