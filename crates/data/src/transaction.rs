//! A whole transaction, and the part of it that one shard sees.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::eval::Eval;
use crate::expected::Expected;
use crate::limits::{MAX_OUTPUT_BYTES, MAX_PART_WHEN_FULL_BYTES};
use crate::op::Listing;
use crate::step::LONG_KEY_BYTES;
use crate::{
    Databases, ExpiryOp, Key, KeySource, Op, Precision, ShardId, SlotMap, Space, Step, Subject, Token,
};

/// What a client asks for, to be done atomically.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Transaction {
    /// The steps, in the order in which they run.
    #[serde(with = "crate::step")]
    pub steps: Vec<Step>,
    /// The token under which the answer is saved, or whose answer is asked for.
    pub token: Option<Token>,
}

/// All that one shard sees of a transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Part {
    /// The steps on this shard's keys.
    #[serde(with = "crate::step")]
    pub steps: Vec<Step>,
    /// The token, if it lives on this shard.
    pub token: Option<Token>,
    /// Its share of [`MAX_OUTPUT_BYTES`], if and only if there are other parts. Every destination logs the outputs of all.
    /// It is 0 if no part can output a value.
    pub output_quota_bytes: Option<u32>,
    /// There are other parts, and neither they nor this one can change anything. A part that
    /// [takes a snapshot](Self::takes_snapshot) is treated so even if it is the only one, since it needs a place in the log.
    pub is_cross_shard_read: bool,
}

impl From<Transaction> for Part {
    fn from(Transaction { steps, token }: Transaction) -> Self {
        Self { steps, token, output_quota_bytes: None, is_cross_shard_read: false }
    }
}

impl Part {
    /// The keys that running the part reads, each with its index for [`Part::key`]. A plain overwrite reads nothing.
    pub fn lookups(&self) -> impl Iterator<Item = (usize, &Key)> {
        let steps = self.steps.iter().enumerate().filter_map(|(at, step)| Some((at, step.lookup()?)));
        steps.chain(self.token.iter().map(|token| (self.steps.len(), &token.key)))
    }

    /// The keys and tokens that it locks, some perhaps more than once.
    pub fn claimed_keys(&self) -> impl Iterator<Item = &Key> {
        let steps = self.steps.iter().filter(|step| step.op.uses_key() && step.key.space != Space::All);
        steps.map(|step| &step.key).chain(self.token.iter().map(|token| &token.key))
    }

    /// Whether all its steps and its token go to `shard` under this map.
    pub fn is_for(&self, shard: ShardId, slots: &SlotMap) -> bool {
        self.steps.iter().all(|step| step.shards(slots).contains(&shard))
            && self.token.iter().all(|token| slots.shard_of(&token.key) == shard)
    }

    /// The key of the step at this index. The index after the last step stands for the token.
    #[inline]
    pub fn key(&self, at: usize) -> &Key {
        match self.steps.get(at) {
            Some(step) => &step.key,
            None => &self.token.as_ref().expect("only a token comes after the steps").key,
        }
    }

    /// Whether a shard whose disks are full may log it. It must store nothing, not even a token, and be small. So must its
    /// verdict, and those of the other parts.
    pub fn is_allowed_when_full(&self) -> bool {
        // Expiring is exempt, for it happens once to each key, and other requests wait for it.
        let expires = |op: &Op| matches!(op, Op::Expiry(op) if matches!(**op, ExpiryOp::Expire(_)));
        let sizes = self.steps.iter().filter(|step| !expires(&step.op)).map(Step::payload_bytes);
        self.token.is_none()
            && self.output_quota_bytes.is_none_or(|bytes| bytes == 0)
            && self.steps.iter().all(|step| !step.op.traits().moves_value)
            && sizes.sum::<usize>() <= MAX_PART_WHEN_FULL_BYTES
    }

    /// Whether it only reads, removes, or changes deadlines. It may have a token.
    pub fn adds_no_data(&self) -> bool {
        !self.steps.iter().any(|step| step.op.traits().adds_data)
    }

