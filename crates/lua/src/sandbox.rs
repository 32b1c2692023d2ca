//! A thread's interpreter, and its cache of compiled scripts.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;

use foldhash::HashMap;

use crate::library;
use crate::resp::{self, error_text};
use crate::run_state::{Buffers, RunState};
use crate::vm::{Function, Raise, Result, Slot, Snapshot, Stack, Value, Vm};
use crate::{Budget, Failure, Host, Invocation, long_brackets, source};

/// The limit on a thread's snapshots, which is room for about 500 small scripts.
const CACHE_BYTES: usize = 16 << 20;

/// What a typical run adds to the string table and to the stack.
const SPARE_STRINGS: u8 = 48;
const SPARE_SLOTS: usize = 48;

/// What a compiled script's snapshot has on its stack.
const GLOBALS: Slot = 1;
const ERROR_HANDLER: Slot = 2;
const SCRIPT: Slot = 3;

thread_local! {
    static SANDBOX: Cell<Option<Box<Sandbox>>> = const { Cell::new(None) };
}

/// Calls `body` with this thread's sandbox, or with a new one if that is in use or was lost in a panic.
pub fn with<T>(body: impl FnOnce(&mut Sandbox) -> T) -> T {
    let mut sandbox = SANDBOX.take().unwrap_or_else(|| Box::new(Sandbox::new()));
    let result = body(&mut sandbox);
    SANDBOX.set(Some(sandbox));
    result
}

struct Script {
    /// Two texts can have the same SHA-1.
    text: Box<[u8]>,
    snapshot: Snapshot,
    compile_steps: u64,
}

impl Script {
    fn size_bytes(&self) -> usize {
        self.text.len() + self.snapshot.size()
    }
}

pub struct Sandbox {
    vm: Vm,
    /// The interpreter with its libraries and no script.
    base: Snapshot,
    scripts: HashMap<[u8; 20], Rc<Script>>,
    /// The cached scripts, oldest first.
    order: VecDeque<[u8; 20]>,
    cached_bytes: usize,
    buffers: Buffers,
}

impl Sandbox {
    fn new() -> Self {
        let mut vm = Vm::new();
        let unlimited = Budget { steps: u64::MAX, memory_bytes: usize::MAX, is_hurried: false };
        let base = vm.prepare(None, unlimited, |stack| {
            library::install(stack)?;
            stack.push_function(&Function::InPlace(note_error_line));
            Ok::<_, Raise>(())
        });
        Self {
            vm,
            base: base.expect("the libraries fit an unlimited budget"),
            scripts: HashMap::default(),
            order: VecDeque::new(),
            cached_bytes: 0,
            buffers: Buffers::default(),
        }
    }

    pub fn check(&mut self, sha1: &[u8; 20], text: &[u8], budget: &mut Budget) -> Result<(), Failure> {
        self.load(sha1, text, budget).map(drop)
    }

    pub fn run<W: AsRef<[u8]>>(
        &mut self,
        invocation: &Invocation<W>,
        host: &mut dyn Host,
        budget: &mut Budget,
        reply: &mut Vec<u8>,
    ) -> Result<(), Failure> {
        let script = self.load(invocation.sha1, invocation.source, budget)?;
        let run_state = RunState::new(host, &mut self.buffers, invocation.random_seed);
        let result = self.vm.run(&script.snapshot, budget, run_state, |stack| {
            let mut steps = || {
                set_words(stack, "KEYS", invocation.keys)?;
                set_words(stack, "ARGV", invocation.args)?;
                stack.call(SCRIPT, Some(1), Some(ERROR_HANDLER))?;
                resp::write_value(stack, SCRIPT, reply)
            };
            steps().map_err(|error| Failure::Error(describe(stack, error, invocation.sha1)))
        });
        self.buffers.shrink();
        result
    }

