//! Deployments, whose spares have nothing but what the manual gives them. Host N is 127.0.0.N.

use std::fs;
use std::io::{Read, Write};
use std::process::Command;
use std::time::Duration;

use skein_check::Load;
use skein_cluster::{Error, NodeConfig, NodeId, Spare, keys_of_successor};

use super::{Healer, is_healed};
use crate::deployment::{Deployment, Server};
use crate::harness::{SKEIN, TIMEOUT, commit_on, eventually, fails_saying, ok, succeeds, text};

const NODES: [&str; 3] = ["s0a", "s0b", "s0c"];
pub const S0B: NodeId = NodeId { shard: 0, replica: 1 };
pub const S0C: NodeId = NodeId { shard: 0, replica: 2 };

pub fn start(options: &str) -> Deployment {
    let mut prod = Deployment::on("127.0.0.2 a\n127.0.0.3 b\n127.0.0.4 c\n", options);
    for (_, NodeConfig { id, .. }) in prod.remote().config.nodes() {
        let security = if options.contains("--insecure") { "--insecure" } else { "--keys prod/keys" };
        prod.spawn(
            id,
            prod.skein(&format!("node --config prod/cluster.toml --id {id} --data {id} {security}")),
        );
    }
    prod.wait_until_healthy();
    prod
}

impl Deployment {
    /// That of the `nth` spare on a host.
    fn spare_address(&self, host: u8, nth: u16) -> String {
        format!("127.0.0.{host}:{}", self.first_port() + 4 * nth)
    }

    /// Starts or restarts a spare, and returns its address.
    fn start_spare(&mut self, host: u8, nth: u16) -> String {
        let (address, keys) = (self.spare_address(host, nth), self.path(&format!("etc{host}/keys")));
        if self.remote().credentials.is_some() && !keys.exists() {
            succeeds(&mut self.skein(&format!("issue-cert --dir prod --spare 127.0.0.{host}")));
            fs::create_dir_all(&keys).unwrap();
            for name in ["ca.pem", "users.toml", &format!("spare-127.0.0.{host}.pem")] {
                fs::copy(self.path("prod/keys").join(name), keys.join(name)).unwrap();
            }
        }
        self.spawn(
            &address,
            self.skein(&format!("spare --listen {address} --dir etc{host} --data data{host}-{nth}")),
        );
        let port = Spare::parse(&address).unwrap().address().of_spare();
        eventually("the spare to listen", || std::net::TcpStream::connect(port.to_connect()).is_ok());
        address
    }

    fn healer(&self, target: &str, spares: &str) -> Healer {
        Healer::start(self.skein(&format!("heal {target}")), &self.path(""), spares)
    }

    fn successors(&self) -> Vec<NodeConfig> {
        self.remote()
            .config
            .nodes()
            .map(|(_, node)| node.clone())
            .filter(|node| node.generation > 0)
            .collect()
    }

    fn wait_for_successors(&self, count: usize) -> Vec<NodeConfig> {
        eventually("the successors to catch up", || {
            self.successors().len() == count && is_healed(&self.status())
        });
        self.successors()
    }

    /// The server that the spare on `host` would be at `place`.
    fn candidate(&self, host: u8, place: NodeId) -> NodeConfig {
        Spare::parse(&self.spare_address(host, 0))
            .unwrap()
            .successor_of(self.remote().config.node(place))
            .unwrap()
    }

    /// Leaves what a healer does that is killed just after its first step.
    pub fn claim(&self, host: u8, place: NodeId) -> Result<NodeConfig, Error> {
        let server = self.candidate(host, place);
        let mut result = Ok(());
        eventually("the leader to have its followers' acks", || {
            result = self.remote().claim(&self.status(), place, &server, Some(Duration::ZERO));
            !result.as_ref().is_err_and(|error| error.to_string().contains("is not sound"))
        });
        result.map(|()| server)
    }
}

