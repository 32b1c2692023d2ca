//! The peer port of a locked node.

use std::process::Child;

use skein_trust::PeerIdentity;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;

/// What a caller says to `s0a`'s peer port, besides asking for a snapshot.
#[derive(Clone, Copy)]
struct Claim<'a> {
    replica: u8,
    generation: u64,
    news: &'a str,
}

const S0C: Claim = Claim { replica: 2, generation: 0, news: "" };

fn keys_of_s0c(dir: &Path) -> Keys {
    Keys::load(&dir.join("keys"), "s0c", PeerIdentity { shard: 0, replica: 2, generation: 0 }, &[]).unwrap()
}

/// Returns why the caller is turned away, which is empty if it is not.
fn knock(
    cluster: &Cluster,
    keys: Option<&Keys>,
    Claim { replica, generation, news }: Claim,
) -> std::io::Result<String> {
    let (shape, from, to, purpose) =
        ((1_usize, 3_usize), (0_u16, replica), (0_u16, 0_u8), (1_u8, None::<u64>));
    let hello = (
        cluster.local.config().cluster,
        shape,
        from,
        to,
        (generation, 0_u64),
        purpose,
        [skein_data::Level::NEWEST; 3],
    );
    let (hello, length) = (postcard::to_stdvec(&hello).unwrap(), (news.len() as u32).to_le_bytes());
    let greeting = [b"skein\x12", &[hello.len() as u8][..], &hello, &length, news.as_bytes()].concat();
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let tcp = tokio::net::TcpStream::connect(cluster.node("s0a").peer.to_connect()).await?;
        let mut stream = match keys {
            Some(keys) => keys.dial(PeerIdentity { shard: 0, replica: 0, generation: 0 }, tcp).await?,
            None => skein_trust::Stream::Left(tcp),
        };
        stream.write_all(&greeting).await?;
        let mut answer = vec![0; stream.read_u8().await?.into()];
        stream.read_exact(&mut answer).await?;
        Ok(String::from_utf8(answer).unwrap())
    })
}

/// On a busy machine the node may lose timeout before it has heard a knock.
fn answer(cluster: &Cluster, keys: Option<&Keys>, claim: Claim) -> String {
    (0..20).find_map(|_| knock(cluster, keys, claim).ok()).unwrap()
}

#[test]
fn a_replaced_servers_key_opens_nothing() {
    let cluster = locked(1);
    let old = keys_of_s0c(cluster.local.dir());
    cluster.fault(Fault::Kill, "s0c");
    let replaced = cluster.local.replace("s0c", Some(cluster.node("s0c").client.port)).unwrap();
    replaced.wait_until(TIMEOUT, ClusterStatus::is_healthy).unwrap();
    eventually("the news to come", || answer(&cluster, Some(&old), S0C).contains("has been replaced"));

    let generation = replaced.config().shards[0].nodes[2].generation;
    assert!(answer(&cluster, Some(&old), Claim { generation, ..S0C }).contains("another node's"));
    let usurper = skein_cluster::NodeConfig { generation, ..cluster.node("s0b").clone() };
    let news = serde_json::json!([[{ "shard": 0, "replica": 1 }, usurper]]).to_string();
    assert!(answer(&cluster, Some(&old), Claim { news: &news, ..S0C }).contains("has been replaced"));
    let known =
        RemoteCluster::discover(&cluster.node("s0a").client, cluster.local.credentials().cloned(), TIMEOUT);
    assert_eq!(known.unwrap().config.shards, replaced.config().shards);
}

#[test]
fn the_peer_port_takes_the_certificate_of_the_node_that_is_calling() {
    let cluster = locked(1);
    let ours = keys_of_s0c(cluster.local.dir());
    assert_eq!(answer(&cluster, Some(&ours), S0C), "");
    assert!(answer(&cluster, Some(&ours), Claim { replica: 1, ..S0C }).contains("another node's"));
    assert!(answer(&cluster, None, S0C).contains("it is locked"));

    // The stranger trusts this cluster too, so that only this cluster's check can stop it.
    let (ca, rival) = (|dir: &Path| dir.join("keys/ca.pem"), rival(&cluster));
    fs::write(ca(&rival), [ca(&rival), ca(cluster.local.dir())].map(|ca| fs::read(ca).unwrap()).concat())
        .unwrap();
    assert!(knock(&cluster, Some(&keys_of_s0c(&rival)), S0C).is_err());

    let mut user = encrypted(&cluster, &cluster.node("s0a").peer);
    assert!(user.read(&mut [0]).is_err());
}

