use std::fs;
use std::io::{self, Read};
use std::os::unix::fs::PermissionsExt;

use skein_data::Rights;
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpStream};

use crate::*;

const HOSTS: [&str; 1] = ["db1"];

fn identity(replica: u8) -> PeerIdentity {
    PeerIdentity { shard: 7, replica, generation: 0 }
}

/// A cluster of the nodes `0` and `1`.
struct Cluster(Authority, #[expect(dead_code, reason = "holds the folder")] TempDir);

impl Cluster {
    fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let authority = Authority::at(dir.path());
        authority.create().unwrap();
        (0..2)
            .for_each(|at| drop(authority.issue_certificate(&at.to_string(), identity(at), &HOSTS).unwrap()));
        Self(authority, dir)
    }

    fn keys(&self, replica: u8) -> Keys {
        Keys::load(&self.0.keys_dir(), &replica.to_string(), identity(replica), &HOSTS).unwrap()
    }

    fn user(&self, role: Rights) -> Credentials {
        Credentials::load(self.0.set_user("ann", role).unwrap()).unwrap()
    }
}

/// Returns the caller's end and the node's.
async fn meet(
    caller: impl AsyncFnOnce(TcpStream) -> io::Result<Stream>,
    node: &Keys,
    port: Port,
) -> (io::Result<Stream>, io::Result<Stream>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let tcp = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    tokio::join!(caller(tcp), node.accept(port, listener.accept().await.unwrap().0))
}

#[tokio::test]
async fn a_certificate_is_good_for_one_identity_in_one_cluster() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let (node, peer) = (ours.keys(0), ours.keys(1));
    let (_, accepted) = meet(async |tcp| peer.dial(identity(0), tcp).await, &node, Port::Peers).await;
    let accepted = accepted.unwrap();
    assert!(identity(1).is_held_by(&accepted) && !identity(2).is_held_by(&accepted));
    assert!(meet(async |tcp| peer.dial(identity(2), tcp).await, &node, Port::Peers).await.0.is_err());

    // The stranger trusts us too, so that only our own check can stop it.
    let both =
        [&ours, &theirs].map(|cluster| fs::read_to_string(cluster.0.keys_dir().join("ca.pem")).unwrap());
    fs::write(theirs.0.keys_dir().join("ca.pem"), both.concat()).unwrap();
    let stranger = theirs.keys(1);
    let (dialled, accepted) =
        meet(async |tcp| stranger.dial(identity(0), tcp).await, &node, Port::Peers).await;
    assert!(dialled.is_ok() && accepted.is_err());
    assert!(meet(async |tcp| node.dial(identity(1), tcp).await, &stranger, Port::Peers).await.0.is_err());

    let admin = ours.user(Rights::Admin);
    let (dialled, accepted) = meet(async |tcp| admin.secure("db1", tcp).await, &node, Port::Peers).await;
    assert!(dialled.is_ok() && accepted.is_err());
    assert!(meet(async |tcp| admin.secure("db2", tcp).await, &node, Port::Users).await.0.is_err());
}

#[tokio::test]
async fn a_cipher_opens_its_stream_however_it_is_cut_and_notices_tampering() {
    let cluster = Cluster::new();
    let user = cluster.user(Rights::Admin);
    let (near, far) = meet(async |tcp| user.secure("db1", tcp).await, &cluster.keys(0), Port::Users).await;
    let [mut near, mut far] = [near, far].map(|end| Channel::detach(end.unwrap()).unwrap().cipher.unwrap());
    let mut open = |wire: &[u8]| {
        let mut buffer = [&[0; TlsSession::HEADROOM_BYTES][..], wire].concat();
        far.open(&mut buffer).map(|(count, closed)| (buffer[..count].to_vec(), closed))
    };
    let message: Vec<u8> = (0..300_000_u32).map(|at| (at % 251) as u8).collect();
    for cut in [997, 16_384, 16_407, 200_000, usize::MAX] {
        let mut wire = Vec::new();
        near.seal(&message, &mut wire).unwrap();
        assert!(!wire.windows(16).any(|window| window == &message[..16]));
        let opened: Vec<_> = wire.chunks(cut).flat_map(|piece| open(piece).unwrap().0).collect();
        assert!(opened == message);
    }
    let mut wire = Vec::new();
    near.seal(b"pay 10", &mut wire).unwrap();
    wire[9] ^= 1;
    assert_eq!(open(&wire).unwrap_err().kind(), io::ErrorKind::InvalidData);
}

