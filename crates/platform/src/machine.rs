//! Facts about the machine that the process runs on.

use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::process::{Resource, Rlimit};
use rustix::time::{ClockId, clock_gettime};

const SHARED_MEMORY_PATH: &str = "/dev/shm";

/// Returns half of the memory that the process may use. The other half is for copy-on-write
/// snapshots, state transfers, buffers and the page cache.
pub fn get_default_data_limit() -> u64 {
    compute_default_data_limit(read_memory_limit())
}

/// Returns what [`get_default_data_limit`] is under `memory_limit_bytes`.
pub(crate) fn compute_default_data_limit(memory_limit_bytes: u64) -> u64 {
    memory_limit_bytes / 2
}

/// Returns the memory that the process may use: the limit of its control group, or the machine's memory.
pub fn read_memory_limit() -> u64 {
    let info = rustix::system::sysinfo();
    let physical_bytes = info.totalram as u64 * u64::from(info.mem_unit);
    physical_bytes.min(crate::control_group::read_memory_limit(Path::new("/")).unwrap_or(u64::MAX))
}

/// The environment variable that replaces the machine's core count, for nodes that share a machine.
pub const CORE_COUNT_VARIABLE: &str = "EPOCHKV_CORE_COUNT";

/// Returns the count of cores that the process may use, by [`CORE_COUNT_VARIABLE`] or its affinity and control group.
pub fn get_core_count() -> usize {
    let set_count = std::env::var(CORE_COUNT_VARIABLE).ok().and_then(|count| {
        let parsed = count.parse();
        parsed
            .inspect_err(|_| {
                tracing::warn!(
                    "ignoring {CORE_COUNT_VARIABLE} {count:?}, which is no positive integer"
                )
            })
            .ok()
    });
    set_count.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from)
}

/// Returns the user and system CPU time of all threads of this process.
pub fn get_cpu_time_us() -> u64 {
    let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
    (cpu_time.tv_sec * 1_000_000 + cpu_time.tv_nsec / 1_000) as u64
}

/// Returns the resident memory of this process, or `None` on a system without `/proc`.
pub fn read_resident_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let field = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(field.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}

/// Returns the identity that the kernel takes at each boot.
pub fn get_kernel_boot_id() -> io::Result<String> {
    Ok(fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().to_owned())
}

/// Returns the space that an unprivileged process can still use on the file system of `path`.
pub fn get_free_disk_bytes(path: &Path) -> io::Result<u64> {
    let statistics = rustix::fs::statvfs(path)?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

/// Raises the soft limit on open files to the hard limit, and returns the limit in effect.
pub fn raise_open_file_limit() -> u64 {
    let Rlimit { current, maximum } = rustix::process::getrlimit(Resource::Nofile);
    let result = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    result.map_or(current, |()| maximum).unwrap_or(u64::MAX)
}

/// Creates the user's private directory for markers, in memory where the machine allows it. The
/// marker is written in every cycle, and on a disk its timestamps would add to each `fdatasync`.
pub fn create_default_marker_directory() -> io::Result<PathBuf> {
    create_user_directory(Path::new(SHARED_MEMORY_PATH))
        .or_else(|_| create_user_directory(&std::env::temp_dir()))
}

/// Creates the user's private directory in `parent`, which all users can write.
fn create_user_directory(parent: &Path) -> io::Result<PathBuf> {
    let user_id = rustix::process::geteuid().as_raw();
    let directory = parent.join(format!("epochkv-{user_id}"));
    match fs::DirBuilder::new().mode(0o700).create(&directory) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let metadata = fs::symlink_metadata(&directory)?;
    if !metadata.is_dir() || metadata.uid() != user_id {
        return Err(io::Error::other(format!("{directory:?} belongs to another user")));
    }
    Ok(directory)
}

/// The environment variable that names the parent of the [state directory](create_state_directory).
pub const STATE_HOME_VARIABLE: &str = "XDG_STATE_HOME";

/// Returns the value of [`STATE_HOME_VARIABLE`], if that is an absolute path.
pub fn find_state_home() -> Option<PathBuf> {
    std::env::var_os(STATE_HOME_VARIABLE).map(PathBuf::from).filter(|path| path.is_absolute())
}

/// Creates the user's directory for small files that must survive a reboot. Its path depends only on the environment, so
/// that a later process finds the files. It may be read-only.
pub fn create_state_directory() -> io::Result<PathBuf> {
    let parent = find_state_home().or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    let parent = parent.ok_or_else(|| io::Error::other("the user has no home directory"))?;
    let directory = parent.join("epochkv");
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
    rustix::fs::access(&directory, rustix::fs::Access::EXEC_OK)?;
    Ok(directory)
}

/// Creates the directories for the durable copies of a node's cluster record, and omits those that cannot be created.
///
/// Without [`STATE_HOME_VARIABLE`] there is a second one in `/var/tmp`, because the home directory of a service account can
/// be missing, read-only, or inside the canonical `data_directory`.
pub fn create_record_directories(data_directory: &Path) -> Vec<PathBuf> {
    if find_state_home().is_some() {
        return Vec::from_iter(create_state_directory());
    }
    let home = std::env::home_dir().and_then(|home| home.canonicalize().ok());
    let state_directory = (home.filter(|home| !home.starts_with(data_directory)))
        .and_then(|_| create_state_directory().ok());
    state_directory.into_iter().chain(create_user_directory(Path::new("/var/tmp"))).collect()
}

/// Returns an error if no user could create files in `directory`, or create it. The node's user may be another than the caller.
pub fn check_writable(directory: &Path) -> io::Result<()> {
    for ancestor in directory.ancestors() {
        match rustix::fs::access(ancestor.join("."), rustix::fs::Access::WRITE_OK) {
            Err(rustix::io::Errno::NOENT) if !ancestor.is_symlink() => {}
            Ok(()) | Err(rustix::io::Errno::ACCESS) => break,
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

/// Like [`check_writable`], for the directory of [`create_default_marker_directory`].
pub fn check_default_marker_directory() -> io::Result<()> {
    check_writable(Path::new(SHARED_MEMORY_PATH)).or_else(|_| check_writable(&std::env::temp_dir()))
}

/// Returns the name of the marker that release 1 wrote, which makes the restart of an upgrade a
/// trusted one. Containers with the same data path shared it.
pub fn get_previous_marker_name(cluster_name: &str, canonical_data_directory: &Path) -> String {
    let path = canonical_data_directory;
    let identity = [cluster_name.as_bytes(), b"\0", path.as_os_str().as_bytes()].concat();
    format!("{:032x}", xxhash_rust::xxh3::xxh3_128(&identity))
}