#[test]
fn a_destroyed_host_is_replaced_under_load_by_healers_that_have_no_folder() {
    let mut prod = start("--insecure --shards 2");
    let (mut cluster, mut list) = (prod.remote(), String::new());
    for (host, nth, zone) in [(5, 0, "a"), (6, 0, "c"), (6, 1, "c"), (7, 0, "c")] {
        list += &format!("{} {zone}\n", prod.start_spare(host, nth));
    }
    let seed = cluster.config.first_node().clone();
    let (load, _healers) = (
        Load::start(&cluster.config, 1),
        [(); 2].map(|()| prod.healer(&format!("--connect {}", seed.client), &list)),
    );
    commit_on(&load);
    for (_, node) in cluster.config.nodes().filter(|(_, node)| node.client.host == "127.0.0.4") {
        prod.kill(&[&node.id]);
        fs::remove_dir_all(prod.path(&node.id)).unwrap();
    }
    eventually("the successors to catch up", || {
        cluster.config = cluster.config_of(&seed, TIMEOUT).unwrap();
        is_healed(&cluster.status(TIMEOUT).unwrap())
    });
    assert!(cluster.config.shards.iter().all(|shard| shard.majority_zone().is_none()));
    // The two on one host share a config file.
    (0..2).for_each(|nth| drop(prod.start_spare(6, nth)));
    eventually("them to start again", || is_healed(&cluster.status(TIMEOUT).unwrap()));
    load.follow(&cluster.config);
    commit_on(&load);
    let violations = load.audit(TIMEOUT);
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn a_locked_spare_gets_its_key_and_the_present_users() {
    let mut prod = start("--shards 1");
    let list =
        format!("{} b\n{} c\n{} c", prod.start_spare(5, 0), prod.spare_address(6, 0), prod.start_spare(7, 0));
    fs::write(prod.path("spares"), &list).unwrap();
    fails_saying(&mut prod.skein("heal --dir prod --spares spares --check"), "run `skein spare` there");
    let connect = format!("--connect {} --credentials prod/credentials/admin.toml", prod.spare_address(2, 0));
    fails_saying(&mut prod.skein(&format!("heal {connect} --spares spares")), "need certificates");
    succeeds(&mut prod.skein("user --dir prod app --remove"));
    assert_eq!(prod.ask("s0a", "SET seat ann"), ok());

    let _healer = prod.healer("--dir prod", &list);
    prod.kill(&["s0c"]);
    let successor = prod.wait_for_successors(1).remove(0);
    assert_eq!((&*successor.client.host, prod.ask(&successor.id, "GET seat")), ("127.0.0.7", text("ann")));
    assert!(!fs::read_to_string(prod.path("etc7/keys/users.toml")).unwrap().contains("[app]"));
    assert!(fs::read_to_string(prod.path("prod/nodes.txt")).unwrap().contains(&successor.id));
}

#[test]
fn healers_that_are_cut_off_from_healthy_servers_replace_nothing() {
    let mut prod = start("--shards 1");
    let list = format!("{} d", prod.start_spare(5, 0));
    let healers = NODES.map(|id| {
        let (copy, http) =
            (prod.path(&format!("blind-{id}")), prod.remote().config.find(id).unwrap().1.http.to_string());
        succeeds(Command::new("cp").arg("-r").arg(prod.path("prod")).arg(&copy));
        let config = fs::read_to_string(copy.join("cluster.toml")).unwrap();
        fs::write(copy.join("cluster.toml"), config.replace(&http, &prod.spare_address(9, 0))).unwrap();
        prod.healer(&format!("--dir blind-{id}"), &list)
    });
    healers.iter().for_each(|healer| healer.wait_for("is not replaced yet"));
    eventually("the leader to refuse twice", || {
        healers.iter().filter(|it| it.said().contains("the leader has not missed")).count() >= 2
    });
    assert_eq!(prod.status().shards[0].succession().version, 0);
}

#[test]
fn a_claim_keeps_others_out_survives_restarts_and_is_finished_by_another_healer() {
    let mut prod = start("--shards 1");
    assert_eq!(prod.ask("s0a", "SET seat ann"), ok());
    let (checked, claimed) = (prod.status(), prod.claim(5, S0C).unwrap());
    prod.start(&NODES);
    prod.wait_until_healthy();
    eventually("a warning", || succeeds(&mut prod.skein("status --dir prod")).contains("to replace s0c"));
    assert!(prod.claim(6, S0B).unwrap_err().to_string().contains("must start and catch up first"));
    fails_saying(&mut prod.skein("replace --dir prod s0b --host 127.0.0.6 --zone b --now"), &claimed.id);
    assert!(prod.successors().is_empty());

    // The old server is back, and with a peer down the shard needs it.
    prod.kill(&["s0b"]);
    let list = format!("{} c", prod.start_spare(5, 0));
    let healer = prod.healer("--dir prod", &list);
    healer.wait_for("s0b is not sound either");
    assert_eq!(prod.ask("s0c", "GET seat"), text("ann"));
    prod.start(&["s0b"]);
    assert_eq!(prod.wait_for_successors(1)[0].id, claimed.id);
    assert_eq!(prod.ask(&claimed.id, "GET seat"), text("ann"));
    let late = prod.remote().claim(&checked, S0B, &prod.candidate(6, S0B), None);
    assert!(late.unwrap_err().to_string().contains("has just begun or ended"));
}

#[test]
fn a_claim_whose_spare_has_died_goes_to_another_and_the_first_stays_free() {
    let mut prod = start("--shards 1");
    let first = prod.claim(5, S0C).unwrap();
    prod.kill(&["s0c"]);
    let list = format!("{} c\n{} c", prod.spare_address(5, 0), prod.start_spare(6, 0));
    let _healer = prod.healer("--dir prod", &list);
    assert_eq!(prod.wait_for_successors(1)[0].client.host, "127.0.0.6");

    prod.start_spare(5, 0);
    let late =
        prod.remote().assign_spare(S0C, &first, keys_of_successor(&prod.path("prod"), S0C, &first).unwrap());
    assert!(late.unwrap_err().to_string().contains("knows no node"));
    assert!(prod.remote().probe_spares(&[first.client]).unwrap()[0].is_ok());
}

#[test]
fn a_dead_spares_claim_is_withdrawn_if_the_old_server_is_back() {
    let mut prod = start("--shards 1");
    prod.claim(5, S0C).unwrap();
    prod.kill(&["s0b"]);
    let list = format!("{} c\n{} b", prod.spare_address(5, 0), prod.start_spare(6, 0));
    let _healer = prod.healer("--dir prod", &list);
    assert!(prod.wait_for_successors(1)[0].id.starts_with("s0b"));
}

#[test]
fn a_spare_that_has_accepted_takes_no_place_once_its_claim_is_cancelled() {
    let mut prod = start("--insecure --shards 1");
    let (server, address) = (prod.claim(5, S0C).unwrap(), prod.spare_address(5, 0));
    let spare = format!("spare --listen {address} --dir etc5");
    prod.spawn("spare", prod.skein(&spare));
    eventually("it to accept, and end", || {
        prod.remote().assign_spare(S0C, &server, None).ok();
        prod.path(&format!("etc5/spare-{}.id", server.client.port)).exists()
    });
    let shared = skein_cluster::Config::load(prod.path("etc5/cluster.toml")).unwrap();
    assert_eq!(shared.node(S0C).id, "s0c", "the host's other nodes would spread it");
    // A follower could not know whether the claim has been withdrawn.
    let vouches = |node: &NodeConfig| {
        let (mut peer, mut answer) =
            (std::net::TcpStream::connect(node.peer.to_connect()).unwrap(), Vec::new());
        peer.write_all(b"wanted").and_then(|()| peer.read_to_end(&mut answer)).ok();
        String::from_utf8_lossy(&answer).contains(&server.id)
    };
    eventually("the leader alone to vouch", || shared.nodes().filter(|(_, node)| vouches(node)).count() == 1);
    succeeds(&mut prod.skein("replace --dir prod s0c --cancel"));

    let mut late = prod.skein(&format!("{spare} --data data5"));
    let _late = Server(late.stderr(fs::File::create(prod.path("late.log")).unwrap()).spawn().unwrap());
    eventually("it to ask", || fs::read_to_string(prod.path("late.log")).unwrap().contains("knows no node"));
    std::thread::sleep(Duration::from_secs(1));
    assert!(!vouches(&server), "a node that joins through it would spread it");
    assert_eq!(prod.ask("s0c", "SET seat ann"), ok());
    assert_eq!(prod.remote().config_of(prod.remote().config.node(S0B), TIMEOUT).unwrap().node(S0C).id, "s0c");
}

#[test]
fn a_replica_that_has_missed_a_withdrawal_lets_nobody_join() {
    let mut prod = start("--insecure --shards 1");
    let server = prod.claim(5, S0C).unwrap();
    let peer = prod.remote().config.node(S0B).peer.clone();
    let mut stale = Vec::new();
    eventually("it to have the claim", || {
        let mut stream = std::net::TcpStream::connect(peer.to_connect()).unwrap();
        stale.clear();
        stream.write_all(b"config").and_then(|()| stream.read_to_end(&mut stale)).ok();
        String::from_utf8_lossy(&stale).contains(&server.id)
    });
    succeeds(&mut prod.skein("replace --dir prod s0c --cancel"));
    // This stands for the replica.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        stream.read_exact(&mut [0; 6]).and_then(|()| stream.write_all(&stale)).unwrap();
    });
    let join = |id: &str, peer| {
        format!("node --id {id} --data new --config etc/cluster.toml --join {peer} --insecure")
    };
    let mut late = Server(prod.skein(&join(&server.id, address.to_string())).spawn().unwrap());
    eventually("it to end", || late.0.try_wait().unwrap().is_some() || prod.path("new").exists());
    assert!(!prod.path("etc/cluster.toml").exists());

    let wanted = prod.claim(5, S0C).unwrap();
    let peers = Vec::from_iter(prod.remote().config.nodes().map(|(_, node)| node.peer.to_string())).join(",");
    eventually("one whose claim is open to join", || {
        if prod.servers.get_mut("new").is_none_or(|it| it.0.try_wait().unwrap().is_some()) {
            prod.spawn("new", prod.skein(&join(&wanted.id, peers.clone())));
        }
        prod.path("etc/cluster.toml").exists()
    });
}

