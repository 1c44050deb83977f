//! The memory limit of the process's control group, in versions 1 and 2.

use std::fs;
use std::path::Path;

/// Returns the lowest limit of the process's group and its ancestors, including the one above which the kernel throttles it.
/// `root` is `/`, except in tests.
pub fn read_memory_limit(root: &Path) -> Option<u64> {
    let groups = fs::read_to_string(root.join("proc/self/cgroup")).ok()?;
    let mounts = fs::read_to_string(root.join("proc/self/mountinfo")).ok()?;
    mounts.lines().filter_map(|mount| read_mount_limit(root, mount, &groups)).min()
}

/// Returns the lowest limit in the hierarchy of one line of `mountinfo`, if it has the memory controller.
fn read_mount_limit(root: &Path, mount: &str, groups: &str) -> Option<u64> {
    let (mount_fields, file_system_fields) = mount.split_once(" - ")?;
    let (controller, file_names): (_, &[_]) =
        match file_system_fields.split(' ').collect::<Vec<_>>()[..] {
            ["cgroup2", ..] => ("", &["memory.max", "memory.high"]),
            ["cgroup", _, options] if options.split(',').any(|option| option == "memory") => {
                ("memory", &["memory.limit_in_bytes"])
            }
            _ => return None,
        };
    let group = groups.lines().find_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        controllers.split(',').any(|name| name == controller).then_some(group)
    })?;
    // A container mounts only its own subtree of the hierarchy.
    let mut paths = mount_fields.split(' ').skip(3);
    let (mounted_group, mount_point) = (paths.next()?, paths.next()?);
    let group = Path::new(group).strip_prefix(mounted_group).unwrap_or(Path::new(""));
    let directory = root.join(mount_point.trim_start_matches('/'));
    let directories = group.ancestors().map(|path| directory.join(path));
    let limit_files =
        directories.flat_map(|path| file_names.iter().map(move |name| path.join(name)));
    limit_files.filter_map(|path| fs::read_to_string(path).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_limit(groups: &str, mount: &str, limits: &[(&str, &str)]) -> Option<u64> {
        let root = tempfile::tempdir().unwrap();
        let process_files = [("proc/self/cgroup", groups), ("proc/self/mountinfo", mount)];
        for (path, text) in limits.iter().chain(&process_files) {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, format!("{text}\n")).unwrap();
        }
        read_memory_limit(root.path())
    }

    #[test]
    fn version_1_limit_applies_to_a_service_and_in_a_container() {
        let groups = "5:cpu:/other\n4:memory:/a/b\n0::/a/b";
        let mount = |group| format!("3 2 0:3 {group} /v1 rw shared:1 - cgroup cgroup rw,memory");
        let limits = [
            ("v1/memory.limit_in_bytes", "9223372036854771712"),
            ("v1/a/memory.limit_in_bytes", "700"),
            ("v1/a/b/memory.limit_in_bytes", "900"),
            ("v1/b/memory.limit_in_bytes", "500"),
        ];
        assert_eq!(read_limit(groups, &mount("/"), &limits), Some(700));
        assert_eq!(read_limit(groups, &mount("/a"), &limits), Some(500));
    }

    #[test]
    fn version_2_limit_of_an_ancestor_applies() {
        let mount = "3 2 0:3 / /v2 rw - cgroup2 cgroup2 rw";
        let limits = [("v2/a/memory.max", "700"), ("v2/a/b/memory.max", "max")];
        assert_eq!(read_limit("0::/a/b", mount, &limits), Some(700));
        assert_eq!(read_limit("0::/c", mount, &limits), None);
        assert_eq!(
            read_limit("0::/a/b", mount, &[limits[0], ("v2/a/b/memory.high", "600")]),
            Some(600)
        );
    }
}
