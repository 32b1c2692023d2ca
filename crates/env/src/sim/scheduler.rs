//! Runs simulated threads as coroutines, on the thread that owns the simulation.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::marker::PhantomData;
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};
use fastrand::Rng;
use slab::Slab;

/// The disk that a process sees. Its type is erased, because disks depend on the scheduler.
type Mount = Arc<dyn Any + Send + Sync>;

const STACK_BYTES: usize = 1 << 20;

/// A thread that is started or woken runs up to this much later, which shuffles the order of threads.
const WAKE_UP_US: u64 = 30;

thread_local! {
    /// Whether there is a scheduler. Real threads look at nothing else.
    static IS_ACTIVE: Cell<bool> = const { Cell::new(false) };
    static SCHEDULER: RefCell<Option<Scheduler>> = const { RefCell::new(None) };
    /// The stacks of threads that have ended. Mapping a new one takes longer than most threads run.
    static STACKS: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
}

/// Names something that threads wait for, by its address. Keys are only compared, so addresses decide nothing.
#[derive(Clone, Copy, PartialEq)]
pub struct Key(usize);

impl Key {
    pub fn of<T>(thing: &T) -> Self {
        Self(std::ptr::from_ref(thing).addr())
    }
}

struct Scheduler {
    epoch: Instant,
    now_us: u64,
    rng: Rng,
    processes: Vec<ProcessState>,
    threads: Slab<Thread>,
    /// When which thread runs next, with a serial number. Only the latest timer of a thread counts.
    timers: BinaryHeap<Reverse<(u64, u64, usize)>>,
    timers_set: u64,
    current: Option<usize>,
}

struct ProcessState {
    disk: Mount,
    paused_until_us: u64,
    counters: Vec<(Key, AtomicU64)>,
}

struct Thread {
    process: usize,
    flags: Arc<Flags>,
    /// `None` while it runs.
    coroutine: Option<Coroutine<(), (), ()>>,
    yielder: Option<NonNull<Yielder<(), ()>>>,
    timer: Option<u64>,
    waits_for: Option<Key>,
}

impl Scheduler {
    fn set_timer(&mut self, thread: usize, at_us: u64) {
        self.timers_set += 1;
        self.threads[thread].timer = Some(self.timers_set);
        self.timers.push(Reverse((at_us, self.timers_set, thread)));
    }

    fn make_ready(&mut self, thread: usize) {
        let at_us = self.now_us + self.rng.u64(..=WAKE_UP_US);
        self.set_timer(thread, at_us);
    }

    fn next(&mut self) -> Option<(u64, usize)> {
        loop {
            let &Reverse((at_us, timer, number)) = self.timers.peek()?;
            let thread = self.threads.get(number).filter(|thread| thread.timer == Some(timer));
            match thread.map(|thread| self.processes[thread.process].paused_until_us) {
                Some(paused_until_us) if paused_until_us <= at_us => return Some((at_us, number)),
                paused_until_us => {
                    self.timers.pop();
                    paused_until_us.into_iter().for_each(|until_us| self.set_timer(number, until_us));
                }
            }
        }
    }

    fn current(&mut self) -> &mut Thread {
        &mut self.threads[self.current.expect("only a simulated thread may do this")]
    }

    fn process(&mut self) -> &mut ProcessState {
        let process = self.current().process;
        &mut self.processes[process]
    }

    fn add(&mut self, process: usize, work: impl FnOnce() + 'static) -> usize {
        let stack = STACKS.with_borrow_mut(Vec::pop);
        let stack =
            stack.unwrap_or_else(|| DefaultStack::new(STACK_BYTES).expect("there is room for a stack"));
        let coroutine = Some(Coroutine::with_stack(stack, |yielder, ()| {
            with(|scheduler| scheduler.current().yielder = Some(yielder.into()));
            work();
        }));
        let flags = Arc::default();
        self.threads.insert(Thread { process, flags, coroutine, yielder: None, timer: None, waits_for: None })
    }
}

