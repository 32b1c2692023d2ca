//! One shard's part of a transaction, as messages carry it and as the log stores it.

use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use skein_data::{Blob, Cost, Key, Part, Record, ShardId, Sharing, Transaction, Verdict, Warm, Write};

use crate::{Index, Prefetched};

/// A part together with its encoding, which is made once, and then serves for messages and for the log.
#[derive(Clone, Debug)]
pub struct PreparedPart {
    part: Part,
    note: Option<Box<Note>>,
    packed: OnceLock<Packed>,
    /// See [`Part::flushes`].
    flushes: bool,
    /// See [`checked`](Self::checked).
    is_malformed: bool,
    /// Its request is the only one of a client that has no more to send. This field and the next five are sent to the
    /// leader, but not logged.
    pub is_sparse: bool,
    /// Its request has waited for a hot key for so long that it has bypassed the key's window, or it has its turn there.
    pub is_urgent: bool,
    /// The request whose scripts produced it, which a leader may run again.
    pub program: Option<Arc<Transaction>>,
    /// If the request has other parts, this shard may decide it last.
    pub others: Option<Box<OtherParts>>,
    /// The other shard that may do so.
    pub decider: Option<ShardId>,
    /// How large the verdicts may be.
    pub announced: AnnouncedReplies,
    /// The records that this node has prefetched. They are not sent.
    fetched: OnceLock<Prefetched>,
}

/// This may follow a part in its encoding. It is a stored format: add variants only at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Note {
    /// The transaction is shared by the units of a pipeline. A [vote](Packed::with_vote) may follow.
    Shared(Sharing),
    /// Its decider takes [loans](crate::Loan). It needs level 4.
    Lendable,
}

/// The parts that a run of a script has left for the other shards. A later run may replace it only if its own [fit](skein_data::script::fits) them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OtherParts {
    /// In the order of their shards.
    pub parts: Vec<(ShardId, Packed)>,
    /// What the run has used of those shards' data. Their parts check that.
    pub records: Box<[Write]>,
}

impl OtherParts {
    /// Roughly the memory that they take.
    pub fn size_bytes(&self) -> usize {
        let records = self.records.iter().map(|(key, record)| Cost::of(key, record.as_ref()).bytes as usize);
        self.parts.iter().map(|(_, part)| part.len()).chain(records).sum()
    }
}

/// How large the verdicts on a transaction may be. All is 0 unless an earlier attempt had verdicts too large to go
/// unannounced to a shard with small disks; see `delivery/flow/small_disks.rs`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct AnnouncedReplies {
    /// The verdict on this part.
    pub own_bytes: u32,
    /// Those on all other parts together.
    pub others_bytes: u32,
}

/// An encoded part, as the log stores it. A follower decodes it only to apply it, which is off the thread that acks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Packed(pub(crate) Blob);

#[expect(clippy::len_without_is_empty, reason = "no encoding is empty")]
impl Packed {
    fn new(part: &impl Serialize) -> Self {
        Self(match postcard::to_slice(part, &mut [0; 1024]) {
            Ok(bytes) => Blob::new(bytes),
            Err(_) => postcard::to_stdvec(part).expect("a part can be encoded").into(),
        })
    }

    /// Its size in bytes.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// The encoding.
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// The part.
    pub fn unpack(&self) -> Part {
        postcard::from_bytes(&self.0).expect("a checksummed block holds whole parts")
    }

    /// A shared part, followed by the vote of its shard.
    pub fn with_vote(&self, verdict: &Verdict) -> Self {
        let mut bytes = self.0.to_vec();
        crate::encode(verdict, &mut bytes);
        Self(bytes.into())
    }

    /// That vote, if it has one.
    pub fn vote(&self) -> Option<Verdict> {
        postcard::from_bytes(&self.0).ok().map(|(_, _, verdict): (Part, Note, _)| verdict)
    }
}

impl PreparedPart {
    /// Looks up the part's keys for this node's replica, which then need not. `look` reads the store, which must have
    /// applied the log up to `applied` already. If it gives up on a key, so does this, and returns false.
    pub fn fetch(&self, applied: Index, look: impl FnMut(&Key) -> Option<Option<Record>>) -> bool {
        Prefetched::new(&self.part, applied, look).map(|fetched| self.fetched.set(fetched)).is_some()
    }

