//! Checks that no crate has an import cycle between its modules, that no type [grows too wide](widths), and that no [list of
//! operations](lists) has a default. Run it with `cargo run -p skein-imports`.
//!
//! The rule on cycles holds at every level: the modules of a crate or of a folder, each together with its own submodules, must have
//! an order in which each names only earlier ones. A re-exported item counts where it is defined. A module may name the
//! items of its ancestors, since that is how Rust spreads one type's methods over several files. Test code is exempt.

mod graph;
mod lists;
mod modules;
mod widths;

use std::fs;
use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;

fn main() -> Result<ExitCode> {
    let (mut crates, mut cycles, mut widths) = (0, Vec::new(), widths::Widths::default());
    let mut lists = Vec::new();
    for folder in ["crates", "testing"] {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let source = entry.path().join("src");
            for root in
                ["lib.rs", "main.rs"].map(|name| source.join(name)).iter().filter(|root| root.exists())
            {
                let modules = modules::parse(root, &|path: &Path| fs::read_to_string(path))?;
                cycles.extend(
                    graph::cycles(&modules).iter().map(|cycle| format!("in {}:\n{cycle}", source.display())),
                );
                if folder == "crates" {
                    widths.count(&entry.file_name().to_string_lossy(), &modules);
                    for (path, module) in &modules {
                        let place = format!("{} {}", source.display(), path.join("::"));
                        lists.extend(
                            module
                                .lists
                                .iter()
                                .map(|list| format!("{place} lists {list}. Ask `Op::traits`.\n")),
                        );
                    }
                }
                crates += 1;
            }
        }
    }
    println!("{}{} import cycles in {crates} crates", cycles.concat(), cycles.len());
    let misfits = widths.misfits(widths::LIMITS);
    println!("{}{} types do not fit their limits", misfits.concat(), misfits.len());
    println!("{}{} lists of operations have a default", lists.concat(), lists.len());
    Ok(if cycles.is_empty() && misfits.is_empty() && lists.is_empty() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cycles(source: &str) -> Vec<String> {
        graph::cycles(&modules::parse(Path::new("lib.rs"), &|_| Ok(source.into())).unwrap())
    }

    #[test]
    fn a_cycle_is_found_through_re_exports_submodules_and_inline_paths() {
        let source = "pub use b::B as Renamed; pub use c::*;
            mod a { pub struct A; mod inner { use crate::Renamed; } }
            mod b { pub struct B(crate::C); }
            mod c { pub struct C; fn f() { println!(\"{}\", super::a::A); } }";
        assert_eq!(cycles(source), ["  a::inner uses b::B\n  b uses c::C\n  c uses a::A\n"]);
    }

    #[test]
    fn a_cycle_is_found_within_a_folder() {
        let source = "mod top { use self::a::A; mod a { pub struct A(super::b::B); } mod b { use super::A; pub struct B; } }";
        assert_eq!(cycles(source).len(), 1);
    }

    #[test]
    fn ancestors_and_tests_may_be_named() {
        let source = "struct Top(a::A); mod a { use super::Top; use crate::b::B; pub struct A; }
            mod b { pub struct B; #[cfg(test)] mod tests { use crate::a::A; } }";
        assert_eq!(cycles(source), [""; 0]);
    }
}