#[test]
fn a_key_that_has_been_issued_anew_opens_nothing_after_a_reload() {
    let cluster = locked(1);
    let old = keys_of_s0c(cluster.local.dir());
    succeeds(&mut skein(cluster.local.dir(), "issue-cert s0c"));
    assert_eq!(answer(&cluster, Some(&old), S0C), "");
    reload::reload(&cluster, &["s0a"]);
    assert!(answer(&cluster, Some(&old), S0C).contains("has been revoked"));
    assert_eq!(answer(&cluster, Some(&keys_of_s0c(cluster.local.dir())), S0C), "");
}

#[test]
fn a_cancelled_learners_key_opens_nothing() {
    let cluster = locked(1);
    let (dir, list) = (cluster.local.dir(), cluster.local.dir().join("keys/revoked.txt"));
    let host = skein_cluster::Host { name: "127.0.0.1".into(), zone: None };
    let port =
        cluster.local.config().nodes().filter_map(|(_, it)| it.cluster_port).max().map(|last| last + 1);
    let learner =
        skein_cluster::add_successor(dir, "s0c", &host, port, skein_cluster::Start::AsLearner).unwrap();
    let keys = Keys::load_unplaced(&[dir.join("keys")], &learner.id).unwrap();
    let refusal = || answer(&cluster, Some(&keys), Claim { generation: learner.generation, ..S0C });
    assert_eq!(refusal(), "");
    assert!(!succeeds(&mut skein(dir, "replace s0c --cancel")).contains("warning"));
    assert!(refusal().contains("has been revoked"));

    // The node's own note and the folder's list are each enough.
    for lost in [list, cluster.local.data_dir("s0a").join("cancelled.note")] {
        cluster.fault(Fault::Kill, "s0a");
        let text = fs::read(&lost).unwrap();
        fs::remove_file(&lost).unwrap();
        cluster.fault(Fault::Restart, "s0a");
        cluster.wait_until(ClusterStatus::is_healthy);
        assert!(refusal().contains("has been revoked"), "without {lost:?}");
        fs::write(lost, text).unwrap();
    }
}

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
fn a_node_with_another_clusters_keys_does_not_join_and_one_with_its_own_rebuilds() {
    let cluster = locked(1);
    cluster.fault(Fault::Kill, "s0c");
    cluster.fault(Fault::Wipe, "s0c");
    // More than the others keep of their logs.
    let value = "v".repeat(500_000);
    (0..40).for_each(|at| assert_eq!(cluster.ask("s0a", &[format!("SET big{at} {value}")]), ok()));

    let (rival, log) = (rival(&cluster), cluster.scratch.path().join("rival.log"));
    let mut command = Command::new(SKEIN);
    command.args(["node", "--id", "s0c", "--seals", "off", "--config"]).arg(cluster.local.config_path());
    command.arg("--data").arg(rival.join("data")).arg("--keys").arg(rival.join("keys"));
    let impostor = Process(command.stderr(fs::File::create(&log).unwrap()).spawn().unwrap());
    eventually("each side to turn the other away", || {
        let logs = [fs::read_to_string(&log).unwrap(), cluster.log("s0a") + &cluster.log("s0b")];
        logs.iter().all(|log| log.contains("TLS failed"))
    });
    let theirs = Credentials::load(path_of(&rival, "admin")).unwrap();
    let seen = seen_by(&cluster, &theirs).status(TIMEOUT).unwrap();
    assert_eq!(seen.shards[0].nodes[2].status.as_ref().unwrap().log_index, 0);

    drop(impostor);
    cluster.fault(Fault::Restart, "s0c");
    cluster.make_leader("s0c");
    cluster.wait_until_logged("s0c", &["copied a snapshot"]);
    assert_eq!(cluster.ask("s0c", &["GET big0"]), text(value));
}
