//! Which simulated disks a thread sees.

use std::cell::RefCell;
use std::path::Path;
use std::sync::Arc;

use super::disk::Disk;
use super::scheduler::{self, Process, Simulation};

thread_local! {
    /// Those of a real thread. A simulated one has its process's.
    static MOUNTS: RefCell<Vec<Arc<Disk>>> = const { RefCell::new(Vec::new()) };
}

impl Disk {
    /// Shows the disk at its [`root`](Self::root) to the calling thread, and to the threads that it starts from now on.
    /// This is for tests on real threads.
    pub fn mount(self: &Arc<Self>) {
        MOUNTS.with_borrow_mut(|mounts| mounts.push(self.clone()));
    }
}

impl Simulation {
    /// Creates a process that has no threads yet, and whose files are on `disk`.
    pub fn new_process(&self, disk: Arc<Disk>) -> Process {
        self.add_process(disk)
    }
}

pub fn all() -> Vec<Arc<Disk>> {
    MOUNTS.with_borrow(Vec::clone)
}

/// The simulated disk that `path` lies on, if any, and the path from its root.
pub fn find(path: &Path) -> Option<(Arc<Disk>, &Path)> {
    let under = |disk: &Arc<Disk>| Some((disk.clone(), path.strip_prefix(disk.root()).ok()?));
    if scheduler::is_active() {
        let disk = scheduler::disk().downcast().expect("`new_process` mounts a disk");
        return Some(under(&disk).expect("a simulated process keeps to its own disk"));
    }
    MOUNTS.with_borrow(|mounts| mounts.iter().find_map(under))
}
