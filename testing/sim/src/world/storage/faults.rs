//! Injects faults into nodes' volumes.

use std::path::{Path, PathBuf};

use skein_env::sim::Disk;
use skein_protocol::NodeId;
use skein_storage::{last_filter_word, parity_counterpart};

use crate::volume::{Volume, VolumeFault, data_folder};
use crate::world::{Event, Topic, World};

fn is_table(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "table")
}

/// Flips a bit of a table and of its parity, so that only a peer can repair it.
fn flip_beyond_parity(files: &Disk, path: &Path, offset: usize) -> Option<()> {
    let counterpart = parity_counterpart(&files.contents(path)?, offset);
    files.flip_bit(path, offset)?;
    counterpart.and_then(|offset| files.flip_bit(path, offset));
    Some(())
}

/// A bit that has been flipped in a table, and what the table then held.
pub(crate) struct Flip {
    node: NodeId,
    path: PathBuf,
    offset: usize,
    contents: Option<Vec<u8>>,
}

impl World {
    pub(super) fn volume(&mut self, node: NodeId) -> &mut Volume {
        let (number, Self { machines, rng, .. }) = (self.number(node), self);
        machines[number].disk.volume.get_or_insert_with(|| Volume::new(rng.any()))
    }

    /// Gives the node's volume a fault for `for_us`. With `u64::MAX` it lasts until it is
    /// [cleared](Self::clear_volume_faults).
    pub(crate) fn inject_volume_fault(&mut self, node: NodeId, volume_fault: VolumeFault, for_us: u64) {
        self.trace(node, Topic::Fault, || format!("its disk has a fault: {volume_fault:?}"));
        let (now_us, until_us) = (self.now_us, self.now_us.saturating_add(for_us));
        let volume = self.volume(node);
        volume.faults.push((volume_fault, until_us));
        volume.is_damaged |= volume.is_still_corrupting();
        if let VolumeFault::Fill(fill) = volume_fault {
            volume.files.set_fill(Some(fill));
        }
        volume.review(now_us);
        if until_us < u64::MAX {
            self.event_queue.add(until_us, Event::VolumeFaultEnds);
        }
    }

    /// Ends the faults of the node's volume. Damage stays.
    pub(crate) fn clear_volume_faults(&mut self, node: NodeId) {
        self.trace(node, Topic::Fault, || "its disk faults are cleared".into());
        self.volume(node).review(u64::MAX);
    }

    pub(in crate::world) fn expire_volume_faults(&mut self) {
        let volumes = self.machines.iter_mut().filter_map(|machine| machine.disk.volume.as_mut());
        volumes.for_each(|volume| volume.review(self.now_us));
    }

    /// Damages the first block of each of the node's tables. A second call undoes that, like the end of a read error.
    pub fn damage_tables(&mut self, node: NodeId) {
        self.trace(node, Topic::Fault, || "its tables are damaged".into());
        let volume = self.volume(node);
        for path in volume.files.files_in(&data_folder().join("store")).iter().filter(|path| is_table(path)) {
            volume.is_damaged |= flip_beyond_parity(&volume.files, path, 0).is_some();
        }
    }

    /// Damages the filter of each of the node's tables, and leaves the parity sound.
    pub fn damage_filters(&mut self, node: NodeId) {
        self.trace(node, Topic::Fault, || "its tables' filters are damaged".into());
        let volume = self.volume(node);
        for path in volume.files.files_in(&data_folder().join("store")).iter().filter(|path| is_table(path)) {
            for offset in
                volume.files.contents(path).and_then(|file| last_filter_word(&file)).unwrap_or_default()
            {
                volume.is_damaged |= volume.files.flip_bit(path, offset).is_some();
            }
        }
    }

    /// Flips a bit in each of the first bytes of the node's saved filters, if it has any. Returns how many it has.
    pub fn damage_saved_filters(&mut self, node: NodeId, bytes: usize) -> usize {
        let files = &self.volume(node).files;
        let mut paths = files.files_in(&data_folder().join("store"));
        paths.retain(|path| {
            path.file_name().is_some_and(|name| name.to_string_lossy().starts_with("filter-"))
        });
        paths.iter().for_each(|path| (0..bytes).for_each(|offset| _ = files.flip_bit(path, offset)));
        paths.len()
    }

    /// Damages the node's log, so that its next start quarantines that.
    pub fn damage_log(&mut self, node: NodeId) {
        self.trace(node, Topic::Fault, || "its log is damaged".into());
        let volume = self.volume(node);
        volume.is_damaged |= volume.files.flip_bit(&data_folder().join("log/segments"), 0).is_some();
    }