    /// Warms what it points to. Of the encoding, a drop needs only the counts.
    #[inline]
    pub fn warm_contents(&self, purpose: Warm) {
        purpose.value(&self.part.steps[..]);
        self.fetched().into_iter().for_each(|fetched| fetched.warm(purpose));
        if let Some(packed) = self.packed.get() {
            purpose.counts(packed.bytes());
            if purpose == Warm::ToRead {
                purpose.value(packed.bytes());
            }
        }
    }

    /// The part as another node would decode it.
    pub fn as_received(&self) -> Self {
        Self { fetched: OnceLock::new(), ..self.clone() }.checked()
    }

    /// The same part, unless it fails its [check](Part::check). Then it loses its steps, which could stop whoever looks at them, and must be refused.
    #[inline]
    pub fn checked(self) -> Self {
        if self.check().is_ok() { self } else { Self { is_malformed: true, ..Part::default().into() } }
    }

    /// Whether it has failed to be [checked](Self::checked).
    #[inline]
    pub fn is_malformed(&self) -> bool {
        self.is_malformed
    }

    /// What [`fetch`](Self::fetch) has found.
    pub fn fetched(&self) -> Option<&Prefetched> {
        self.fetched.get()
    }

    fn new(part: Part, packed: OnceLock<Packed>) -> Self {
        Self {
            flushes: part.flushes(),
            is_malformed: false,
            part,
            note: None,
            packed,
            is_sparse: false,
            is_urgent: false,
            program: None,
            others: None,
            decider: None,
            announced: AnnouncedReplies::default(),
            fetched: OnceLock::new(),
        }
    }

    /// The part with this encoding, which may have come from any peer.
    pub fn decode(packed: Packed) -> postcard::Result<Self> {
        let (part, rest) = postcard::take_from_bytes(&packed.0)?;
        let note = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose()?;
        Ok(Self { note, ..Self::new(part, packed.into()) })
    }

    /// Says how the units of a pipeline share its transaction, if they do.
    pub fn set_sharing(&mut self, sharing: Option<Sharing>) {
        (self.note, self.packed) = (sharing.map(|it| Note::Shared(it).into()), OnceLock::new());
    }

    /// See [`set_sharing`](Self::set_sharing).
    #[inline]
    pub fn sharing(&self) -> Option<&Sharing> {
        if let Note::Shared(sharing) = self.note.as_deref()? { Some(sharing) } else { None }
    }

    /// Says that its [decider](Self::decider) takes loans, unless it is shared.
    pub fn allow_loans(&mut self) {
        if self.note.is_none() {
            let mut bytes = self.packed().0.to_vec();
            crate::encode(&Note::Lendable, &mut bytes);
            (self.note, self.packed) = (Some(Note::Lendable.into()), Packed(bytes.into()).into());
        }
    }

    /// The shard to which its own may lend its keys.
    #[inline]
    pub fn borrower(&self) -> Option<ShardId> {
        self.decider.filter(|_| self.is_lendable())
    }

    /// Whether it has a borrower. The log does not say which.
    #[inline]
    pub fn is_lendable(&self) -> bool {
        matches!(self.note.as_deref(), Some(Note::Lendable))
    }

    /// Whether its shard may withdraw some of it.
    #[inline]
    pub fn is_loose(&self) -> bool {
        self.sharing().is_some_and(Sharing::is_loose)
    }

    /// The operation of a step, for a leader to write its [answer](skein_data::Op::answered) into.
    pub fn op_mut(&mut self, at: usize) -> &mut skein_data::Op {
        self.packed = OnceLock::new();
        &mut self.part.steps[at].op
    }

    /// The same request with the steps from a later run of its scripts.
    pub fn with_steps_of(&self, part: Part) -> Self {
        Self {
            note: self.note.clone(),
            is_sparse: self.is_sparse,
            program: self.program.clone(),
            announced: self.announced,
            ..part.into()
        }
    }

    /// The request whose scripts produced it, if this shard may run them again.
    pub fn program(&self) -> Option<&Arc<Transaction>> {
        self.program.as_ref()
    }

    /// Whether its request is marked as sparse.
    pub fn is_sparse(&self) -> bool {
        self.is_sparse
    }