#[tokio::test]
async fn a_stream_that_is_cut_off_does_not_look_finished() {
    let cluster = Cluster::new();
    let user = cluster.user(Rights::Admin);
    let (near, far) = meet(async |tcp| user.secure("db1", tcp).await, &cluster.keys(0), Port::Users).await;
    let mut near = Channel::detach(near.unwrap()).unwrap();
    near.tcp.set_nonblocking(false).unwrap();
    drop(far);
    assert_eq!(near.read(&mut [0]).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
}

#[test]
fn only_a_users_latest_password_counts_and_nodes_do_not_hold_it() {
    let cluster = Cluster::new();
    let (old, new) = (cluster.user(Rights::Admin), cluster.user(Rights::ReadOnly));
    let rights = |user: &Credentials| {
        cluster.keys(0).authenticate(b"ann", user.password().as_bytes()).map(|it| it.role)
    };
    assert_eq!((rights(&old), rights(&new)), (None, Some(Rights::ReadOnly)));
    assert!(!fs::read_to_string(cluster.0.users_path()).unwrap().contains(new.password()));
    assert!(!format!("{new:?}").contains(new.password()));
    cluster.0.remove_user("ann").unwrap();
    assert_eq!(rights(&new), None);
}

#[test]
fn unfit_files_are_refused_with_advice_and_never_quoted() {
    let cluster = Cluster::new();
    let load = |replica, host| Keys::load(&cluster.0.keys_dir(), "0", identity(replica), &[host]);
    for unfit in [load(1, "db1"), load(0, "db2")] {
        assert!(unfit.unwrap_err().to_string().contains("skein issue-cert"));
    }
    let path = cluster.0.set_user("ann", Rights::Admin).unwrap();
    fs::write(&path, "password = hunter2").unwrap();
    assert!(!format!("{:?}", Credentials::load(&path).unwrap_err()).contains("hunter2"));
    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(Credentials::load(&path).unwrap_err().to_string().contains("chmod"));
}

#[test]
fn changes_to_users_that_are_made_at_once_all_count() {
    let cluster = Cluster::new();
    let names = Vec::from_iter((0..8).map(|number| format!("admin{number}")));
    let at_once = |change: &(dyn Fn(&str) + Sync)| {
        let start = std::sync::Barrier::new(names.len());
        std::thread::scope(|scope| {
            for name in &names {
                scope.spawn(|| (start.wait(), change(name)));
            }
        })
    };
    let logging_in = |users: &[Credentials]| {
        let keys = cluster.keys(0);
        users
            .iter()
            .filter_map(|it| keys.authenticate(it.user().as_bytes(), it.password().as_bytes()))
            .count()
    };
    for _ in 0..5 {
        at_once(&|name| drop(cluster.0.set_user(name, Rights::Admin).unwrap()));
        let load = |name: &String| Credentials::load(cluster.0.credentials_path(name)).unwrap();
        let users = Vec::from_iter(names.iter().map(load));
        assert_eq!(logging_in(&users), names.len());
        at_once(&|name| cluster.0.remove_user(name).unwrap());
        assert_eq!(logging_in(&users), 0);
    }
}

#[test]
fn each_copy_of_a_certificate_warns_in_its_last_ninety_days_and_afterwards() {
    let cluster = Cluster::new();
    for expiry in [cluster.0.expiry(), cluster.keys(0).expiry(), cluster.user(Rights::Admin).expiry()] {
        let expiry = expiry.unwrap();
        let warning = |left_s: i64| {
            expiry.warning(
                std::time::UNIX_EPOCH + std::time::Duration::from_secs((expiry.unix_s - left_s) as u64),
            )
        };
        assert_eq!(expiry.warning(std::time::SystemTime::now()).or(warning(90 * 86_400)), None);
        assert!(warning(90 * 86_400 - 1).unwrap().contains("expires within 90 days"));
        assert!(warning(0).unwrap().contains("expires within a day"));
        assert!(warning(-1).unwrap().contains("has expired"));
    }
}

#[test]
fn an_authority_is_not_renewed_with_the_key_of_another() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let [key, other] = [&ours, &theirs].map(|cluster| cluster.0.keys_dir().with_file_name("authority.key"));
    fs::copy(other, key).unwrap();
    assert!(matches!(ours.0.renew(), Err(Error::OtherAuthority(_))));
    ours.keys(0);
}
