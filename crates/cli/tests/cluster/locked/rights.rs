//! Every command and every HTTP route, with every role, before and after its user is removed.
//!
//! The lists here are kept apart from the product's own. Whoever adds a command or a route must decide who may use it, and say so here.

use std::collections::BTreeMap;

use super::reload::change;
use super::*;

/// The first user of each role.
type Users = &'static [&'static str];

const ANYBODY: Users = &["removed", "monitor", "reader", "backup", "app", "admin"];
const USERS: Users = &["monitor", "reader", "backup", "app", "admin"];
const READERS: Users = &["reader", "backup", "app", "admin"];
const COPIERS: Users = &["backup", "admin"];
const WRITERS: Users = &["app", "admin"];
const ADMINS: Users = &["admin"];

/// Rights are checked before arguments, except those of a subcommand. So only that has any here, each after a `|`.
const COMMANDS: [(Users, &str); 5] = [
    (ANYBODY, "auth hello quit reset"),
    (
        USERS,
        "acl acl|dryrun acl|getuser acl|whoami async client client|getname client|id client|info client|list client|setinfo client|setname cluster cluster|info \
         cluster|keyslot cluster|myid cluster|myshare cluster|nodes cluster|shards cluster|slots command command|count command|docs \
         command|getkeys command|info command|list config config|get config|set discard echo info latency latency|latest multi ping pubsub \
         pubsub|channels pubsub|numpat pubsub|numsub pubsub|shardchannels pubsub|shardnumsub readonly readwrite select slowlog \
         slowlog|get slowlog|len time witness",
    ),
    (
        READERS,
        "bitcount bitfield_ro bitpos dbsize dump eval eval_ro evalsha evalsha_ro exec exists expiretime get getbit getrange hexists hexpiretime hpexpiretime hpttl httl \
         hget \
         hgetall hkeys hlen hmget hrandfield hscan hstrlen hvals keys lindex llen lpos lrange memory memory|usage mget object \
         object|encoding pexpiretime pfcount psubscribe pttl punsubscribe randomkey require scan scard script script|exists|a script|kill \
         script|load|a sdiff sinter sintercard sismember smembers smismember sort_ro srandmember sscan ssubscribe strlen subscribe \
         substr sunion sunsubscribe touch ttl type unsubscribe unwatch watch xinfo xinfo|consumers xinfo|groups xinfo|stream xlen \
         xpending xrange xread xrevrange zcard zcount zdiff zinter zintercard zlexcount zmscore zrandmember zrange zrangebylex \
         zrangebyscore zrank zrevrange zrevrangebylex zrevrangebyscore zrevrank zscan zscore zunion",
    ),
    (
        WRITERS,
        "add append bitfield bitop blmove blmpop blpop brpop brpoplpush bzmpop bzpopmax bzpopmin copy decr decrby del expire expireat \
         getdel getex getset hexpire hexpireat hgetdel hgetex hpersist hpexpire hpexpireat hsetex \
         hdel hincrby hincrbyfloat hmset hset hsetnx incr incrby incrbyfloat linsert lmove lmpop lpop lpush lpushx \
         lrem lset ltrim move mset msetnx once outcome persist pexpire pexpireat pfadd pfmerge psetex publish rename renamenx restore rpop rpoplpush rpush \
         rpushx sadd script|flush sdiffstore set setbit setex setnx setrange sinterstore smove sort spop spublish srem sunionstore \
         unlink xack xadd xautoclaim xclaim xdel xgroup xgroup|create xgroup|createconsumer xgroup|delconsumer xgroup|destroy \
         xgroup|restore xgroup|setid xreadgroup xsetid xtrim zadd zdiffstore zincrby zinterstore zmpop zpopmax zpopmin zrangestore \
         zrem zremrangebylex zremrangebyrank zremrangebyscore zunionstore",
    ),
    (ADMINS, "client|kill|a client|unblock|1 flushall flushdb slowlog|reset"),
];

/// Of the commands that take more than the role `monitor`, those that a user without any key or channel may send.
const KEYLESS: &str = "dbsize eval eval_ro evalsha evalsha_ro exec keys punsubscribe randomkey scan script script|exists|a script|kill \
    script|load|a sunsubscribe unsubscribe unwatch";

const SPECIAL_ARGUMENTS: [&str; 6] = [
    " 1 FIELDS 1 1",
    " 1 FIELDS 1 1 1",
    " STREAMS 1 0",
    " GROUP g c STREAMS 1 0",
    " 1 1 LEFT LEFT 1",
    " OR 1 1",
];

/// The routes that show no key, or only those that a restricted user may read.
const FOR_RESTRICTED: &str = "GET /health, GET /live, GET /safe-to-stop, GET /config, GET /metrics, GET /status, GET /changes, \
    GET /backup/_/piece/_/_/_, GET /backup/_/time, GET /changes/_/_/read/_/_/_/_/_, POST /changes/_/_/mark/_, POST /changes/_/_/tick/_";