fn with<T>(act: impl FnOnce(&mut Scheduler) -> T) -> T {
    SCHEDULER.with_borrow_mut(|scheduler| act(scheduler.as_mut().expect("a simulation is under way")))
}

/// Runs a thread until it waits or ends.
fn resume(number: usize) {
    let mut coroutine = with(|scheduler| {
        scheduler.current = Some(number);
        let thread = scheduler.current();
        thread.timer = None;
        thread.coroutine.take().expect("a thread that runs is not resumed")
    });
    if coroutine.resume(()) == CoroutineResult::Yield(()) {
        with(|scheduler| scheduler.current().coroutine = Some(coroutine));
    } else {
        STACKS.with_borrow_mut(|stacks| stacks.push(coroutine.into_stack()));
        with(|scheduler| scheduler.threads.remove(number)).flags.end();
    }
    with(|scheduler| scheduler.current = None);
}

/// Ends the threads of these processes where they stand, and frees what they hold.
fn kill(is_doomed: impl Fn(usize) -> bool) {
    let doomed: Vec<_> = with(|Scheduler { threads, current, .. }| {
        *current = None;
        let numbers: Vec<_> =
            threads.iter().filter(|(_, thread)| is_doomed(thread.process)).map(|(n, _)| n).collect();
        numbers.into_iter().filter_map(|number| threads.remove(number).coroutine).collect()
    });
    for mut coroutine in doomed {
        if Simulation::LEAKS {
            std::mem::forget(coroutine);
        } else {
            coroutine.force_unwind();
            STACKS.with_borrow_mut(|stacks| stacks.push(coroutine.into_stack()));
        }
    }
}

/// While this exists, all of this crate is simulated on the thread that made it.
pub struct Simulation(PhantomData<*const ()>);

impl Simulation {
    /// Whether killed threads keep their memory. Freeing it takes unwinding, which some builds lack.
    pub const LEAKS: bool = cfg!(panic = "abort");

    /// Begins at time 0. It also seeds the thread's own `fastrand` generator.
    pub fn new(seed: u64) -> Self {
        assert!(!IS_ACTIVE.replace(true), "a thread runs one simulation at a time");
        let mut rng = Rng::with_seed(seed);
        fastrand::seed(rng.u64(..));
        let (processes, threads, timers) = Default::default();
        let (epoch, now_us, timers_set, current) = (Instant::now(), 0, 0, None);
        SCHEDULER.set(Some(Scheduler {
            epoch,
            now_us,
            rng,
            processes,
            threads,
            timers,
            timers_set,
            current,
        }));
        Self(PhantomData)
    }

    /// Moves the clock on, but not past [`next_us`](Self::next_us).
    pub fn set_time(&self, now_us: u64) {
        with(|scheduler| scheduler.now_us = now_us);
    }

    /// When the next thread is due to run.
    pub fn next_us(&self) -> Option<u64> {
        with(Scheduler::next).map(|(at_us, _)| at_us)
    }

    /// Moves the clock there, and runs that thread until it waits or ends. Its panic is the caller's. Returns the number
    /// of its process, which are counted from 0.
    pub fn run_next(&self) -> Option<usize> {
        let (at_us, number) = with(Scheduler::next)?;
        let process = with(|scheduler| scheduler.threads[number].process);
        self.set_time(at_us);
        resume(number);
        Some(process)
    }

    /// A process without threads, which sees `disk`.
    pub(super) fn add_process(&self, disk: Mount) -> Process {
        with(|Scheduler { processes, .. }| {
            processes.push(ProcessState { disk, paused_until_us: 0, counters: Vec::new() });
            Process(processes.len() - 1, PhantomData)
        })
    }
}

impl Drop for Simulation {
    fn drop(&mut self) {
        kill(|_| true);
        IS_ACTIVE.set(false);
        SCHEDULER.set(None);
    }
}

/// A simulated process. Dropping it kills its threads.
pub struct Process(usize, PhantomData<*const ()>);