    /// How closely it can show that the shard's time has reached some value, if at all. Finding a key alive shows only that
    /// the time has not, and a key is found gone only after a part that has shown it.
    pub fn shows_time(&self) -> Option<Precision> {
        let shows = |(at, step): (usize, &Step)| match step.expiry_op()? {
            // Logs of disk format 10 have it for `TTL` and `PTTL` too.
            ExpiryOp::Left => match self.steps.get(at + 1).map(|next| &next.op) {
                Some(Op::Expect(expected)) if !matches!(expected, Expected::Left { .. }) => None,
                _ => Some(Precision::Millis),
            },
            _ => step.shows_time(),
        };
        self.steps.iter().enumerate().filter_map(shows).max()
    }

    /// Its steps for `KEYS`. Only a run that is bound to be stale has any behind other steps, and those do not count.
    #[inline]
    pub fn listings(&self) -> impl Iterator<Item = (&Key, &Listing)> {
        self.steps.iter().map_while(|step| match &step.op {
            Op::Listing(listing) => Some((&step.key, &**listing)),
            _ => None,
        })
    }

    /// Whether it has a [check](Listing::checked) of a list of keys.
    #[inline]
    pub fn has_listed_keys(&self) -> bool {
        self.listings().any(|(_, listing)| listing.checked().is_some())
    }

    /// Whether it removes all keys of a database, and so conflicts with everything on its shard.
    pub fn flushes(&self) -> bool {
        self.steps.iter().any(|step| step.op.flushes())
    }

    /// The databases that it flushes.
    pub fn flushed(&self) -> Databases {
        self.steps.iter().filter(|step| step.op.flushes()).map(|step| step.key.database).collect()
    }
}

impl Step {
    /// The `KEYS` of its script, if it has one. Its own key names the database in which that begins.
    pub fn declared_keys(&self) -> impl Iterator<Item = Key> {
        let names = if let Op::Eval(eval) = &self.op { &eval.words[..eval.keys] } else { &[] };
        names.iter().map(|name| self.key.database.key(name.clone()))
    }

    /// Its key, if running it reads that.
    #[inline]
    pub fn lookup(&self) -> Option<&Key> {
        self.op.traits().looks_up.then_some(&self.key)
    }

    /// See [`Part::shows_time`]. A step that gives a lifetime shows the time in the deadline.
    #[inline]
    pub fn shows_time(&self) -> Option<Precision> {
        match self.expiry_op()? {
            ExpiryOp::Pttl => Some(Precision::Millis),
            ExpiryOp::Ttl => Some(Precision::Seconds),
            ExpiryOp::Expire(_) | ExpiryOp::Limit(..) => Some(Precision::Bound),
            ExpiryOp::Set { deadline, .. } => deadline.map(|_| Precision::Bound),
            ExpiryOp::Left | ExpiryOp::Persist | ExpiryOp::Seeded(..) => None,
            ExpiryOp::UnixTime | ExpiryOp::ExpireTime | ExpiryOp::PinnedUnixTime(_) => None,
        }
    }

    /// Its operation, if that has to do with a deadline.
    #[inline]
    pub fn expiry_op(&self) -> Option<&ExpiryOp> {
        self.op.on_deadline()
    }

    pub(crate) fn payload_bytes(&self) -> usize {
        self.key.name.len() + self.op.payload_bytes()
    }

    /// Whether it flushes database 0, and so goes to every shard.
    pub fn flushes_every_shard(&self) -> bool {
        self.op.flushes() && self.key.database.is_zero()
    }

    fn shards(&self, slots: &SlotMap) -> Vec<ShardId> {
        match &self.op {
            Op::Control(control) => control.shards(),
            _ if self.flushes_every_shard() => slots.active().collect(),
            op if op.traits().subject == Subject::KeyOrAll && self.key.space == Space::All => {
                slots.active().collect()
            }
            Op::Walk(walk) if walk.source == KeySource::NewSnapshot => walk.shards(slots),
            Op::Walk(walk) => vec![slots.owner(walk.slot())],
            _ => vec![slots.shard_of(&self.key)],
        }
    }
}

impl Transaction {
    /// Whether the transaction can change anything.
    pub fn writes(&self) -> bool {
        self.token.is_some() || self.steps.iter().any(|step| step.op.writes())
    }

