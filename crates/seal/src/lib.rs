//! A note in the machine's memory, by which a restarted node proves that its disk is current.
//!
//! A disk may be an old copy, and nothing on it can tell. But a copy does not carry the memory of the machine, which outlives a
//! process. So every frame of the log has a [`Stamp`], and the **seal** names that of the last one. A process that finds it on
//! its disk **resumes**: it has all that the former one had saved, and keeps that one's epoch.
//!
//! The seal cannot show that no copy of the disk has run elsewhere, and need not. A copy takes a higher epoch, which shuts out the
//! resumed process just as it would a paused one. `journal/seals.md` has the argument.
//!
//! The log keeps the stamps up to date, and the replica says when the seal is [set or erased](Seal::set).

mod attachment;
mod file;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use skein_format::{Epoch, KeptSeal, MAX_REPLICAS, SealClaim};

use self::file::Mapping;
pub use self::file::{default_folder, path_in, prepare_folder};

/// Identifies one frame among those of all logs.
pub type Stamp = u64;

/// The stamp of a frame that has none. No seal fits it.
pub const NO_STAMP: Stamp = 0;

/// The first word of a seal that is set. Another layout needs another value, unless it only appends words.
const SET: u64 = u64::from_le_bytes(*b"skeinse2");

/// What a seal is good for, as hashes. A start that differs in any of them erases it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Binding {
    /// The cluster and the node.
    pub owner: u64,
    /// The kernel's boot and the seal's own file, so that no copy of the seal counts, even in its place.
    pub memory: u64,
    /// The data folder, and the attachment of its volume to this machine.
    pub volume: u64,
}

/// A seal's layout. A process may die between any two stores.
#[derive(Debug, Default)]
#[repr(C)]
struct Words {
    state: AtomicU64,
    /// The stamps of the last save that has ended, and of the last that has begun.
    done: AtomicU64,
    pending: AtomicU64,
    epoch: [AtomicU64; 3],
    binding: [AtomicU64; 3],
    /// The name of the seal that each peer has left here, or 0.
    kept: [AtomicU64; MAX_REPLICAS],
    /// The [`Binding::memory`] of the words that follow. An earlier release may bind those above anew, and leave these.
    handovers_memory: AtomicU64,
    /// The rest of each [`KeptSeal`].
    tickets: [AtomicU64; MAX_REPLICAS],
    returned_to: [AtomicU64; MAX_REPLICAS],
    /// A [`SealClaim`], unless the first is 0.
    claim: [AtomicU64; 2],
}

#[derive(Clone, Debug)]
enum Memory {
    Private(Arc<Words>),
    Mapped(Arc<Mapping>),
}

/// A process's handle on a seal. The default one is in its own memory, so no other process resumes on it.
#[derive(Clone, Debug)]
pub struct Seal {
    memory: Memory,
    binding: Binding,
}

impl Default for Seal {
    fn default() -> Self {
        Self { memory: Memory::Private(Arc::default()), binding: Binding::default() }
    }
}

impl Seal {
    /// The same memory, as a later start in these surroundings finds it.
    pub fn seen_from(&self, binding: Binding) -> Self {
        Self { memory: self.memory.clone(), binding }
    }

    /// Holds the seal against the disk that a process starts on, whose last frame is durable and has the stamp `found`.
    ///
    /// Returns the epoch with which the process resumes. Otherwise it erases the seal.
    pub fn check(&self, found: Stamp, is_complete: bool) -> Option<Epoch> {
        let (words, Binding { owner, memory, volume }) = (self.words(), self.binding);
        let [its_owner, its_memory, its_volume] = load(&words.binding);
        let is_bound = owner == its_owner && memory == its_memory && volume == its_volume;
        let is_current = found == words.done.load(SeqCst) || found == words.pending.load(SeqCst);
        if !(is_bound && is_complete && found != NO_STAMP && is_current) {
            self.set(None);
            self.set_claim(None);
        }
        // The seals of peers do not depend on this node's disk. But a copy of this memory may have one that has since been returned.
        if [owner, memory] != [its_owner, its_memory] {
            store(words.kept.each_ref(), [0; MAX_REPLICAS]);
        }
        if [owner, memory] != [its_owner, words.handovers_memory.load(SeqCst)] {
            self.forget_handovers();
            words.handovers_memory.store(memory, SeqCst);
        }
        // A copy of the disk may have the other stamp, and must not resume once this one has answered anybody.
        store([&words.done, &words.pending], [found; 2]);
        store(words.binding.each_ref(), [owner, memory, volume]);
        self.epoch()
    }