#[test]
fn a_misspelt_zone_is_refused() {
    let scratch = tempfile::TempDir::new().unwrap();
    fs::write(scratch.path().join("hosts"), "127.0.0.2 east\n127.0.0.3 west\n127.0.0.4 north\n").unwrap();
    crate::deployment::init(scratch.path(), "--out prod --shards 1");
    let config = skein_cluster::Config::load(scratch.path().join("prod/cluster.toml")).unwrap();
    assert!(Spare::parse_list(b"db9 wset", &config).unwrap_err().to_string().contains("write west"));
    Spare::parse_list(b"db9 south", &config).unwrap();
}

#[test]
fn a_spare_that_two_shards_have_claimed_serves_one() {
    let mut prod = start("--shards 2");
    let list = format!("{} d\n{} d", prod.start_spare(5, 0), prod.start_spare(6, 0));
    [0, 1].into_iter().for_each(|shard| drop(prod.claim(5, NodeId { shard, replica: 2 }).unwrap()));
    let _healers = [(); 2].map(|()| prod.healer("--dir prod", &list));
    let successors = prod.wait_for_successors(2);
    assert_ne!(successors[0].client.host, successors[1].client.host);
    fails_saying(
        &mut prod.skein(&format!("spare --listen {} --dir etc7 --data s0a", prod.spare_address(7, 0))),
        "is not empty",
    );
}

