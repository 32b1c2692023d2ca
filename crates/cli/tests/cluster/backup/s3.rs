//! Backups in a SeaweedFS, which speaks S3 and lives for one test.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;
use std::{fs, thread};

use skein_cluster::{Ports, Spec};

use super::bookings::survive_faults;
use super::moments::reach_ms;
use super::{Place, Running};
use crate::harness::{Cluster, TIMEOUT, eventually, ok, printed, succeeds, text};

const USERS: &str = r#"{"identities": [{"name": "skein", "actions": ["Admin"],
    "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}]}"#;

/// `None` if it is not installed.
fn start_server(place: &mut Place, ports: &Ports) -> Option<Running> {
    let (folder, port) = (place.scratch.path(), ports.first());
    fs::write(folder.join("users.json"), USERS).unwrap();
    let weed = |words: &str| {
        let mut command = Command::new("weed");
        command
            .env_clear()
            .env("PATH", std::env::var_os("PATH").unwrap())
            .current_dir(folder)
            .args(words.split(' '));
        command
    };
    let mut server = weed("-logdir=. server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false");
    server.args([
        "-master.peers=none",
        "-master.volumeSizeLimitMB=256",
        "-volume.max=32",
        "-volume.minFreeSpace=0",
    ]);
    server.args([
        "-s3",
        "-s3.config=users.json",
        "-s3.port.iceberg=0",
        "-s3.localSocket=s3.sock",
        "-filer.localSocket=filer.sock",
    ]);
    for (service, port) in ["master", "volume", "filer", "s3"].into_iter().zip((port..).step_by(2)) {
        server.args([format!("-{service}.port={port}"), format!("-{service}.port.grpc={}", port + 1)]);
    }
    let Ok(server) = server.stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(Running) else {
        assert!(std::env::var_os("CI").is_none(), "SeaweedFS's weed is not installed");
        return None;
    };
    eventually("the server", || TcpStream::connect(("127.0.0.1", port + 6)).is_ok());
    eventually("a bucket", || {
        let mut shell = weed(&format!(
            "shell -master=127.0.0.1:{port}.{} -filer=127.0.0.1:{}.{}",
            port + 1,
            port + 4,
            port + 5
        ));
        let mut shell =
            shell.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        shell.stdin.take().unwrap().write_all(b"s3.bucket.create -name backups\n").unwrap();
        printed(&shell.wait_with_output().unwrap()).contains("created bucket backups")
    });
    place.name = "s3://backups/rail/prod".to_owned();
    place.variables = vec![
        ("AWS_SECRET_ACCESS_KEY", "test-secret".to_owned()),
        ("AWS_ACCESS_KEY_ID", "test-key".to_owned()),
        ("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{}", port + 6)),
    ];
    Some(server)
}

#[test]
fn a_bucket_holds_backups_that_are_taken_under_faults() {
    let (mut place, ports) = (Place::folder(), Ports::reserve(3).unwrap());
    let Some(_server) = start_server(&mut place, &ports) else { return };
    place.restores_nothing("", "holds no backup");
    survive_faults(&place, &[("", 2), ("", 4), ("--full", 1)]);
    assert!(succeeds(&mut place.command("prune-backup --keep 0s --from")).contains("Deleted 2"));
    assert_eq!(succeeds(&mut place.command("verify-backup --from")).matches("It can restore").count(), 1);
    place.variables[0].1 = "wrong".to_owned();
    place.restores_nothing("", "403");
}

/// Starts a backup behind a proxy, which holds each upload to `folder` until the sender that it gives for it is dropped.
fn stall_at(folder: &'static str, mut backup: Command, ports: &Ports) -> (Running, Receiver<Sender<()>>) {
    let (proxy, port) = (TcpListener::bind("127.0.0.1:0").unwrap(), ports.first() + 6);
    backup.env("AWS_ENDPOINT_URL", format!("http://{}", proxy.local_addr().unwrap()));
    let (stalled, stalls) = channel();
    let relay = move |mut client: TcpStream| -> io::Result<()> {
        let (mut server, mut bytes) = (TcpStream::connect(("127.0.0.1", port))?, [0; 4096]);
        let (mut from, mut to) = (server.try_clone()?, client.try_clone()?);
        thread::spawn(move || io::copy(&mut from, &mut to));
        while let length @ 1.. = client.read(&mut bytes)? {
            let request = String::from_utf8_lossy(&bytes[..length]);
            if request.starts_with("PUT /backups/") && request.contains(folder) {
                let (hold, held) = channel();
                stalled.send(hold).unwrap();
                _ = held.recv();
            }
            server.write_all(&bytes[..length])?;
        }
        Ok(())
    };
    thread::spawn(move || {
        for client in proxy.incoming() {
            let relay = relay.clone();
            thread::spawn(move || relay(client?));
        }
    });
    (Running(backup.stderr(Stdio::piped()).spawn().unwrap()), stalls)
}