    /// The epoch that it was set for, unless it has been erased.
    pub fn epoch(&self) -> Option<Epoch> {
        let [generation, number, tiebreak] = load(&self.words().epoch);
        (self.words().state.load(SeqCst) == SET).then_some(Epoch {
            generation,
            number,
            tiebreak: tiebreak as u32,
        })
    }

    /// Lets the next process resume with this epoch, or erases the seal.
    pub fn set(&self, epoch: Option<Epoch>) {
        let words = self.words();
        words.state.store(0, SeqCst);
        if let Some(Epoch { generation, number, tiebreak }) = epoch {
            store(words.epoch.each_ref(), [generation, number, tiebreak.into()]);
            words.state.store(SET, SeqCst);
        }
    }

    /// Records a step in keeping the seal of a peer whose machine may reboot.
    pub fn keep(&self, replica: u8, KeptSeal { name, ticket, returned_to }: KeptSeal) {
        let (words, at) = (self.words(), usize::from(replica));
        // A seal comes before its ticket is used up, and goes last. So a kill between two stores neither loses it nor makes another.
        name.inspect(|&name| words.kept[at].store(name, SeqCst));
        let values = [returned_to, ticket, name].map(Option::unwrap_or_default);
        store([&words.returned_to[at], &words.tickets[at], &words.kept[at]], values);
    }

    /// What it keeps for each peer. That counts only after [`Self::check`].
    pub fn kept(&self) -> [KeptSeal; MAX_REPLICAS] {
        let Words { kept, tickets, returned_to, .. } = self.words();
        std::array::from_fn(|at| KeptSeal {
            name: load_if_set(&kept[at]),
            ticket: load_if_set(&tickets[at]),
            returned_to: load_if_set(&returned_to[at]),
        })
    }

    /// Lets the next process go on with this claim, or erases it.
    pub fn set_claim(&self, claim: Option<SealClaim>) {
        let [name, by] = &self.words().claim;
        if claim != self.claim() {
            name.store(0, SeqCst);
            claim.inspect(|claim| store([by, name], [claim.by, claim.name]));
        }
    }

    /// The claim that was set. That too counts only after [`Self::check`].
    pub fn claim(&self) -> Option<SealClaim> {
        let [name, by] = &self.words().claim;
        Some(SealClaim { name: load_if_set(name)?, by: by.load(SeqCst) })
    }

    /// Forgets the tickets and claims of former processes. The seals stay.
    pub fn forget_handovers(&self) {
        let Words { tickets, returned_to, claim, .. } = self.words();
        claim.iter().chain(tickets).chain(returned_to).for_each(|word| word.store(0, SeqCst));
    }

    /// A frame is about to be written.
    pub fn begin_save(&self, stamp: Stamp) {
        self.words().pending.store(stamp, SeqCst);
    }

    /// The frame is durable, and nothing that rests on it has left yet.
    pub fn end_save(&self, stamp: Stamp) {
        self.words().done.store(stamp, SeqCst);
    }

    /// Whether another process could resume, if this one ended now.
    pub fn outlives_process(&self) -> bool {
        matches!(&self.memory, Memory::Mapped(mapping) if mapping.is_still(self.binding.memory))
            && self.epoch().is_some()
    }

    fn words(&self) -> &Words {
        match &self.memory {
            Memory::Private(words) => words,
            Memory::Mapped(mapping) => mapping.words(),
        }
    }
}

fn load<const N: usize>(words: &[AtomicU64; N]) -> [u64; N] {
    words.each_ref().map(|word| word.load(SeqCst))
}

fn load_if_set(word: &AtomicU64) -> Option<u64> {
    Some(word.load(SeqCst)).filter(|&value| value != 0)
}

fn store<const N: usize>(words: [&AtomicU64; N], values: [u64; N]) {
    words.into_iter().zip(values).for_each(|(word, value)| word.store(value, SeqCst));
}