    /// Compiles a script or finds it in the cache. Both cost the same steps.
    fn load(&mut self, sha1: &[u8; 20], text: &[u8], budget: &mut Budget) -> Result<Rc<Script>, Failure> {
        if let Some(script) = self.scripts.get(sha1).filter(|script| *script.text == *text) {
            return spend(budget, script.compile_steps).map(|()| script.clone());
        }
        let (granted, compile_steps) = (Budget { is_hurried: false, ..*budget }, source::compile_steps(text));
        spend(budget, compile_steps)?;
        let body = source::parse(text)?.body;
        let prepared = self.vm.prepare(Some(&self.base), granted, |stack| {
            library::open_mentioned(stack, GLOBALS, body).map_err(|_| Failure::OutOfMemory)?;
            if stack.compile(&long_brackets::widen(body), c"@user_script") {
                return make_room_for_runs(stack).map_err(|_| Failure::OutOfMemory);
            }
            let message = if let Value::String(message) = stack.get(SCRIPT) { message } else { b"" };
            Err(Failure::Error(error_text(
                &[b"ERR Error compiling script (new function): ", message].concat(),
            )))
        });
        if let Err(Failure::OutOfSteps) = prepared {
            budget.steps = 0;
        }
        let script = Rc::new(Script { text: text.into(), snapshot: prepared?, compile_steps });
        if self.scripts.contains_key(sha1) {
            return Ok(script);
        }
        self.cached_bytes += script.size_bytes();
        while self.cached_bytes > CACHE_BYTES
            && let Some(oldest) = self.order.pop_front()
        {
            self.cached_bytes -= self.scripts.remove(&oldest).map_or(0, |script| script.size_bytes());
        }
        self.order.push_back(*sha1);
        self.scripts.insert(*sha1, script.clone());
        Ok(script)
    }
}

fn spend(budget: &mut Budget, steps: u64) -> Result<(), Failure> {
    let left = budget.steps.checked_sub(steps);
    budget.steps = left.unwrap_or(0);
    left.map(drop).ok_or(Failure::OutOfSteps)
}

/// Grows the string table and the stack now, which every run would otherwise do again.
fn make_room_for_runs(stack: &mut Stack) -> Result<()> {
    for unused in 0..SPARE_STRINGS {
        stack.push_bytes(&[0, unused])?;
        stack.pop();
    }
    stack.collect_garbage()?;
    stack.reserve(SPARE_SLOTS)
}

fn set_words<W: AsRef<[u8]>>(stack: &mut Stack, name: &str, words: &[W]) -> Result<()> {
    stack.push_bytes(name.as_bytes())?;
    let table = stack.push_table(words.len(), 0)?;
    for (position, word) in (1..).zip(words) {
        stack.push_bytes(word.as_ref())?;
        stack.set_item(table, position);
    }
    stack.set(GLOBALS)
}

/// Called where an error that no `pcall` will catch is raised, while the script's frames still exist.
fn note_error_line(stack: &mut Stack) -> Result<usize> {
    stack.run_state().error_line = (1..=3).find_map(|level| stack.frame(level)?.line);
    Ok(1)
}

/// The text of the error reply for a script that failed.
#[cold]
fn describe(stack: &mut Stack, error: Raise, sha1: &[u8; 20]) -> Vec<u8> {
    let mut text = match error {
        Raise::Top => describe_value(stack).unwrap_or_default(),
        Raise::Message(message) | Raise::Argument(_, message) => format!("ERR {message}").into_bytes(),
        Raise::Abort => Vec::new(),
    };
    if let Some(line) = stack.run_state().error_line {
        text.extend(format!(" script: {}, on @user_script:{line}.", library::hex(sha1)).bytes());
    }
    text
}

fn describe_value(stack: &mut Stack) -> Result<Vec<u8>> {
    let error = stack.top();
    if stack.get(error) == Value::Table {
        return Ok(match stack.push_field(error, "err")? {
            Value::String(text) => error_text(text),
            _ => b"ERR unknown error".to_vec(),
        });
    }
    library::push_text(stack, error)?;
    let text = if let Value::String(text) = stack.get(stack.top()) { text } else { b"" };
    Ok([b"ERR ", &error_text(text)[..]].concat())
}
