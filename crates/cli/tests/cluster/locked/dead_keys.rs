//! What clients trust: no server that has left, no key that has been issued anew, and in a browser no other site.

use skein_cluster::{Host, Start, add_successor};
use skein_trust::{PeerIdentity, Port};

use super::*;
use crate::transactions::{is_installed, skip};

/// The folder of a deployment that never runs.
struct Folder(tempfile::TempDir);

impl Folder {
    fn new() -> Self {
        let scratch = tempfile::TempDir::new().unwrap();
        fs::write(scratch.path().join("hosts"), "db1.example east\ndb2.example west\ndb3.example north\n")
            .unwrap();
        init(scratch.path(), "--out prod --shards 1");
        succeeds(Command::new("cp").args(["-r", "prod/keys", "old"]).current_dir(scratch.path()));
        Self(scratch)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Whether the user would send their password to a server that has this node's key from the folder `keys`.
    fn is_trusted_by(&self, user: &str, keys: &str, (id, host): (&str, &str)) -> bool {
        let credentials = Credentials::load(path_of(&self.path("prod"), user)).unwrap();
        let keys = Keys::load_unplaced(&[self.path(keys)], id).unwrap();
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap();
            let serve = async || keys.accept(Port::Users, listener.accept().await.unwrap().0).await;
            let tcp = tokio::net::TcpStream::connect(address).await.unwrap();
            let (secured, _) = tokio::join!(credentials.secure(host, tcp), serve());
            let (host, tcp) = (host.to_owned(), TcpStream::connect(address).unwrap());
            let (blocking, _) = tokio::join!(
                tokio::task::spawn_blocking(move || credentials.secure_blocking(&host, tcp)),
                serve()
            );
            assert_eq!(secured.is_ok(), blocking.unwrap().is_ok());
            secured.is_ok()
        })
    }

    fn openssl_verify(&self, words: &str) -> Command {
        let mut command = Command::new("openssl");
        command.args(["verify", "-purpose", "sslserver"]).args(words.split(' ')).current_dir(self.0.path());
        command
    }

    fn replace(&self, id: &str, host: &str) -> String {
        let host = Host { name: host.into(), zone: "south".parse().ok() };
        add_successor(&self.path("prod"), id, &host, None, Start::InPlace).unwrap().id
    }
}

#[test]
fn clients_refuse_the_keys_that_have_been_replaced() {
    if !is_installed("openssl", &["version"]) {
        return skip("revoked certificates", "openssl");
    }
    let folder = Folder::new();
    let config = RemoteCluster::load(&folder.path("prod")).unwrap().config;
    let nodes = ["s0a", "s0b", "s0c"].map(|id| (id, &*config.find(id).unwrap().1.client.host));
    let successor = folder.replace("s0a", "db4.example");
    assert!(folder.is_trusted_by("admin", "old", nodes[0]), "it may yet come back with the last copy");
    skein_cluster::retire_predecessors(&folder.path("prod"), &[config.find("s0a").unwrap().0]).unwrap();
    assert_eq!(nodes.map(|node| folder.is_trusted_by("app", "old", node)), [false, true, true]);
    succeeds(&mut skein(&folder.path("prod"), "issue-cert s0b"));
    succeeds(&mut skein(&folder.path("prod"), "user ann --role monitor"));
    for step in ["user bob --role monitor", "issue-cert --new-authority"] {
        succeeds(&mut skein(&folder.path("prod"), step));
        for user in ["app", "ann"] {
            assert_eq!(nodes.map(|node| folder.is_trusted_by(user, "old", node)), [false, false, true]);
            assert!([(&*successor, "db4.example"), nodes[1]].iter().all(|&it| folder.is_trusted_by(
                user,
                "prod/keys",
                it
            )));
        }
        let verify = |file| {
            folder
                .openssl_verify(&format!("-crl_check -CAfile prod/keys/ca.pem -CRLfile prod/crl.pem {file}"))
        };
        fails_saying(&mut verify("old/node-s0a.pem"), "certificate revoked");
        fails_saying(&mut verify("old/node-s0b.pem"), "certificate revoked");
        succeeds(&mut verify("old/node-s0c.pem prod/keys/node-s0b.pem"));
    }
    let issue = |words: &str| succeeds(&mut skein(&folder.path("prod"), &format!("issue-cert {words}")));
    issue("--all");
    succeeds(
        &mut folder
            .openssl_verify("-crl_check -CAfile prod/browser-ca.pem -CRLfile prod/crl.pem old/node-s0c.pem"),
    );

    issue("--spare db5.example");
    fs::copy(folder.path("prod/keys/spare-db5.example.pem"), folder.path("prod/keys/node-spare.pem"))
        .unwrap();
    for (step, is_trusted) in [("--all", true), ("--retire-old", false)] {
        issue(step);
        assert_eq!(folder.is_trusted_by("app", "prod/keys", ("spare", "db5.example")), is_trusted);
    }
}

#[test]
fn the_key_with_which_a_server_has_waited_as_a_spare_ends_with_its_own() {
    let folder = Folder::new();
    let issue = |words: &str| succeeds(&mut skein(&folder.path("prod"), &format!("issue-cert {words}")));
    let install = |host: &str| {
        issue(&format!("--spare {host}"));
        let [from, to] = [format!("prod/keys/spare-{host}.pem"), format!("old/node-{host}.pem")];
        fs::copy(folder.path(&from), folder.path(&to)).unwrap();
    };
    let hosts = ["db4.example", "192.0.2.5", "2001:db8::6", "db7.example"];
    let trusted = || hosts.map(|host| folder.is_trusted_by("admin", "old", (host, host)));
    hosts.into_iter().for_each(install);
    let first = folder.replace("s0a", hosts[0]);
    assert_eq!(trusted(), [true; 4]);
    let second = folder.replace(&first, hosts[1]);
    assert_eq!(trusted(), [false, true, true, true]);
    issue(&second);
    assert_eq!(trusted(), [false, false, true, true]);
    issue(&format!("--spare {}", hosts[2]));
    install(hosts[0]);
    assert_eq!(trusted(), [true, false, false, true]);
    if is_installed("openssl", &["version"]) {
        let words =
            format!("-crl_check -CAfile prod/keys/ca.pem -CRLfile prod/crl.pem old/node-{}.pem", hosts[1]);
        fails_saying(&mut folder.openssl_verify(&words), "certificate revoked");
    }
}

#[test]
fn the_authority_for_browsers_vouches_for_no_other_site() {
    if !is_installed("openssl", &["version"]) {
        return skip("name constraints", "openssl");
    }
    let folder = Folder::new();
    let verify =
        |id: &str| folder.openssl_verify(&format!("-CAfile prod/browser-ca.pem prod/keys/node-{id}.pem"));
    for site in ["bank.example", "192.0.2.1", "2001:db8::1"] {
        let identity = PeerIdentity { shard: 0, replica: 0, generation: 0 };
        Authority::at(folder.path("prod")).issue_certificate("forged", identity, &[site]).unwrap();
        fails_saying(&mut verify("forged"), "permitted subtree violation");
    }
    for id in [folder.replace("s0a", "db4.example"), folder.replace("s0b", "192.0.2.5"), "s0c".into()] {
        succeeds(&mut verify(&id));
    }
}
