//! `INFO`, `SLOWLOG` and `CONFIG`. They describe a standalone master, since any node serves any key, and clients that
//! hear of a replica or a cluster would route around it.

use std::cell::LazyCell;

use skein_data::limits::MAX_VALUE_BYTES;
use skein_data::{Database, Databases, Glob, Level, Rights, ShardId, parse_integer};

use super::{Client, Context, REDIS_VERSION, Subcommands};
use crate::error::{Error, quote};
use crate::plan::is;
use crate::slow_log::{MAX_SLOW_REQUESTS, SLOW_US, SlowLog, SlowRequest};
use crate::survey::{Figures, KeyCount};
use crate::{Args, NodeInfo, USER_COUNTS, UserLoads};

const CONFIG: Subcommands = Subcommands {
    parent: "CONFIG",
    usages: &[("config|get", "<pattern> ..."), ("config|set", "notify-keyspace-events <flags>")],
};

const LATENCY: Subcommands = Subcommands { parent: "LATENCY", usages: &[("latency|latest", "")] };

const SLOWLOG: Subcommands = Subcommands {
    parent: "SLOWLOG",
    usages: &[("slowlog|get", "[<count>]"), ("slowlog|len", ""), ("slowlog|reset", "")],
};

/// Far more than there are settings.
const MAX_PATTERNS: usize = 256;