impl Process {
    /// Starts a thread, and runs it until it first waits.
    pub fn run(&self, work: impl FnOnce() + 'static) {
        resume(with(|scheduler| scheduler.add(self.0, work)));
    }

    /// Keeps all its threads from running until then.
    pub fn pause_until(&self, until_us: u64) {
        with(|scheduler| scheduler.processes[self.0].paused_until_us = until_us);
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if is_active() {
            kill(|process| process == self.0);
        }
    }
}

/// Whether the calling thread is in a simulation.
#[inline]
pub fn is_active() -> bool {
    IS_ACTIVE.get()
}

pub fn spawn_sibling(work: impl FnOnce() + 'static) -> Arc<Flags> {
    with(|scheduler| {
        let process = scheduler.current().process;
        let number = scheduler.add(process, work);
        scheduler.make_ready(number);
        scheduler.threads[number].flags.clone()
    })
}

/// False for the simulation's owner, and for a thread that is unwinding.
pub fn can_wait() -> bool {
    is_active() && !std::thread::panicking() && with(|scheduler| scheduler.current.is_some())
}

/// Waits until `key` is [woken](wake), for at most `timeout`. Returns whether it was.
pub fn wait(key: Key, timeout: Duration) -> bool {
    suspend(Some(key), timeout);
    with(|scheduler| scheduler.current().waits_for.take().is_none())
}

pub fn sleep(duration: Duration) {
    suspend(None, duration);
}

#[expect(unsafe_code, reason = "a coroutine's yielder cannot be passed down through the code that it runs")]
fn suspend(key: Option<Key>, timeout: Duration) {
    let yielder = with(|scheduler| {
        let timeout_us = u64::try_from(timeout.as_nanos().div_ceil(1_000)).ok();
        if let Some((thread, at_us)) =
            scheduler.current.zip(timeout_us.and_then(|us| scheduler.now_us.checked_add(us)))
        {
            scheduler.set_timer(thread, at_us);
        }
        let thread = scheduler.current();
        thread.waits_for = key;
        thread.yielder.expect("a thread that runs has begun")
    });
    // SAFETY: `current` is set only while that coroutine runs, so we are on its stack, below the frame that lent the yielder.
    unsafe { yielder.as_ref() }.suspend(());
}

/// Wakes all who wait for `key`. Outside a simulation there are none.
#[inline]
pub fn wake(key: Key) {
    if is_active() {
        wake_waiters(key);
    }
}

fn wake_waiters(key: Key) {
    with(|scheduler| {
        let waiters = scheduler.threads.iter_mut().filter_map(|(number, thread)| {
            thread.waits_for.take_if(|awaited| *awaited == key).map(|_| number)
        });
        Vec::from_iter(waiters).into_iter().for_each(|number| scheduler.make_ready(number));
    });
}

pub fn instant() -> Instant {
    with(|scheduler| scheduler.epoch + Duration::from_micros(scheduler.now_us))
}

pub fn random_u64() -> u64 {
    with(|scheduler| scheduler.rng.u64(..))
}

pub fn flags() -> Arc<Flags> {
    with(|scheduler| scheduler.current().flags.clone())
}

pub fn disk() -> Mount {
    with(|scheduler| scheduler.process().disk.clone())
}

pub fn with_counter(key: Key, first: u64, change: impl FnOnce(&AtomicU64) -> u64) -> u64 {
    with(|scheduler| {
        let counters = &mut scheduler.process().counters;
        let at = counters.iter().position(|(other, _)| *other == key).unwrap_or_else(|| {
            counters.push((key, first.into()));
            counters.len() - 1
        });
        change(&counters[at].1)
    })
}

/// The state of a simulated thread that other threads set or wait for.
#[derive(Default)]
pub struct Flags {
    pub is_unparked: AtomicBool,
    pub has_ended: AtomicBool,
}

impl Flags {
    fn end(&self) {
        self.has_ended.store(true, Relaxed);
        wake(Key::of(&self.has_ended));
    }
}
