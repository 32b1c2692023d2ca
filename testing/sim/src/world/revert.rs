//! A virtual machine that is reverted to a snapshot of its disk and its memory.
//!
//! No promise covers that, so no seed does it. A directed test shows why.

use skein_protocol::{Index, NodeId, Replica};

use super::{Topic, World};
use crate::disk::{Disk, StoreImage};

/// A machine at an instant at which its process had no work under way.
pub struct MachineImage {
    disk: Disk,
    replica: Replica,
    store: StoreImage,
    applied: Index,
}

impl World {
    /// `None` unless the node has recovered and is at rest.
    pub fn machine_image(&self, node: NodeId) -> Option<MachineImage> {
        let process = self.machine(node).process.as_ref()?;
        let is_at_rest = process.inputs.is_empty()
            && process.turn.is_none()
            && !process.awaits_receipt
            && process.store_jobs.is_empty()
            && process.unflushed.is_empty();
        (process.recovered && is_at_rest).then(|| MachineImage {
            disk: self.disk(node),
            replica: process.replica.borrow().clone(),
            store: process.store.clone(),
            applied: process.applied,
        })
    }

    /// The process goes on from the image, as if it had been paused since.
    pub fn revert(&mut self, node: NodeId, image: MachineImage) {
        self.swap_disk(node, image.disk);
        self.start(node);
        self.trace(node, Topic::Fault, || "gets its earlier memory back".into());
        let process = self.process(node);
        process.replica.replace(image.replica);
        (process.store, process.applied, process.recovered) = (image.store, image.applied, true);
    }
}