    /// Flips a bit wherever one of the node's tables has these bytes, and in the parity. Returns whether any has.
    pub fn damage_value(&mut self, node: NodeId, value: &[u8]) -> bool {
        !self.flip_value(node, value).is_empty()
    }

    /// The same, so that it can be undone.
    pub(crate) fn flip_value(&mut self, node: NodeId, value: &[u8]) -> Vec<Flip> {
        self.flip_value_with(node, value, flip_beyond_parity)
    }

    /// Like [`damage_value`](Self::damage_value), but leaves the parity sound.
    pub fn flip_one_bit_of_value(&mut self, node: NodeId, value: &[u8]) -> bool {
        !self.flip_value_with(node, value, Disk::flip_bit).is_empty()
    }

    fn flip_value_with(
        &mut self,
        node: NodeId,
        value: &[u8],
        flip: fn(&Disk, &Path, usize) -> Option<()>,
    ) -> Vec<Flip> {
        let (volume, mut flips) = (self.volume(node), Vec::new());
        for path in volume.files.files_in(&data_folder().join("store")).iter().filter(|path| is_table(path)) {
            let contents = volume.files.contents(path).unwrap_or_default();
            let offset = contents.windows(value.len()).position(|window| window == value);
            if let Some(offset) = offset.filter(|&offset| flip(&volume.files, path, offset).is_some()) {
                flips.push(Flip { node, contents: volume.files.contents(path), path: path.clone(), offset });
            }
        }
        volume.is_damaged |= !flips.is_empty();
        flips
    }

    /// The node's tables that have these bytes.
    pub(crate) fn tables_with(&mut self, node: NodeId, value: &[u8]) -> Vec<PathBuf> {
        let files = &self.volume(node).files;
        let has_it = |path: &PathBuf| {
            files.contents(path).unwrap_or_default().windows(value.len()).any(|window| window == value)
        };
        files
            .files_in(&data_folder().join("store"))
            .into_iter()
            .filter(|path| is_table(path))
            .filter(has_it)
            .collect()
    }

    /// Flips one bit in about this share of the node's tables.
    pub(crate) fn flip_bits(&mut self, node: NodeId, percent: u64) -> Vec<Flip> {
        let (files, mut flips) = (self.volume(node).files.clone(), Vec::new());
        for path in files.files_in(&data_folder().join("store")).into_iter().filter(|path| is_table(path)) {
            let contents = files.contents(&path).unwrap_or_default();
            // A table is padded with zeros.
            let offsets = Vec::from_iter((0..contents.len()).filter(|&at| contents[at] != 0));
            if !offsets.is_empty() && self.rng.percent(percent) {
                let offset = self.rng.pick(&offsets);
                self.trace(node, Topic::Fault, || format!("{} is damaged at {offset}", path.display()));
                self.volume(node).is_damaged |= flip_beyond_parity(&files, &path, offset).is_some();
                flips.push(Flip { node, contents: files.contents(&path), path, offset });
            }
        }
        flips
    }

    /// Flips the bit back if its table is still there, like the end of a read error.
    pub(crate) fn undo_flip(&mut self, Flip { node, path, offset, contents }: Flip) {
        let files = &self.volume(node).files;
        if files.contents(&path) == contents {
            flip_beyond_parity(files, &path, offset);
        }
    }

    /// Whether the node runs, and knows of no damaged table.
    pub fn has_sound_tables(&self, node: NodeId) -> bool {
        self.inspect_storage(node, |reader, _| reader.damage().is_empty()) == Some(true)
    }

    /// Flips a bit in one of the node's files, or makes a sector unreadable. Most often it is the newest table, and its parity too.
    pub(crate) fn damage(&mut self, node: NodeId) {
        let part = if self.rng.percent(10) { "log" } else { "store" };
        let mut paths = self.volume(node).files.files_in(&data_folder().join(part));
        if part == "store" && self.rng.percent(95) {
            paths.retain(|path| is_table(path));
        }
        let Some(last) = paths.len().checked_sub(1) else { return };
        let age = self.rng.pick(&[0, 2, last]).min(last);
        let path = &paths[last - self.rng.index(age + 1)];
        self.trace(node, Topic::Fault, || format!("{} is damaged", path.display()));
        // Damage that the parity mends comes on top.
        let mendable =
            self.rng.percent(15).then(|| &paths[self.rng.index(paths.len())]).filter(|it| is_table(it));
        let volume = self.volume(node);
        volume.is_damaged |= volume.files.rot(path, parity_counterpart).is_some();
        volume.is_damaged |= mendable.and_then(|path| volume.files.rot(path, |_, _| None)).is_some();
    }
}