    /// As [`Part::flushes`], without going through the steps.
    pub fn flushes(&self) -> bool {
        self.flushes
    }

    /// Its encoding.
    pub fn packed(&self) -> &Packed {
        self.packed.get_or_init(|| match &self.note {
            None => Packed::new(&self.part),
            Some(note) => Packed::new(&(&self.part, note)),
        })
    }

    /// Its encoding without the units that make it [loose](Self::is_loose). No leader that finds this in its log can withdraw from it.
    #[inline]
    pub fn packed_whole(&self) -> Packed {
        match self.is_loose() {
            true => Packed::new(&(&self.part, Note::Shared(Sharing::default()))),
            false => self.packed().clone(),
        }
    }
}

impl From<Part> for PreparedPart {
    fn from(part: Part) -> Self {
        Self::new(part, OnceLock::new())
    }
}

impl From<&Packed> for PreparedPart {
    fn from(packed: &Packed) -> Self {
        Self::decode(packed.clone()).expect("a checksummed block holds whole parts")
    }
}

impl PartialEq for PreparedPart {
    fn eq(&self, other: &Self) -> bool {
        self.packed() == other.packed()
    }
}

impl Eq for PreparedPart {}

impl Hash for PreparedPart {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.packed().hash(state);
    }
}

impl Deref for PreparedPart {
    type Target = Part;

    fn deref(&self) -> &Part {
        &self.part
    }
}

impl Serialize for PreparedPart {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { is_sparse, is_urgent, program, others, decider, announced, .. } = self;
        (is_sparse, is_urgent, program, others, decider, announced, self.packed()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PreparedPart {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (is_sparse, is_urgent, program, others, decider, announced, packed) =
            <(bool, bool, _, _, _, _, Packed)>::deserialize(deserializer)?;
        let part = Self::decode(packed).map_err(de::Error::custom)?;
        Ok(Self { is_sparse, is_urgent, program, others, decider, announced, ..part }.checked())
    }
}

#[cfg(test)]
mod tests {
    use skein_data::{Op, Step};

    use super::*;

    #[test]
    fn notes_keep_their_encoding() {
        let step = Step { position: 7, key: Key::data("k"), op: Op::Get };
        let (plain, vote) = (Part { steps: vec![step], ..Part::default() }, Verdict::Yes(Vec::new()));
        let mut part = PreparedPart::from(plain.clone());
        let plain_bytes = part.packed().len();
        let mut sharing = Sharing::of(&[(4, &plain), (5, &plain)], &[7]).remove(0);
        sharing.fates.insert(4, [4, 6][..].into());
        part.set_sharing(Some(sharing.clone()));
        let voted = part.packed().with_vote(&vote);
        assert_eq!(voted.bytes()[plain_bytes..], [0, 1, 7, 0, 1, 1, 4, 1, 4, 2, 4, 6, 0, 0]);
        assert_eq!(PreparedPart::from(&voted).sharing(), Some(&sharing));
        assert_eq!((part.packed().vote(), voted.vote()), (None, Some(vote)));
    }

    #[test]
    fn a_malformed_part_arrives_without_its_steps() {
        let steps = vec![Step { position: 0, key: Key::all(), op: Op::Exists }];
        let sent = postcard::to_stdvec(&PreparedPart::from(Part { steps, ..Part::default() })).unwrap();
        let received: PreparedPart = postcard::from_bytes(&sent).unwrap();
        assert!(received.is_malformed() && received.lookups().next().is_none());
    }

    #[test]
    fn a_run_of_steps_on_a_long_key_is_encoded_with_one_copy_of_it() {
        let [first, second] = [b'a', b'b'].map(|byte| vec![byte; 4_000]);
        let keys =
            [Key::data(first.clone()), Key::token(first), Key::data(second), Key::data("short".to_owned())];
        let keys = keys.iter().flat_map(|key| std::iter::repeat_n(key.clone(), 100));
        let steps = (0..).zip(keys).map(|(position, key)| Step { position, key, op: Op::Get }).collect();
        let share = PreparedPart::from(Part { steps, ..Part::default() });
        assert!(share.packed().len() < 4 * 4_000, "{} bytes", share.packed().len());
        assert_eq!(share.packed().unpack(), share.part);
    }
}