#[test]
fn a_full_backup_that_is_pruned_before_its_finish_fails_and_hides_no_other() {
    let (mut place, ports) = (Place::folder(), Ports::reserve(3).unwrap());
    let Some(_server) = start_server(&mut place, &ports) else { return };
    let cluster = Cluster::start(1);
    assert_eq!(cluster.ask("s0a", &["SET seat ann"]), ok());
    let following = place.follow(&cluster);
    let (mut slow, stalls) = stall_at("/finished/", place.backup(&cluster, "--full"), &ports);
    let stall = stalls.recv_timeout(TIMEOUT).unwrap();
    eventually("the older backup to reach further", || {
        succeeds(&mut place.command("prune-backup --keep 0s --from")).contains("Deleted 1")
    });
    drop((following, stall));
    let said = io::read_to_string(slow.0.stderr.take().unwrap()).unwrap();
    assert_eq!(place.restore(1, "").ask("s0a", &["GET seat"]), text("ann"));
    succeeds(&mut place.command("verify-backup --from"));
    assert!(!slow.0.wait().unwrap().success() && said.contains("pruned meanwhile; take another"), "{said}");
}

#[test]
fn an_incremental_backup_that_is_pruned_before_its_finish_takes_a_new_base() {
    let (mut place, ports) = (Place::folder(), Ports::reserve(3).unwrap());
    let Some(_server) = start_server(&mut place, &ports) else { return };
    let cluster = Cluster::start(1);
    succeeds(&mut place.backup(&cluster, ""));
    let (mut slow, stalls) = stall_at("/finished/", place.backup(&cluster, ""), &ports);
    let stall = stalls.recv_timeout(TIMEOUT).unwrap();
    succeeds(&mut place.backup(&cluster, "--full"));
    assert!(succeeds(&mut place.command("prune-backup --keep 0s --from")).contains("Deleted 2"));
    assert_eq!(cluster.ask("s0a", &["SET seat ann"]), ok());
    drop(stall);
    let stall = stalls.recv_timeout(TIMEOUT).expect("a new base");
    // A note now names the pruned run.
    succeeds(&mut place.command("verify-backup --from"));
    drop(stall);
    assert!(slow.0.wait().unwrap().success());
    assert_eq!(place.restore(1, "").ask("s0a", &["GET seat"]), text("ann"));
}

#[test]
fn a_following_backup_reads_on_during_a_slow_upload() {
    let (mut place, ports) = (Place::folder(), Ports::reserve(3).unwrap());
    let Some(_server) = start_server(&mut place, &ports) else { return };
    let cluster = Cluster::start(3);
    let (_following, stalls) = stall_at("/heads/", place.backup(&cluster, "--follow"), &ports);
    drop(stalls.recv_timeout(TIMEOUT).unwrap());
    let mut stall = Some(stalls.recv_timeout(TIMEOUT).unwrap());
    // A backup that reads only between its saves lacks some of these writes. On a busy machine any may, now and then.
    let has_kept_up = (0..8).any(|_| {
        let written_ms = (0..6).map(|n| {
            assert_eq!(cluster.ask("s0a", &[format!("SET {} {n}", cluster.key(n % 3, "seat"))]), ok());
            thread::sleep(Duration::from_millis(100));
            skein_check::unix_ms()
        });
        let written_ms = written_ms.max().unwrap();
        thread::sleep(Duration::from_secs(1));
        for _ in 0..2 {
            drop(stall.take());
            stall = Some(stalls.recv_timeout(TIMEOUT).unwrap());
        }
        reach_ms(&place) >= written_ms
    });
    assert!(has_kept_up, "no save had all that was written during the one before");
}

#[test]
fn all_shards_together_have_only_a_few_uploads_under_way() {
    let (mut place, ports) = (Place::folder(), Ports::reserve(3).unwrap());
    let Some(_server) = start_server(&mut place, &ports) else { return };
    let cluster = Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 10);
    (0..10).for_each(|shard| {
        assert_eq!(cluster.ask("s0a", &[format!("SET {} 1", cluster.key(shard, "seat"))]), ok())
    });
    let (mut backup, stalls) = stall_at("/rows/", place.backup(&cluster, ""), &ports);
    let held = [(); 8].map(|()| stalls.recv_timeout(TIMEOUT).unwrap());
    assert!(stalls.recv_timeout(Duration::from_secs(2)).is_err(), "a ninth upload has begun");
    drop(held);
    (8..10).for_each(|_| drop(stalls.recv_timeout(TIMEOUT).unwrap()));
    assert!(backup.0.wait().unwrap().success());
}