    /// Its scripts. If it has any, they must be run before it can be sent.
    pub fn scripts(&self) -> impl Iterator<Item = &Eval> {
        self.steps.iter().filter_map(|step| if let Op::Eval(eval) = &step.op { Some(&**eval) } else { None })
    }

    /// Roughly the memory that the transaction takes.
    pub fn size_bytes(&self) -> usize {
        let payloads = self.steps.iter().map(Step::payload_bytes);
        size_of::<Self>() + size_of_val(&self.steps[..]) + payloads.sum::<usize>()
    }

    /// The transaction that has been [split](Self::split) into these parts. If there are several, its positions must never fall from
    /// one step to the next, but for guards and tokens. So it must not be a run of scripts, whose endings have lower positions than their calls.
    pub fn join(parts: impl ExactSizeIterator<Item = Part>) -> Self {
        let (mut whole, has_several) = (Self::default(), parts.len() > 1);
        for (at, Part { steps, token, .. }) in parts.enumerate() {
            // Every part has each step on all keys of database 0.
            whole
                .steps
                .extend(steps.into_iter().filter(|step| at == 0 || step.key.section() != Space::All.into()));
            whole.token = whole.token.or(token);
        }
        if has_several {
            whole.steps.sort_by_key(|step| step.position);
        }
        whole
    }

    /// Splits the transaction into one part for each shard that it touches, in shard order.
    pub fn split(self, slots: &SlotMap) -> SmallVec<[(ShardId, Part); 2]> {
        let mut parts = SmallVec::<[(ShardId, Part); 2]>::new();
        let mut steps = self.steps;
        if steps.iter().any(|step| step.key.space == Space::All) {
            for step in steps {
                for shard in step.shards(slots) {
                    part_for(&mut parts, shard).steps.push(step.clone());
                }
            }
        } else if let Some(first) = steps.first().map(|step| slots.shard_of(&step.key)) {
            // Most steps, and often all, go where the first one does. Those stay where they are.
            let mut shards = SmallVec::<[ShardId; 8]>::new();
            let mut last_long_key: Option<(Key, ShardId)> = None;
            let elsewhere = |step: &mut Step| {
                // Thousands of steps can share one long key, and comparing it is far cheaper than its CRC.
                let key = &step.key;
                let shard = match &last_long_key {
                    _ if key.name.len() < LONG_KEY_BYTES => slots.shard_of(key),
                    Some((last, shard)) if last == key => *shard,
                    _ => last_long_key.insert((key.clone(), slots.shard_of(key))).1,
                };
                shards.extend((shard != first).then_some(shard));
                shard != first
            };
            let moved: Vec<_> = steps.extract_if(1.., elsewhere).collect();
            part_for(&mut parts, first).steps = steps;
            moved
                .into_iter()
                .zip(shards)
                .for_each(|(step, shard)| part_for(&mut parts, shard).steps.push(step));
        }
        if let Some(token) = self.token {
            let shard = slots.shard_of(&token.key);
            part_for(&mut parts, shard).token = Some(token);
        }
        if parts.len() > 1 {
            // The verdict on a batch counts against the quota as a whole.
            let outputs_values = parts[0].1.is_batch()
                || parts.iter().flat_map(|(_, part)| &part.steps).any(|step| step.op.traits().outputs_value);
            let output_quota_bytes =
                Some(if outputs_values { (MAX_OUTPUT_BYTES / parts.len()) as u32 } else { 0 });
            let writes = |part: &Part| part.token.is_some() || part.steps.iter().any(|step| step.op.writes());
            let only_reads = !parts.iter().any(|(_, part)| writes(part));
            for (_, part) in &mut parts {
                (part.output_quota_bytes, part.is_cross_shard_read) = (output_quota_bytes, only_reads);
            }
        } else if let [(_, part)] = &mut parts[..] {
            part.is_cross_shard_read =
                part.takes_snapshot().is_some() || part.control().is_some_and(|it| it.is_mark());
        }
        parts
    }
}

fn part_for(parts: &mut SmallVec<[(ShardId, Part); 2]>, shard: ShardId) -> &mut Part {
    let at = parts.binary_search_by_key(&shard, |(shard, _)| *shard).unwrap_or_else(|at| {
        parts.insert(at, (shard, Part::default()));
        at
    });
    &mut parts[at].1
}
