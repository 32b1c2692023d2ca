//! Resolves the paths that modules name, and looks for cycles between sibling modules.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::modules::{Modules, Segments};

/// Re-exports are followed this far, which stops a `use` that names itself.
const MAX_DEPTH: usize = 8;

/// For each module, the siblings that it or its submodules use, each with one example.
type Graph = BTreeMap<Segments, BTreeMap<Segments, String>>;

/// Describes a shortest cycle through each module that is on one, unless an earlier cycle has shown that module.
pub fn cycles(modules: &Modules) -> Vec<String> {
    let mut graph = Graph::new();
    for (from, module) in modules {
        for item in module.named.iter().filter_map(|path| resolve(modules, from, path, MAX_DEPTH)) {
            let to = if modules.contains_key(&item) { &item[..] } else { &item[..item.len() - 1] };
            if let Some(fork) = from.iter().zip(to).position(|(one, other)| one != other) {
                let example = format!("  {} uses {}\n", from.join("::"), item.join("::"));
                graph.entry(from[..=fork].into()).or_default().entry(to[..=fork].into()).or_insert(example);
            }
        }
    }
    let (mut cycles, mut shown) = (Vec::new(), BTreeSet::new());
    for start in graph.keys() {
        if let Some(cycle) = shortest_cycle(&graph, start).filter(|_| !shown.contains(start)) {
            cycles.push(cycle.windows(2).map(|edge| &graph[edge[0]][edge[1]][..]).collect());
            shown.extend(cycle);
        }
    }
    cycles
}

fn shortest_cycle<'a>(graph: &'a Graph, start: &'a Segments) -> Option<Vec<&'a Segments>> {
    let (mut queue, mut seen) = (VecDeque::from([vec![start]]), BTreeSet::new());
    while let Some(route) = queue.pop_front() {
        for next in graph.get(*route.last()?).into_iter().flat_map(BTreeMap::keys) {
            let route = [&route[..], &[next]].concat();
            if next == start {
                return Some(route);
            }
            queue.extend(seen.insert(next).then_some(route));
        }
    }
    None
}

/// Where the module or item that `path` names in `from` is defined. `None` if that is in another crate.
fn resolve(modules: &Modules, from: &Segments, path: &[String], depth: usize) -> Option<Segments> {
    let mut at = from.clone();
    for (number, name) in path.iter().enumerate() {
        let Some(module) = modules.get(&at) else { break };
        let child = [&at[..], std::slice::from_ref(name)].concat();
        let follow = |path: &Segments| resolve(modules, &at, path, depth.checked_sub(1)?);
        let in_glob = |glob| resolve(modules, &follow(glob)?, std::slice::from_ref(name), depth / 2);
        at = match &name[..] {
            "crate" => Vec::new(),
            "self" => at,
            "super" => at[..at.len().checked_sub(1)?].into(),
            _ if modules.contains_key(&child) || module.defined.contains(name) => child,
            _ if module.imports.contains_key(name) => follow(&module.imports[name])?,
            // What is found nowhere must have been defined by a macro, unless it is the name of a crate.
            _ => module.globs.iter().find_map(in_glob).or((number > 0).then_some(child))?,
        };
    }
    Some(at)
}
