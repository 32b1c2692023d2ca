//! Hostile scripts must end, with the right outcome, on a small stack.
//!
//! No test asserts speed, but most of these would run for hours if they escaped the meter.
//! `--nocapture` prints how long each took.

use std::time::Instant;

use skein_lua::Budget;

use crate::{LARGE, SMALL, cases, outcome};

/// Half of what a node's threads have.
const STACK_BYTES: usize = 1 << 20;

/// Lua hashes a number to the sum of its two halves, modulo one less than the table's size.
const COLLIDE: &str = "local function COLLIDE(S, f) \
    for high = 0, 63 do for m = 1, S / 128 do f(2^52 + high * 2^32 + m * (S - 1) - high) end end end";

/// Defines a table of 30 entries whose length is 2^29, because `#` probes the powers of two.
fn huge_table() -> String {
    let entries: String = (0..=29).map(|power| format!("[2^{power}] = 1, ")).collect();
    format!("local HUGE = {{{entries}}} assert(#HUGE == 2^29)")
}

fn hostile_sources() -> Vec<(&'static str, String)> {
    let locals = format!("local a{} ", ",a".repeat(199));
    let alike =
        (0..6000).map(|n| format!("'{:x<40}',", format!("{n:04}").replace("", "x"))).collect::<String>();
    vec![
        ("OutOfSteps", format!("local a return a{}", " or a".repeat(50_000))),
        ("OutOfSteps", format!("local a if a then {} end", "elseif a then ".repeat(40_000))),
        ("OutOfSteps", format!("local a while a do {} end", "do break end ".repeat(40_000))),
        // The longest chains that fit in a script of 256 KiB. A fast machine compiles them within its time.
        ("OutOfSteps or _", format!("local a if a then {} end", "elseif a then ".repeat(18_000))),
        ("OutOfSteps or _", format!("local a while a do {} end", "do break end ".repeat(20_000))),
        (
            "OutOfSteps or _",
            format!("{locals} return function() ").repeat(60) + &"x=x ".repeat(5000) + &"end ".repeat(60),
        ),
        ("OutOfSteps or _", format!("local t = {{{alike}}}")),
        ("too many syntax levels", format!("return {}", "(".repeat(9000))),
        ("too many syntax levels", format!("return {}", "{".repeat(9000))),
        ("too many syntax levels", "function f() ".repeat(2000)),
        ("too many syntax levels", format!("return 1 {}", "..'x'".repeat(2000))),
        ("unexpected symbol", "\x1bLuaQ\0\x01\x04\x08\x04\x08\0".to_owned()),
    ]
}

fn attack(budget: Budget, size: usize) {
    let helpers = [("HUGE", huge_table()), ("COLLIDE", COLLIDE.to_owned())];
    let listed = cases(include_str!("attacks.txt")).map(|case| {
        let (allowed, script) = case.split_once(" <= ").unwrap();
        let helper = helpers.iter().find(|(name, _)| script.contains(name)).map_or("", |(_, code)| code);
        (allowed, format!("local N = {size} {helper}; {script}"))
    });
    let attacks: Vec<_> = listed.chain(hostile_sources()).collect();
    let run_all = move || {
        let mut wrong = Vec::new();
        for (allowed, source) in attacks {
            let (start, outcome) = (Instant::now(), outcome(&source, budget));
            println!("{:9.2} ms  {outcome:.12}  {source:.200}", start.elapsed().as_secs_f64() * 1e3);
            let is_allowed =
                |allowed: &str| if allowed == "_" { outcome == "_" } else { outcome.contains(allowed) };
            if !allowed.split(" or ").any(is_allowed) {
                wrong.push(format!("{source:.400}\n  gave {outcome:.200}"));
            }
        }
        assert!(wrong.is_empty(), "{}", wrong.join("\n"));
    };
    std::thread::Builder::new().stack_size(STACK_BYTES).spawn(run_all).unwrap().join().unwrap();
}

#[test]
fn attacks_fail_with_a_small_budget() {
    attack(SMALL, 100_000);
}

#[test]
fn attacks_fail_with_a_tenth_of_a_large_budget() {
    attack(Budget { steps: LARGE.steps / 10, ..LARGE }, 2_000_000);
}

#[test]
fn attacks_fail_with_a_large_budget() {
    attack(LARGE, 2_000_000);
}