/// A path has `_` for each parameter. That is valid for none, so no request changes anything.
const ROUTES: [(Users, &str); 4] = [
    (ANYBODY, "GET /health, GET /live, GET /safe-to-stop"),
    (
        USERS,
        "GET /, GET /config, GET /dashboard.css, GET /dashboard.js, GET /hot, GET /metrics, GET /overview, GET /slots/load, \
         GET /spare, GET /status, GET /stuck, GET /targets, GET /traces",
    ),
    (
        COPIERS,
        "GET /backup/_/piece/_/_/_, GET /backup/_/time, GET /changes, GET /changes/_/_/file/_, GET /changes/_/_/read/_/_/_/_/_, \
         POST /backup/_/reaches/_, POST /changes/_/_/mark/_, POST /changes/_/_/tick/_",
    ),
    (
        ADMINS,
        "POST /claim, POST /claim/tell/_, POST /claim/withdraw/_, POST /confirm-not-restored, POST /fault/_, POST /inherit/_/_/_, \
         POST /lead/_, POST /level/_/_, POST /move/_/_/_/_, POST /promote/_, POST /reinitialize/_, POST /resize, POST /restart/_, POST /restore/_, \
         POST /revoke/_/_/_, POST /slots/bytes, POST /spare, POST /turn/_/_, POST /unsafe-recover/_",
    ),
];

fn listed(lists: &[(Users, &'static str)], separator: &'static str) -> BTreeMap<&'static str, Users> {
    lists.iter().flat_map(|&(users, list)| list.split(separator).map(move |item| (item, users))).collect()
}

#[track_caller]
fn assert_lists(listed: impl Iterator<Item = String>, existing: Vec<String>) {
    let listed = Vec::from_iter(listed);
    let only_in = |one: &[String], other: &[String]| {
        Vec::from_iter(one.iter().filter(|it| !other.contains(it)).cloned())
    };
    let (new, gone) = (only_in(&existing, &listed), only_in(&listed, &existing));
    assert!(new.is_empty() && gone.is_empty(), "this test must list {new:?}, and must not list {gone:?}");
}

fn commands_of(cluster: &Cluster) -> Vec<String> {
    let texts = |command: &str| {
        let Reply::Array(items) = cluster.connect("s0a").call(command).unwrap() else { return Vec::new() };
        Vec::from_iter(
            items
                .into_iter()
                .filter_map(|it| if let Reply::Text(text) = it { Some(text.to_lowercase()) } else { None }),
        )
    };
    let mut all = texts("COMMAND LIST");
    for name in all
        .clone()
        .into_iter()
        .filter(|name| name != "async" && name != "quit" && !name.ends_with("subscribe"))
    {
        let usages =
            texts(&format!("{name} HELP")).into_iter().filter(|usage| usage.starts_with(&format!("{name} ")));
        all.extend(usages.map(|usage| name_of(&usage)));
    }
    all
}

fn name_of(command: &str) -> String {
    Vec::from_iter(command.split([' ', '|']).take(2)).join("|")
}

/// A router cannot list its routes, so they are read from the source.
fn routes_in(path: &Path) -> Vec<String> {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().flat_map(|entry| routes_in(&entry.unwrap().path())).collect();
    }
    let source = fs::read_to_string(path).unwrap().replace(char::is_whitespace, "");
    let unknown = [".nest(", "_service(\"", ".fallback"].into_iter().find(|way| source.contains(way));
    assert_eq!(unknown, None, "{path:?} adds routes in a way that this test cannot follow");
    let mut routes = Vec::new();
    for call in source.split(".route(").skip(1) {
        let (name, rest) = call.split_once(',').unwrap();
        let paths = match name {
            "probes::READINESS" => vec!["/health"],
            "probes::LIVENESS" => vec!["/live"],
            "probes::SAFE_TO_STOP" => vec!["/safe-to-stop"],
            "path" if path.ends_with("dashboard.rs") => vec!["/", "/dashboard.css", "/dashboard.js"],
            _ => vec![name.trim_matches('"')],
        };
        for path in paths {
            let parts =
                Vec::from_iter(path.split('/').map(|part| if part.starts_with('{') { "_" } else { part }));
            routes.extend(methods_of(rest).iter().map(|method| format!("{method} {}", parts.join("/"))));
        }
    }
    routes
}

/// Those of the `get(…).post(…)` with which `source` begins.
fn methods_of(source: &str) -> Vec<String> {
    let depths = source.chars().scan(0, |depth, letter| {
        *depth += i32::from(letter == '(') - i32::from(letter == ')');
        (*depth >= 0).then_some((*depth, letter))
    });
    let outermost = String::from_iter(depths.filter(|&(depth, _)| depth == 0).map(|(_, letter)| letter));
    outermost
        .split([')', '.', ','])
        .filter(|word| !["", "layer"].contains(word))
        .map(str::to_uppercase)
        .collect()
}

