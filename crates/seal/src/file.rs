//! A seal as a locked file on a tmpfs, mapped into the process.

use std::fs::{self, DirBuilder, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Seek, SeekFrom, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use memmap2::MmapRaw;
use rustix::process::geteuid;
use xxhash_rust::xxh3::xxh3_64;

use crate::attachment::{disk_sequence, identify};
use crate::{Binding, Memory, Seal, Words};

const TMPFS_MAGIC: i128 = 0x0102_1994;
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

#[derive(Debug)]
pub(crate) struct Mapping {
    map: MmapRaw,
    lock: File,
    boot_id: String,
}

/// The [`Binding::memory`] that a start would find now. A store to the mapping leaves it alone. But a backup that is written over
/// the file changes its `ctime`, which no tool can put back.
fn identify_memory(file: &File, boot_id: &str) -> io::Result<u64> {
    let file = file.metadata()?;
    Ok(identify(&file, (boot_id, file.ctime(), file.ctime_nsec(), file.nlink())))
}

impl Drop for Mapping {
    /// Closing would not do while another thread is starting a program, which shares the lock until it has started.
    fn drop(&mut self) {
        drop(self.lock.unlock());
    }
}

impl Mapping {
    fn identify(&self) -> io::Result<u64> {
        identify_memory(&self.lock, &self.boot_id)
    }

    /// Whether the next process would find it with this [`Binding::memory`]. A login manager may empty a user's shared memory.
    pub fn is_still(&self, memory: u64) -> bool {
        self.identify().is_ok_and(|now| now == memory)
    }

    /// Makes the first store, which may change the `ctime`, and returns the binding from then on. A seal that fitted `before` still does.
    fn touch(&self, before: u64) -> io::Result<u64> {
        let Words { binding: [_, memory, _], handovers_memory, .. } = self.words();
        // On Linux this read maps the page for stores too, so a kill in between costs no seal.
        memory.store(memory.load(SeqCst), SeqCst);
        let after = self.identify()?;
        for word in [memory, handovers_memory] {
            word.store(if word.load(SeqCst) == before { after } else { 0 }, SeqCst);
        }
        Ok(after)
    }

    #[expect(unsafe_code, reason = "memory that outlives a process has no safe interface")]
    pub fn words(&self) -> &Words {
        // SAFETY: the mapping begins on a page, is as long as `Words`, and lives as long as `self`. Those are atomics, for which
        // any bytes are valid and may change at any time.
        unsafe { &*self.map.as_ptr().cast() }
    }
}

/// Where this user's nodes keep their seals, unless they are told otherwise.
pub fn default_folder() -> PathBuf {
    own_folder_in(Path::new("/dev/shm"))
}

/// That is `skein-UID`. But any user can take that name first. It then gets a suffix that nobody can guess, and is found again by its owner.
fn own_folder_in(shared: &Path) -> PathBuf {
    let usual = shared.join(format!("skein-{}", geteuid().as_raw()));
    let find = || {
        let all = fs::read_dir(shared).into_iter().flatten().flatten().map(|entry| entry.path());
        all.filter(|path| path.with_extension("") == usual && is_private(path)).min()
    };
    let make = |path: &Path| {
        // Another process of this user's may be making one too.
        _ = DirBuilder::new().mode(0o700).create(path);
        find()
    };
    let unguessable = || usual.with_extension(format!("{:016x}", RandomState::new().hash_one(())));
    find().or_else(|| make(&usual)).or_else(|| make(&unguessable())).unwrap_or(usual)
}

fn is_private(folder: &Path) -> bool {
    fs::symlink_metadata(folder)
        .is_ok_and(|it| it.is_dir() && it.uid() == geteuid().as_raw() && it.mode() & 0o022 == 0)
}

/// Whether any other user could put something else in the place of this link, or of what is in this folder.
fn is_exposed(path: &Path) -> io::Result<bool> {
    const STICKY: u32 = 0o1000;
    // In a user namespace, root's files may have another owner.
    let (found, root) = (fs::symlink_metadata(path)?, fs::metadata("/")?.uid());
    let is_open = found.is_dir() && found.mode() & (STICKY | 0o002) == 0o002;
    Ok(is_open || ![0, root, geteuid().as_raw()].contains(&found.uid()))
}

/// The file of a node's seal.
pub fn path_in(folder: &Path, cluster: &str, node: &str) -> PathBuf {
    folder.join(format!("{cluster}-{node}.seal"))
}

/// Makes the folder if need be. Fails unless it is in memory, and no other user can change it.
pub fn prepare_folder(folder: &Path) -> io::Result<()> {
    let nearest = folder.ancestors().find(|path| path.exists()).unwrap_or(Path::new("."));
    if i128::from(rustix::fs::statfs(nearest)?.f_type) != TMPFS_MAGIC {
        return Err(io::Error::other("it is not on a tmpfs"));
    }
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    if !is_private(folder) {
        return Err(io::Error::other("it must be a folder of this user's, to which no other can write"));
    }
    for above in std::path::absolute(folder)?.ancestors().chain(folder.canonicalize()?.ancestors()) {
        if is_exposed(above)? {
            let why = "must belong to this user or to root, and be sticky if everybody can write to it";
            return Err(io::Error::other(format!("{} {why}", above.display())));
        }
    }
    Ok(())
}

impl Seal {
    /// Opens the seal of the node whose data is in `data`, and locks it for as long as a handle lives.
    ///
    /// Fails with [`io::ErrorKind::WouldBlock`] if another process has it.
    pub fn open(folder: &Path, cluster: &str, node: &str, data: &Path) -> io::Result<Self> {
        prepare_folder(folder)?;
        let path = path_in(folder, cluster, node);
        let open =
            || File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(&path);
        // A mapping holds the lock of the file that it was made from, and may outlast its process for a while.
        let (lock, mut file) = (open()?, open()?);
        lock.try_lock()?;
        if lock.metadata()?.ino() != file.metadata()?.ino() {
            return Err(io::Error::other("the seal was removed while it was being opened"));
        }
        let boot_id = fs::read_to_string(BOOT_ID)?;
        let before = identify_memory(&lock, &boot_id)?;
        // Written, so that a full tmpfs fails here and not at a store.
        let length = file.seek(SeekFrom::End(0))? as usize;
        file.write_all(&vec![0; size_of::<Words>().saturating_sub(length)])?;
        let data = fs::metadata(data)?;
        let mapping = Mapping { map: MmapRaw::map_raw(&file)?, lock, boot_id };
        let binding = Binding {
            owner: xxh3_64(format!("{cluster}/{node}").as_bytes()),
            memory: mapping.touch(before)?,
            volume: identify(&data, disk_sequence(&data)),
        };
        Ok(Self { memory: Memory::Mapped(Arc::new(mapping)), binding })
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};

    use tempfile::TempDir;

    use super::*;

    #[test]
    fn a_folder_that_is_not_in_memory_is_refused() {
        assert!(prepare_folder(Path::new("/proc/self/seals")).unwrap_err().to_string().contains("tmpfs"));
    }

    #[test]
    fn a_seal_is_free_after_its_use_although_another_thread_starts_programs() {
        let folder = TempDir::new_in("/dev/shm").unwrap();
        let starter = std::thread::spawn(|| {
            (0..100).for_each(|_| assert!(std::process::Command::new("true").status().unwrap().success()));
        });
        while !starter.is_finished() {
            Seal::open(folder.path(), "c", "n", folder.path()).unwrap();
        }
    }

    #[test]
    fn a_user_who_takes_the_usual_name_first_costs_no_seal() {
        let shared = TempDir::new_in("/dev/shm").unwrap();
        let usual = own_folder_in(shared.path());
        assert_eq!(usual, shared.path().join(format!("skein-{}", geteuid().as_raw())));
        // A test cannot act as another user. This is as unfit as a folder of theirs.
        fs::set_permissions(&usual, fs::Permissions::from_mode(0o777)).unwrap();
        let own = own_folder_in(shared.path());
        prepare_folder(&own).unwrap();
        fs::remove_dir(&usual).unwrap();
        assert_eq!(own_folder_in(shared.path()), own);
    }

    #[test]
    fn a_folder_that_others_can_exchange_is_refused() {
        let scratch = TempDir::new_in("/dev/shm").unwrap();
        let (above, link) = (scratch.path().join("a"), scratch.path().join("link"));
        prepare_folder(&above.join("b/c")).unwrap();
        symlink(above.join("b"), &link).unwrap();
        for (mode, is_safe) in [(0o777, false), (0o1777, true)] {
            fs::set_permissions(&above, fs::Permissions::from_mode(mode)).unwrap();
            assert_eq!(
                [above.join("b/c"), link.join("c")].map(|it| prepare_folder(&it).is_ok()),
                [is_safe; 2]
            );
        }
    }

    #[test]
    fn the_shorter_seal_of_an_earlier_release_still_fits() {
        let folder = TempDir::new_in("/dev/shm").unwrap();
        let open = || Seal::open(folder.path(), "c", "n", folder.path()).unwrap();
        let (seal, epoch) = (open(), Some(Default::default()));
        seal.check(1, true);
        seal.set(epoch);
        let Memory::Mapped(mapping) = &seal.memory else { panic!("it is not mapped") };
        mapping.lock.set_len(std::mem::offset_of!(Words, handovers_memory) as u64).unwrap();
        mapping.touch(seal.binding.memory).unwrap();
        drop(seal);
        assert_eq!(open().check(1, true), epoch);
    }

    #[test]
    fn a_folder_that_others_can_change_is_refused() {
        let scratch = TempDir::new_in("/dev/shm").unwrap();
        let (folder, link) = (scratch.path().join("a/b"), scratch.path().join("link"));
        prepare_folder(&folder).unwrap();
        symlink(&folder, &link).unwrap();
        assert!(prepare_folder(&link).is_err());
        fs::set_permissions(&folder, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(prepare_folder(&folder).is_err());
    }
}
