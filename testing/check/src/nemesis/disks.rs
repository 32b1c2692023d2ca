//! Wiping, ageing and damaging the disks of killed nodes.

use skein_cluster::{Fault, NodeId};

use super::state::{BadDisk, Nemesis};
use crate::fault_log::FaultKind;
use crate::{Error, disk};

impl Nemesis<'_> {
    /// Wipes the disks that may hold damage, so that all are sound once the nodes have caught up. All nodes must be up.
    pub fn wipe_damaged_disks(&mut self) -> Result<(), Error> {
        for bad_disk in self.bad_disks.clone() {
            if let Some(BadDisk::Damaged(place)) = bad_disk {
                self.inject(place, FaultKind::Wipe, "to end its damage")?;
            }
        }
        self.heal_all()
    }

    /// Applies the disk fault to a killed node, or else sometimes keeps a copy of its disk for a later rollback.
    pub(super) fn treat_disk(&mut self, place: NodeId, kind: FaultKind) -> Result<String, Error> {
        let id = &self.id(place);
        let (data, old) = (self.cluster.data_dir(id), self.old_disks.join(id));
        let bad_disk = &mut self.bad_disks[usize::from(place.shard)];
        match kind {
            FaultKind::Wipe => self.cluster.fault(Fault::Wipe, id)?,
            FaultKind::OldDisk => disk::copy(&old, &data)?,
            FaultKind::Corrupt => {
                let Some(file) = self.rng.choice(disk::files(&data)?) else { return Ok(String::new()) };
                *bad_disk = Some(BadDisk::Damaged(place));
                let offset = disk::flip_beyond_parity(&file, &mut self.rng)?[0];
                return Ok(format!(
                    ", byte {offset} of {}",
                    file.strip_prefix(&data).unwrap_or(&file).display()
                ));
            }
            _ => {
                if *bad_disk != Some(BadDisk::Damaged(place)) && (!old.exists() || self.rng.bool()) {
                    disk::copy(&data, &old)?;
                }
                return Ok(String::new());
            }
        }
        *bad_disk = Some(BadDisk::Behind(place));
        Ok(String::new())
    }
}