/// It has a further user, since the last cannot be removed.
fn one_locked_node() -> Cluster {
    let cluster = Cluster::start_like(Spec { locked: true, replicas: Some(1), ..Spec::default() }, 1);
    change(&cluster, "user last --role monitor");
    cluster
}

#[test]
fn every_command_takes_its_role_and_none_outlives_its_user() {
    let (cluster, commands) = (one_locked_node(), listed(&COMMANDS, " "));
    assert_lists(commands.keys().map(|it| name_of(it)), commands_of(&cluster));
    let try_all = |credentials: &Credentials, name: &str, denial: &str| {
        Vec::from_iter(commands.iter().map(|(command, users)| {
            let mut connection = Connection::over(encrypted_for(credentials, &cluster.node("s0a").client));
            let login = format!("AUTH {} {}", credentials.user(), credentials.password());
            let reply = connection.pipeline(&[login, command.replace('|', " ")]).unwrap().remove(1);
            // Without a password, `HELLO` itself asks for one.
            let may = users.contains(&name) && (name, *command) != ("removed", "hello");
            let is_denied = reply.is_error("NOPERM") || reply.is_error("NOAUTH");
            assert!(if may { !is_denied } else { reply.is_error(denial) }, "{command} by {name}: {reply:?}");
            connection
        }))
    };
    for name in USERS {
        let credentials = user(&cluster, name);
        let connections = try_all(&credentials, name, "NOPERM");
        change(&cluster, &format!("user {name} --remove"));
        for (mut connection, command) in connections.into_iter().zip(commands.keys()) {
            let reply = connection.call("PING").ok();
            assert!(
                reply.as_ref().is_none_or(|it| *command == "reset" && it.is_error("NOAUTH")),
                "{command} by {name}: {reply:?}"
            );
        }
        try_all(&credentials, "removed", "NOAUTH");
    }
}

#[test]
fn every_route_takes_its_role_and_none_outlives_its_user() {
    let (cluster, routes) = (one_locked_node(), listed(&ROUTES, ", "));
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../server/src");
    assert_lists(routes.keys().map(|it| it.to_string()), routes_in(&source));
    let try_all = |credentials: &Credentials, name: &str, denial: &str| {
        for (route, users) in &routes {
            let response =
                request(encrypted_for(credentials, &cluster.node("s0a").http), route, Some(credentials), "");
            let code = Some(&response[9..12]).filter(|code| ["401", "403"].contains(code));
            assert_eq!(code, (!users.contains(&name)).then_some(denial), "{route} by {name}: {response}");
        }
    };
    for name in USERS {
        let credentials = user(&cluster, name);
        try_all(&credentials, name, "403");
        change(&cluster, &format!("user {name} --remove"));
        try_all(&credentials, "removed", "401");
    }
}

#[test]
fn no_command_and_no_route_shows_or_changes_what_a_user_is_kept_from() {
    let cluster = one_locked_node();
    change(&cluster, "user nothing --role admin --keys x --channels x");
    change(&cluster, "user elsewhere --role admin --channels x --databases 3");
    for (name, command) in listed(&COMMANDS, " ")
        .into_iter()
        .filter(|&(_, users)| users.len() < USERS.len())
        .flat_map(|(command, _)| [("nothing", command), ("elsewhere", command)])
    {
        let mut connection =
            Connection::open_as(&cluster.node("s0a").client, Some(&user(&cluster, name)), TIMEOUT).unwrap();
        // Of these arguments, some fit each command.
        let tails = (0..8).map(|count| " 1".repeat(count)).chain(SPECIAL_ARGUMENTS.map(String::from));
        let replies = Vec::from_iter(tails.map(|tail| {
            let command = format!("{}{tail}", command.replace('|', " "));
            connection.pipeline(&["DISCARD", &command]).unwrap().remove(1)
        }));
        let is_keyless = KEYLESS.split(' ').any(|it| it == command);
        let is_denied = replies.iter().any(|reply| reply.is_error("NOPERM"));
        let is_served = replies.iter().any(|reply| !matches!(reply, Reply::Error(_)));
        assert!(
            is_keyless || (!is_served && (is_denied || name == "elsewhere")),
            "{command} by {name}: {replies:?}"
        );
    }
    let nothing = user(&cluster, "nothing");
    for (route, more) in
        listed(&ROUTES, ", ").into_keys().flat_map(|it| [(it, ""), (it, "skein-accepts-part: yes\r\n")])
    {
        let response = request(encrypted(&cluster, &cluster.node("s0a").http), route, Some(&nothing), more);
        let copies = route.contains("/changes") || route.contains("/backup");
        let may = FOR_RESTRICTED.split(", ").any(|it| it == route) && !(copies && more.is_empty());
        assert_eq!(&response[9..12] != "403", may, "{route}: {response}");
    }
}
