//! `INFO` and `CONFIG`. They describe a standalone master, since any node serves any key, and clients that
//! hear of a replica or a cluster would route around it.

use skein_data::Glob;
use skein_data::limits::MAX_VALUE_BYTES;

use super::{Context, REDIS_VERSION, Subcommands};
use crate::error::{Error, quote};
use crate::plan::is;
use crate::{Args, NodeInfo};

const CONFIG: Subcommands = Subcommands { parent: "CONFIG", usages: &[("config|get", "<pattern> ...")] };

/// Far more than there are settings.
const MAX_PATTERNS: usize = 256;

type Fields = Vec<(&'static str, String)>;

pub fn info(context: &mut Context, args: Args) -> Result<(), Error> {
    let asked = |name| args.iter().any(|arg| is(arg, name));
    let everything = args.is_empty() || ["all", "default", "everything"].into_iter().any(asked);
    let sections = sections(context.node).into_iter().filter(|(name, _)| everything || asked(name));
    let texts = sections.map(|(name, fields)| {
        fields.iter().fold(format!("# {name}\r\n"), |text, (name, value)| text + name + ":" + value + "\r\n")
    });
    context.out.verbatim(&texts.collect::<Vec<_>>().join("\r\n"));
    Ok(())
}

fn sections(node: &dyn NodeInfo) -> [(&'static str, Fields); 5] {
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
    [
        ("Server", vec![("redis_version", REDIS_VERSION.into()), ("redis_mode", "standalone".into())]),
        ("Persistence", vec![("loading", "0".into())]),
        ("Replication", vec![("role", "master".into()), ("connected_slaves", "0".into())]),
        ("Cluster", vec![("cluster_enabled", "0".into())]),
        ("Skein", skein),
    ]
}

pub fn config(context: &mut Context, args: Args) -> Result<(), Error> {
    if !is(args[0], "GET") || args.len() == 1 {
        return CONFIG.fall_back(args[0], &mut context.out);
    }
    if args.len() > 1 + MAX_PATTERNS {
        return Err(Error::Invalid("too many patterns: the limit is 256"));
    }
    let max_value_bytes = MAX_VALUE_BYTES.to_string();
    let settings = [
        ("appendfsync", "always"),
        ("appendonly", "yes"),
        ("databases", "1"),
        ("maxmemory", "0"),
        ("maxmemory-policy", "noeviction"),
        ("proto-max-bulk-len", &max_value_bytes),
        ("save", ""),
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
