//! Warnings that no single node can give, because they take the statuses of several.

use std::collections::{BTreeMap, BTreeSet};

use skein_monitoring::NodeStatus;

const SHOWN_NODES: usize = 3;

pub(super) fn warnings(nodes: &[&NodeStatus]) -> Vec<String> {
    let mut warnings = Vec::new();
    let mut compare = |what: &str, advice: &str, value: &dyn Fn(&NodeStatus) -> String| {
        warnings.extend(
            difference(nodes, value).map(|who| format!("the nodes differ in {what}: {who}; {advice}")),
        );
    };
    compare("version", "finish the upgrade, or roll it back", &|node| {
        format!("{} (up to level {})", node.version, node.levels.newest)
    });
    compare("users or authorities", "install the same keys everywhere, and reload them", &|node| {
        node.users.clone().unwrap_or_else(|| "none".into())
    });
    for name in BTreeSet::from_iter(nodes.iter().flat_map(|node| node.settings.keys())) {
        let effect = if name == "rollback_tolerance" { ", and a shard has its smallest" } else { "" };
        compare(&format!("`{name}`{effect}"), "install one cluster.toml, and run `skein restart`", &|node| {
            node.settings.get(name).map_or("the default", String::as_str).to_owned()
        });
    }
    let bound = nodes.iter().map(|node| node.levels.bound).max().unwrap_or_default();
    if nodes.iter().any(|node| node.levels.active < bound && node.levels.newest >= bound) {
        warnings.push(format!(
            "level {bound} is not active everywhere; if that lasts, repeat `skein upgrade --finalize`"
        ));
    }
    warnings
}

/// Who has which value, the rarest first, unless all have the same.
fn difference(nodes: &[&NodeStatus], value: &dyn Fn(&NodeStatus) -> String) -> Option<String> {
    let mut holders = BTreeMap::<_, Vec<_>>::new();
    nodes.iter().for_each(|node| holders.entry(value(node)).or_default().push(node.id.as_str()));
    let mut holders = Vec::from_iter(holders);
    holders.sort_by_key(|(_, ids)| ids.len());
    let describe = |(value, ids): &(String, Vec<&str>)| match ids.len() {
        1 => format!("{} has {value}", ids[0]),
        ..=SHOWN_NODES => format!("{} have {value}", ids.join(", ")),
        count => format!("{} and {} others have {value}", ids[0], count - 1),
    };
    (holders.len() > 1).then(|| Vec::from_iter(holders.iter().map(describe)).join(", and "))
}