#[test]
fn a_successor_that_an_operator_installs_fetches_its_config() {
    let mut prod = start("--shards 1");
    prod.kill(&["s0c"]);
    succeeds(&mut prod.skein("replace --dir prod s0c --host 127.0.0.5 --zone c"));
    let config = prod.remote().config;
    let peers = Vec::from_iter(config.nodes().map(|(_, node)| node.peer.to_string())).join(",");
    let node = |keys| {
        format!(
            "node --id {} --data new --config etc/cluster.toml --join {peers} {keys}",
            config.node(S0C).id
        )
    };
    fails_saying(&mut prod.skein(&node("")), "it is locked");
    prod.spawn("new", prod.skein(&node("--keys prod/keys")));
    prod.wait_for_successors(1);
    assert_eq!(skein_cluster::Config::load(prod.path("etc/cluster.toml")).unwrap(), config);
}

#[test]
#[cfg(target_os = "linux")]
fn the_unit_of_a_spare_leaves_what_the_unit_of_a_node_needs() {
    let mut prod = start("--insecure --shards 1");
    let address = prod.spare_address(5, 0);
    prod.spawn("spare", prod.unit_command("skein-spare@.service", "ExecStart=", &address));
    let _healer = prod.healer(&format!("--connect {}", prod.spare_address(2, 0)), &format!("{address} c"));
    prod.kill(&["s0c"]);
    eventually("the spare to end", || {
        prod.servers.get_mut("spare").unwrap().0.try_wait().unwrap().is_some_and(|end| end.success())
    });
    let id = succeeds(&mut prod.unit_command("skein-spare@.service", "ExecStart=", &address));
    prod.spawn("new", prod.unit_command("skein@.service", "ExecStart=", id.trim()));
    let mut cluster = prod.remote();
    let seed = cluster.config.first_node().clone();
    eventually("it to take its place", || {
        cluster.config = cluster.config_of(&seed, TIMEOUT).unwrap();
        cluster.config.node(S0C).id == id.trim() && is_healed(&cluster.status(TIMEOUT).unwrap())
    });
    assert_eq!(cluster.config.nodes().filter(|(_, node)| node.generation > 0).count(), 1);
}

#[test]
fn a_spare_that_could_not_become_a_node_says_so_before_it_is_needed() {
    let scratch = tempfile::TempDir::new().unwrap();
    fs::write(scratch.path().join("file"), "").unwrap();
    // Its port is taken, so one that overlooks the mistake fails too, and does not wait for ever.
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("127.0.0.1:{}", taken.local_addr().unwrap().port() - 2);
    for (words, advice) in
        [("--dir file", "cannot write file"), ("--dir dir --data data -- --seal off", "'--seal'")]
    {
        let mut spare = Command::new(SKEIN);
        spare.current_dir(&scratch).args(["spare", "--listen", &address]).args(words.split(' '));
        fails_saying(&mut spare, advice);
    }
}
