//! A ratchet on the number of a type's methods. The limit on a file's length cannot see a type that spreads over many files.

use std::collections::BTreeMap;

use crate::modules::Modules;

/// For any type that is not in [`LIMITS`].
const MOST_METHODS: usize = 60;
/// How far a type may shrink before its limit must follow.
const SLACK: usize = 10;

/// These may only fall. Give new behaviour a type of its own.
pub const LIMITS: &[(&str, usize)] = &[
    ("commands::Session", 69),
    ("data::OpenCollection", 79),
    ("frontend::Clients", 63),
    ("lua::Stack", 68),
    ("protocol::Conflicts", 68),
    ("protocol::Delegate", 92),
    ("protocol::Group", 185),
    ("protocol::Replica", 84),
    ("protocol::Scheduler", 95),
];

/// The number of methods, by `crate::Type`.
#[derive(Default)]
pub struct Widths(BTreeMap<String, usize>);

impl Widths {
    pub fn count(&mut self, name: &str, modules: &Modules) {
        for owner in modules.values().flat_map(|module| &module.methods) {
            *self.0.entry(format!("{name}::{owner}")).or_default() += 1;
        }
    }

    /// A line for each type that is wider than its limit, or far narrower.
    pub fn misfits(&self, limits: &[(&str, usize)]) -> Vec<String> {
        let limits = BTreeMap::from_iter(limits.iter().copied());
        let wide = self.0.iter().filter_map(|(name, &methods)| {
            let limit = limits.get(name.as_str()).map_or(MOST_METHODS, |&limit| limit);
            (methods > limit)
                .then(|| format!("{name} has {methods} methods, and may have {limit}. Split it.\n"))
        });
        let narrow = limits.iter().filter_map(|(&name, &limit)| {
            let methods = self.0.get(name).map_or(0, |&methods| methods);
            (methods + SLACK < limit)
                .then(|| format!("{name} has only {methods} methods. Lower its limit in {}.\n", file!()))
        });
        wide.chain(narrow).collect()
    }
}

#[test]
fn methods_count_across_modules_and_a_limit_must_fit() -> anyhow::Result<()> {
    let source =
        "struct A; impl A { fn a() {} #[cfg(test)] fn b() {} } impl Drop for A { fn drop(&mut self) {} }
        mod more { impl<T> super::A<T> { fn c() {} const D: u8 = 0; } }";
    let mut widths = Widths::default();
    widths.count("it", &crate::modules::parse("lib.rs".as_ref(), &|_| Ok(source.into()))?);
    let misfits = |limit| widths.misfits(&[("it::A", limit)]).concat();
    assert_eq!(misfits(1), "it::A has 2 methods, and may have 1. Split it.\n");
    assert_eq!([misfits(2), misfits(2 + SLACK)], ["", ""]);
    assert!(misfits(3 + SLACK).contains("Lower its limit"));
    Ok(())
}
