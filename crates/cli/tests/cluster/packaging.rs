//! The files that run nodes under systemd and Kubernetes. Neither of those runs here, so their parts are staged.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::Path;
use std::process::Command;

use tempfile::TempDir;

use crate::deployment::Deployment;
use crate::harness::{SKEIN, ok, script, succeeds, text};

/// With `DynamicUser=`, systemd puts a state folder, and a runtime folder that is preserved, under `private`, and leaves a link.
#[test]
fn each_unit_starts_a_sealed_node_on_the_folders_that_systemd_makes() {
    for options in ["", "--insecure"] {
        let (run, mut prod) = (
            TempDir::new_in("/dev/shm").unwrap(),
            Deployment::new(&format!("--replicas 1 --shards 1 {options}")),
        );
        let unit = fs::read_to_string(prod.path("prod/skein@.service")).unwrap();
        for line in [
            "DynamicUser=yes",
            "StateDirectory=skein/%i",
            "RuntimeDirectory=skein/%i",
            "RuntimeDirectoryPreserve=yes",
        ] {
            assert!(unit.lines().any(|it| it == line), "{line}");
        }
        let own = run.path().join("private/skein/s0a");
        for folder in [&own, &run.path().join("skein"), &prod.path("private")] {
            DirBuilder::new().recursive(true).mode(0o700).create(folder).unwrap();
        }
        symlink("../private/skein/s0a", run.path().join("skein/s0a")).unwrap();
        symlink(run.path(), prod.path("run")).unwrap();
        fs::rename(prod.path("s0a"), prod.path("private/s0a")).unwrap();
        symlink("private/s0a", prod.path("s0a")).unwrap();
        if options.is_empty() {
            succeeds(Command::new("cp").arg("-r").arg(prod.path("prod/keys")).arg(prod.path("credentials")));
        }
        for (command, reply) in [("SET seat ada", ok()), ("GET seat", text("ada"))] {
            prod.spawn("s0a", prod.unit_command("skein@.service", "ExecStart=", "s0a"));
            prod.wait_until_healthy();
            assert_eq!(prod.ask("s0a", command), reply);
        }
        let log = fs::read_to_string(prod.path("s0a.log")).unwrap();
        assert!(
            log.contains("resumes=true") && fs::read_dir(own.join("seals")).unwrap().count() == 1,
            "{log}"
        );
    }
}

/// One shard. A pod that has a file in `old` is outdated. One in `down` is not ready, and after an eviction that lasts for two pauses.
const KUBECTL: &str = r#"shift 2
case "$*" in
  'apply -f -') cat >>applied ;;
  apply*-f\ -) cat >/dev/null ;;
  apply* | wait* | 'create secret'*) ;;
  'get statefulset'*) echo 1 ;;
  'get pods'*controller-revision-hash!=1*) ls old ;;
  'create --raw'*/eviction*)
    pod=$(basename "$(dirname "$3")")
    grep -q "\"name\": \"$pod\"" || exit 2
    if ls down | grep -qv "$pod"; then echo 'it would violate the disruption budget' >&2; exit 1; fi
    rm "old/$pod" && echo 2 >"down/$pod" && echo "$pod" >>evicted ;;
  *) echo "$*" >>unexpected ;;
esac"#;

const SLEEP: &str = r#"for pod in $(ls down); do case $(cat "down/$pod") in 2) echo 1 >"down/$pod" ;; 1) rm "down/$pod" ;; esac; done"#;

#[test]
fn a_new_image_reaches_pods_only_by_evictions_and_first_the_one_that_is_down() {
    let scratch = TempDir::new().unwrap();
    let path = |name: &str| scratch.path().join(name);
    ["bin", "old", "down", "prod"].into_iter().for_each(|name| fs::create_dir(path(name)).unwrap());
    for (name, lines) in [("kubectl", KUBECTL), ("sleep", SLEEP)] {
        fs::rename(script(lines, scratch.path()), path("bin").join(name)).unwrap();
    }
    symlink(SKEIN, path("bin/skein")).unwrap();
    for name in [
        "prod/cluster.toml",
        "old/skein-0-0",
        "old/skein-0-1",
        "old/skein-0-2",
        "down/skein-0-1",
        "unexpected",
    ] {
        fs::write(path(name), "").unwrap();
    }
    let mut install =
        Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/kubernetes/install"));
    install.env_clear().env("PATH", format!("{}:/usr/bin:/bin", path("bin").display()));
    succeeds(install.args(["rail", "new-image", "1", "prod"]).current_dir(&scratch));

    let [applied, evicted, unexpected] =
        ["applied", "evicted", "unexpected"].map(|name| fs::read_to_string(path(name)).unwrap());
    assert_eq!((&*evicted, &*unexpected), ("skein-0-1\nskein-0-0\nskein-0-2\n", ""));
    for words in
        ["updateStrategy: { type: OnDelete,", "maxUnavailable: 1", "- topologyKey: kubernetes.io/hostname"]
    {
        assert!(applied.contains(words), "{words}");
    }
}
