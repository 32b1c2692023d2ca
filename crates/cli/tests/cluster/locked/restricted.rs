//! Users who are kept to some keys, channels and databases.

use serde_json::json;
use skein_client::Client;

use super::reload::change;
use super::*;
use crate::feed::Lines;
use crate::harness::dated;

const SHOP: &str = "--keys shop:* --read-keys fare:* --channels shop:* --databases 0,3";

fn log_in(cluster: &Cluster, name: &str) -> Connection {
    Connection::open_as(&cluster.node("s0a").client, Some(&user(cluster, name)), TIMEOUT).unwrap()
}

/// It sends a refused command again.
fn ask(connection: &mut Connection, command: &str) -> Reply {
    iter::repeat_with(|| connection.call(command).unwrap()).find(|it| !it.is_error("REFUSED")).unwrap()
}

#[test]
fn new_restrictions_close_the_users_connections_and_outlast_other_changes() {
    let cluster = locked(1);
    let mut open = ["PING", "MULTI", "SUBSCRIBE news"].map(|command| {
        let mut connection = log_in(&cluster, "app");
        assert!(!matches!(ask(&mut connection, command), Reply::Error(_)));
        connection
    });
    let mut bystander = log_in(&cluster, "reader");
    let said = change(&cluster, &format!("user app {SHOP}"));
    assert!(
        said.contains("--keys 'shop:*' --read-keys 'fare:*' --channels 'shop:*' --databases 0,3"),
        "{said}"
    );
    assert!(open.iter_mut().all(is_hung_up_on));
    assert_eq!(ask(&mut bystander, "ECHO here"), text("here"));

    let may = |command: &str| !ask(&mut log_in(&cluster, "app"), command).is_error("NOPERM");
    let rights = || {
        ["SET shop:a 1", "GET fare:a", "SET fare:a 1", "GET wallet", "PUBLISH news 1", "SELECT 3", "SELECT 1"]
            .map(may)
    };
    for words in
        ["--role read-write", "--add-password", "--drop-old-password", "--role admin --keep-password"]
    {
        change(&cluster, &format!("user app {words}"));
        assert_eq!(rights(), [true, true, false, false, false, true, false], "{words}");
    }
    change(&cluster, "user app --keys fare:* --keys wallet");
    assert_eq!(rights(), [false, true, true, true, false, true, false]);
    let users = || fs::read_to_string(Authority::at(cluster.local.dir()).users_path()).unwrap();
    let before = users();
    fails_saying(&mut skein(cluster.local.dir(), "user app --role monitor --databases 16"), "0 to 15");
    assert_eq!(users(), before);
    change(&cluster, "user app --unrestricted");
    assert_eq!(rights(), [true; 7]);
}

#[test]
fn a_feed_and_an_export_have_only_their_users_keys_and_no_backup_can_be_partial() {
    let cluster = locked(2);
    change(&cluster, &format!("user mailer --role backup {SHOP}"));
    let tool =
        |words: &str| remote(words, &cluster.node("s0a").client, &path_of(cluster.local.dir(), "mailer"));
    let mut feed = Lines::of(&mut tool("feed"));
    feed.next();
    let fields = String::from_iter((0..2_000).map(|number| format!(" secret{number} {}", "x".repeat(600))));
    for commands in [
        vec![format!("HSET wallets{fields}")],
        vec!["SELECT 1".into(), "SET shop:a secret".into()],
        [
            "MULTI",
            &format!("ONCE {}", dated("secret")),
            "MSET wallet secret shop:a 1",
            "ADD secret 1",
            "EXEC",
        ]
        .map(String::from)
        .into(),
        vec!["SELECT 3".into(), "RPUSH fare:a 2".into()],
    ] {
        assert!(!matches!(cluster.ask("s0a", &commands), Reply::Error(_)));
    }
    assert_eq!(feed.transaction(), json!([{"key": "shop:a", "op": "set", "value": "1"}]));
    assert_eq!(feed.transaction(), json!([{"db": 3, "key": "fare:a", "op": "rpush", "args": ["2"]}]));
    let export = succeeds(&mut tool("export"));
    assert!(export.contains("shop:a") && export.contains("fare:a") && !export.contains("secret"), "{export}");
    fails_saying(
        tool("backup").arg("--to").arg(cluster.scratch.path().join("partial")),
        "without restrictions",
    );

    // No tool is trusted to leave anything out.
    let id = cluster.local.config().cluster.0;
    for (node, shard, first) in [("s0a", 0, 0), ("s1a", 1, 8_192)] {
        let paths = [
            format!("/changes/{id}/{shard}/read/0/0/0/x/0?skips"),
            format!("/backup/{id}/piece/{first}/16383/0?reads=5"),
        ];
        for path in paths {
            let get = |name| {
                let (stream, more) =
                    (encrypted(&cluster, &cluster.node(node).http), "skein-accepts-part: yes\r\n");
                request(stream, &format!("GET {path}"), Some(&user(&cluster, name)), more)
            };
            eventually("the whole to show", || get("backup").contains("secret"));
            eventually("the part to come", || {
                let response = get("mailer");
                assert!(!response.contains("secret"), "{path}");
                response.starts_with("HTTP/1.1 200")
            });
        }
    }
}

#[test]
fn a_users_load_shows_in_the_status_the_metrics_and_info() {
    let cluster = locked(1);
    change(&cluster, &format!("user shop --role read-write {SHOP}"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (seeds, shop) = ([cluster.node("s0a").client.to_string()], user(&cluster, "shop"));
    let client = runtime.block_on(Client::connect_as(seeds, &shop)).unwrap().with_retry_timeout(TIMEOUT);
    assert!(runtime.block_on(client.set("shop:a", "1")).unwrap_err().to_string().contains("NOPERM"));
    runtime.block_on(client.with_token_prefix("shop:").set("shop:a", "1")).unwrap();

    let mut connection = log_in(&cluster, "shop");
    let count = |name: &str| {
        cluster.metric("s0a", &format!("skein_user_{name}_total"), |line| line.contains("user=\"shop\""))
    };
    ask(&mut connection, "GET wallet");
    ask(&mut connection, "EVAL return(string.rep('x',1e5)) 0");
    for name in ["commands", "script_microseconds", "input_bytes", "output_bytes", "denials"] {
        eventually(name, || count(name) > 0);
    }
    assert!(
        matches!(ask(&mut connection, "INFO users"), Reply::Text(text) if text.contains("user_shop:commands="))
    );
    std::thread::scope(|scope| {
        let status = scope.spawn(|| {
            let is_shown = || {
                succeeds(&mut skein(cluster.local.dir(), "status"))
                    .lines()
                    .any(|line| line.starts_with("shop "))
            };
            eventually("the user to show", is_shown);
        });
        while !status.is_finished() {
            ask(&mut connection, "GET shop:a");
        }
    });
    assert!(count("transactions") > 0);
}
