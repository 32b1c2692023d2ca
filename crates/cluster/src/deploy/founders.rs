//! The folders that found a new cluster: formatting one, and reading the list of their ids.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;

use skein_config::{FolderId, NodeConfig};

use super::{Host, list};
use crate::Error;
use crate::error::Context;

/// How many nodes without an id an error names.
const MOST_NAMED: usize = 10;

/// Gives an empty data folder a random id, durably. One that has an id keeps it.
pub fn format_folder(path: &Path) -> Result<FolderId, Error> {
    let id = skein_storage::format(path, FolderId(skein_env::random_u64()))?;
    // The node runs as the folder's owner, who could not read a file of root's.
    let folder = fs::metadata(path).while_trying_to("read", path)?;
    if rustix::process::geteuid().is_root() && folder.uid() != 0 {
        let file = path.join(skein_storage::IDENTITY);
        lchown(&file, Some(folder.uid()), Some(folder.gid()))
            .while_trying_to("change the owner of", &file)?;
    }
    Ok(id)
}

/// Reads a file with lines of `[HOST] NODE ID`, in any order. Returns the ids in the order of `planned`.
pub(super) fn parse_list(file: &[u8], planned: &[&NodeConfig]) -> Result<Vec<FolderId>, Error> {
    const SAME_OPTIONS: &str = "give the same --hosts, --shards and --replicas as with --plan";
    let nodes: HashMap<_, _> = planned.iter().map(|node| (node.id.as_str(), node)).collect();
    let find = |id: &str| nodes.get(id.to_ascii_lowercase().as_str());
    let (mut folders, mut owners) = (HashMap::new(), HashMap::new());
    for row in list::rows(file)? {
        let (host, id, folder) = match &row.words[..] {
            // What a loop leaves if it cannot reach a server. A later line may make up for it.
            [id] | [_, id] if find(id).is_some() => continue,
            [id, folder] => (None, id, folder),
            [host, id, folder] => (Some(host), id, folder),
            _ => {
                return Err(
                    row.mistake("write `HOST NODE ID`: a line of --plan, and what `skein format` printed")
                );
            }
        };
        let node = find(id).ok_or_else(|| {
            row.mistake(format!("the cluster has no such node; write `HOST NODE ID`, and {SAME_OPTIONS}"))
        })?;
        let (id, planned) = (node.id.as_str(), &node.client.host);
        if host.is_some_and(|host| Host::parse_name(host).as_ref() != Some(planned)) {
            return Err(row.mistake(format!("{id} is to run on {planned}; {SAME_OPTIONS}")));
        }
        let folder: FolderId = folder.parse().map_err(|advice: &str| row.mistake(advice))?;
        let (first, line) = *folders.entry(id).or_insert((folder, row.line));
        if first != folder {
            return Err(row.mistake(format!(
                "line {line} gives {id} another id; keep the one that `skein format` prints for its data folder now"
            )));
        }
        let (owner, line) = *owners.entry(folder).or_insert((id, row.line));
        if owner != id {
            return Err(row.mistake(format!(
                "line {line} gives {owner} the same id; each node needs a folder of its own. If one is a copy, as from \
                 a machine image, empty it and format it again"
            )));
        }
    }
    let missing = planned.iter().filter(|node| !folders.contains_key(node.id.as_str()));
    let mut missing = Vec::from_iter(missing.map(|node| format!("{} on {}", node.id, node.client.host)));
    if missing.len() > MOST_NAMED {
        let more = missing.split_off(MOST_NAMED).len();
        missing.push(format!("and {more} more"));
    }
    if !missing.is_empty() {
        return Err(Error::NoFounder(missing.join(", ")));
    }
    Ok(planned.iter().map(|node| folders[node.id.as_str()].0).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, Deployment};

    fn parse_list(file: &[u8], config: &Config) -> Result<Vec<FolderId>, Error> {
        super::parse_list(file, &Vec::from_iter(config.nodes().map(|(_, node)| node)))
    }

    /// A plan for 180 servers, and its lines with the ids 0, 1, 2 and so on.
    fn planned() -> (Config, Vec<String>) {
        let hosts = String::from_iter((0..180).map(|host| format!("db{host} zone{}\n", host / 60)));
        let config = Deployment::plan(Host::parse_list(hosts.as_bytes()).unwrap(), 60, 3, 1).unwrap().config;
        let nodes = config.nodes().zip(0..);
        let lines = nodes.map(|((_, node), id)| format!("{} {} {}", node.client.host, node.id, FolderId(id)));
        let lines = lines.collect();
        (config, lines)
    }

    #[test]
    fn lines_may_come_in_any_order_and_a_second_pass_may_be_appended() {
        let (config, mut lines) = planned();
        lines[0] = "db0 s0a".into();
        lines.extend([lines[1].to_uppercase(), format!("s0a,{}", FolderId(0))]);
        lines.reverse();
        let folders = parse_list(lines.join("\r\n").as_bytes(), &config).unwrap();
        assert_eq!(folders, Vec::from_iter((0..180).map(FolderId)));
    }

    #[test]
    fn each_mistake_is_named() {
        let (config, lines) = planned();
        let (own, other) = (FolderId(0).to_string(), FolderId(1));
        for (first, advice) in [
            (String::new(), "no folder id for s0a on db0; run"),
            ("db0 s0a".into(), "no folder id for s0a on db0; run"),
            (format!("db0 s0a {other}"), "line 1 gives s0a the same id"),
            (format!("s0a {own}\ns0a {}", FolderId(999)), "line 1 gives s0a another id"),
            (format!("db0 s0a 1{}", &own[1..]), "mistyped"),
            (format!("db0 s0a {}", &own[1..]), "not a folder id"),
            (format!("db1 s0a {own}"), "s0a is to run on db0"),
            (format!("db0 s60a {own}"), "no such node"),
            (format!("db0 {own}"), "write `HOST NODE ID`"),
            (own, "write `HOST NODE ID`"),
            ("db0 s0a bash: skein: command not found".into(), "line 1, `db0 s0a bash"),
        ] {
            let file = format!("{first}\n{}", lines[1..].join("\n"));
            let message = parse_list(file.as_bytes(), &config).unwrap_err().to_string();
            assert!(message.contains(advice), "{message}");
        }
        assert!(parse_list(b"", &config).unwrap_err().to_string().contains(", and 170 more;"));
    }
}