type Fields = Vec<(&'static str, String)>;

const SECTIONS: [&str; 10] = [
    "Server",
    "Clients",
    "Memory",
    "Persistence",
    "Stats",
    "Replication",
    "Cluster",
    "Skein",
    "Keyspace",
    "Users",
];

const DATABASES: [&str; Database::COUNT] = [
    "db0", "db1", "db2", "db3", "db4", "db5", "db6", "db7", "db8", "db9", "db10", "db11", "db12", "db13",
    "db14", "db15",
];

/// How long `INFO` waits for the keys to be counted. Without arguments it often serves as a health check.
const PATIENCE_US: u64 = 1_000_000;
const PLAIN_PATIENCE_US: u64 = 100_000;

/// A call of `INFO`.
pub(super) struct Info {
    sections: Vec<&'static str>,
    is_plain: bool,
    visible_shard: Option<ShardId>,
    /// Those in which its user may read every key.
    databases: Databases,
}

/// In a block or under `ASYNC` it shows the keys as they were last counted.
pub fn info(context: &mut Context, args: Args) -> Result<(), Error> {
    context.client.follows_lead |=
        matches!(args, [section, option] if is(section, "skein") && is(option, "follow"));
    context.out.verbatim(&Info::parse(args, context.client).text(context.node));
    Ok(())
}

/// The reply to `INFO skein`.
pub(crate) fn skein_section(node: &dyn NodeInfo) -> String {
    Info { sections: vec!["Skein"], is_plain: false, visible_shard: None, databases: Databases::default() }
        .text(node)
}

macro_rules! fields {
    ($($name:ident: $value:expr),* $(,)?) => { vec![$((stringify!($name), $value.to_string())),*] };
}

impl Info {
    pub fn parse(args: Args, client: &Client) -> Self {
        let asked = |name| args.iter().any(|arg| is(arg, name));
        let everything = args.is_empty() || ["all", "default", "everything"].into_iter().any(asked);
        let sections = SECTIONS
            .into_iter()
            .filter(|&name| {
                asked(name) || (everything && (name != "Users" || asked("all") || asked("everything")))
            })
            .collect();
        let is_open = |database: &Database| {
            client.login.acl().is_none_or(|acl| acl.allows_all(false) && acl.databases.contains(*database))
        };
        let databases = Database::all().filter(is_open).collect();
        Self { sections, is_plain: args.is_empty(), visible_shard: client.visible_shard, databases }
    }

    /// `None` if it needs no count.
    pub fn patience_us(&self) -> Option<u64> {
        self.sections.contains(&"Keyspace").then_some(if self.is_plain {
            PLAIN_PATIENCE_US
        } else {
            PATIENCE_US
        })
    }

    pub fn text(&self, node: &dyn NodeInfo) -> String {
        let figures = LazyCell::new(|| node.figures());
        let uptime_s = node.monotonic_us() / 1_000_000;
        let fields_of = |section| match section {
            "Server" => fields![
                redis_version: REDIS_VERSION,
                redis_mode: "standalone",
                process_id: figures.process_id,
                tcp_port: figures.tcp_port,
                uptime_in_seconds: uptime_s,
                uptime_in_days: uptime_s / 86_400,
            ],
            "Clients" => fields![
                connected_clients: figures.connected_clients,
                maxclients: figures.max_clients,
                blocked_clients: figures.blocked_clients,
            ],
            "Memory" => fields![
                used_memory: figures.resident_bytes,
                used_memory_human: format!("{:.2}M", figures.resident_bytes as f64 / f64::from(1 << 20)),
                used_memory_rss: figures.resident_bytes,
                total_system_memory: figures.system_memory_bytes,
                maxmemory: 0,
                maxmemory_policy: "noeviction",
            ],
            "Persistence" => fields![loading: 0],
            "Stats" => fields![
                total_connections_received: figures.connections_received,
                total_commands_processed: figures.commands_processed,
                instantaneous_ops_per_sec: figures.commands_per_s,
                total_net_input_bytes: figures.input_bytes,
                total_net_output_bytes: figures.output_bytes,
                evicted_keys: 0,
                evicted_clients: figures.evicted_clients,
            ],
            "Replication" => fields![role: "master", connected_slaves: 0],
            "Cluster" => fields![cluster_enabled: 0],
            "Skein" => about_skein(node),
            "Keyspace" => self.keyspace(&figures),
            _ => Vec::new(),
        };
        let texts = self.sections.iter().map(|&name| {
            let lines = if name == "Users" { users(node) } else { String::new() };
            fields_of(name).iter().fold(format!("# {name}\r\n{lines}"), |text, (name, value)| {
                text + name + ":" + value + "\r\n"
            })
        });
        texts.collect::<Vec<_>>().join("\r\n")
    }

    fn keyspace(&self, figures: &Figures) -> Fields {
        let line = |(database, name)| {
            let visible = figures
                .keys
                .iter()
                .filter(|(shard, it, _)| *it == database && self.visible_shard.is_none_or(|it| it == *shard));
            let sum = |part: fn(&KeyCount) -> u64| {
                visible.clone().map(|(.., count)| u128::from(part(count))).sum::<u128>()
            };
            let (keys, expiring) = (sum(|count| count.keys), sum(|count| count.expiring));
            let mean_ms = 1_000 * sum(|count| count.left_s) / expiring.max(1);
            (keys > 0).then(|| (name, format!("keys={keys},expires={expiring},avg_ttl={mean_ms}")))
        };
        Database::all()
            .zip(DATABASES)
            .filter(|(it, _)| self.databases.contains(*it))
            .filter_map(line)
            .collect()
    }
}

fn users(node: &dyn NodeInfo) -> String {
    let line = |(user, counts): (String, [u64; USER_COUNTS.len()])| {
        let counts = USER_COUNTS.iter().zip(counts).map(|((name, _), count)| format!("{name}={count}"));
        format!("user_{user}:{}\r\n", Vec::from_iter(counts).join(","))
    };
    node.user_loads().map(UserLoads::totals).unwrap_or_default().into_iter().map(line).collect()
}

fn about_skein(node: &dyn NodeInfo) -> Fields {
    let mut skein = vec![
        ("skein_version", env!("CARGO_PKG_VERSION").into()),
        ("skein_node", node.id().into()),
        ("skein_role", node.role().into()),
        ("skein_ballot", node.ballot().to_string()),
        ("skein_http", node.http_address()),
    ];
    if !node.slot_map().moved().is_empty() {
        let runs =
            node.slot_map().runs().map(|(slots, shard)| format!("{}-{}={shard}", slots.start(), slots.end()));
        skein.push(("skein_slots", runs.collect::<Vec<_>>().join(",")));
    }
    skein.extend(node.extra_info());
    skein
}

pub fn slowlog(Context { client, node, out, .. }: &mut Context, args: Args) -> Result<(), Error> {
    let empty = SlowLog::default();
    let (_, entries) = &mut *node.slow_log().unwrap_or(&empty).entries.lock();
    match (&args[0].to_ascii_lowercase()[..], &args[1..]) {
        (b"len", []) => _ = out.integer(entries.len()),
        (b"reset", []) => {
            client.login.permits_for_all("slowlog|reset", Rights::Admin)?;
            entries.clear();
            out.ok();
        }
        (b"get", count @ ([] | [_])) => {
            let count =
                count.first().map_or(Some(10), |word| parse_integer(word)).filter(|count| *count >= -1);
            let count = count.ok_or(Error::Invalid("count should be greater than or equal to -1"))?;
            let shown = entries.iter().take(count.try_into().unwrap_or(usize::MAX));
            out.array(shown.len());
            for (id, SlowRequest { unix_us, took_us, command, key, address, name }) in shown {
                // The entry names no database, and its key may have been cut short.
                let key = key.as_ref().filter(|_| client.login.acl().is_none_or(|acl| acl.hides_no_key()));
                out.array(6).integer(*id).integer(unix_us / 1_000_000).integer(*took_us);
                out.array(1 + key.iter().len()).bulk(command.to_ascii_uppercase());
                key.iter().fold(&mut *out, |out, key| out.bulk(key)).bulk(address).bulk(name);
            }
        }
        _ => return SLOWLOG.fall_back(args[0], out),
    }
    Ok(())
}

/// As in a Redis whose latency monitor is off, which is its default.
pub fn latency(context: &mut Context, args: Args) -> Result<(), Error> {
    if !is(args[0], "LATEST") || args.len() > 1 {
        return LATENCY.fall_back(args[0], &mut context.out);
    }
    context.out.array(0);
    Ok(())
}

/// Subscribing is what turns keyspace events on, so this only checks the flags. See `journal/keyspace-events.md`.
fn config_set(context: &mut Context, setting: &[u8], flags: &[u8]) -> Result<(), Error> {
    if !is(setting, "notify-keyspace-events") {
        return Err(Error::Invalid(
            "CONFIG SET takes only notify-keyspace-events; other settings are in cluster.toml",
        ));
    } else if !flags.iter().all(|flag| b"KEg$lshztdxemnocA".contains(flag)) {
        return Err(Error::Invalid("Invalid event class character. Use 'Ag$lshzxeKEtmdn'."));
    }
    Error::unless_active(Level::DATABASES, context.node.level())?;
    context.out.ok();
    Ok(())
}

pub fn config(context: &mut Context, args: Args) -> Result<(), Error> {
    if let [verb, setting, flags] = args
        && is(verb, "SET")
    {
        return config_set(context, setting, flags);
    }
    if !is(args[0], "GET") || args.len() == 1 {
        return CONFIG.fall_back(args[0], &mut context.out);
    }
    if args.len() > 1 + MAX_PATTERNS {
        return Err(Error::Invalid("too many patterns: the limit is 256"));
    }
    let max_value_bytes = MAX_VALUE_BYTES.to_string();
    let (slow_us, max_slow_requests) = (SLOW_US.to_string(), MAX_SLOW_REQUESTS.to_string());
    let settings = [
        ("appendfsync", "always"),
        ("appendonly", "yes"),
        ("databases", if context.node.level() >= Level::DATABASES { "16" } else { "1" }),
        ("maxmemory", "0"),
        ("maxmemory-policy", "noeviction"),
        ("notify-keyspace-events", if context.node.level() >= Level::DATABASES { "gxKE" } else { "" }),
        ("proto-max-bulk-len", &max_value_bytes),
        ("save", ""),
        ("slowlog-log-slower-than", &slow_us),
        ("slowlog-max-len", &max_slow_requests),
        ("timeout", "0"),
    ];
    let patterns: Vec<_> =
        args[1..].iter().map(|arg| Glob::new(quote(arg).to_ascii_lowercase().as_bytes())).collect();
    let found: Vec<_> = settings
        .iter()
        .filter(|(name, _)| patterns.iter().any(|pattern| pattern.matches(name.as_bytes())))
        .collect();
    context.out.map(found.len());
    for (name, value) in found {
        context.out.bulk(name).bulk(value);
    }
    Ok(())
}
