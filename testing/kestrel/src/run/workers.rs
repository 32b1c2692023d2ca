//! Driving one run from several machines.
//!
//! Every worker is started with the same plan. Worker 0 listens, and each of the others keeps one TCP
//! connection to it, over which four pieces of data pass:
//!
//! ```text
//! worker i   its number and plan ─▶            loaded ─▶            its audited record ─▶
//! worker 0                 ◀─ the run's name and layout  ◀─ all loaded            audits the accounts, and reports
//! ```
//!
//! A history adds two rounds to the loading, and the audit waits for all drivers. The run starts a fixed time after "all loaded", so the machines' clocks need not agree.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::record::Record;
use crate::threads::on_threads;
use crate::workload::Layout;
use crate::{Error, Plan, Worker};

/// How long the workers of a run may take to find each other.
const MEETING: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(50);

/// A worker's place in a run that several drive.
#[derive(Clone, Debug)]
pub struct Team {
    /// Which one this is.
    pub worker: Worker,
    /// Where worker 0 listens for the others, as `host:port`.
    pub gather: String,
}

/// This worker's connections to the others.
pub(crate) struct Workers {
    pub worker: Worker,
    /// The random name that makes the run's keys fresh.
    pub run: u32,
    /// Worker 0's. While slots move, each sees another, and some riders would be nobody's to load.
    pub layout: Layout,
    /// To everybody else for worker 0; to worker 0 for the rest.
    streams: Vec<TcpStream>,
}

impl Workers {
    pub fn meet(team: Option<&Team>, plan: &Plan, layout: Layout) -> Result<Self, Error> {
        let run = fastrand::u32(..);
        match team {
            None => Ok(Self { worker: Worker::ALONE, run, layout, streams: Vec::new() }),
            Some(team) if team.worker.index == 0 => {
                Self::gather(team, plan, run, layout).map_err(Error::Workers)
            }
            Some(team) => Self::join(team, plan).map_err(Error::Workers),
        }
    }

    pub fn leads(&self) -> bool {
        self.worker.index == 0
    }

    fn gather(team: &Team, plan: &Plan, run: u32, layout: Layout) -> io::Result<Self> {
        let listener = TcpListener::bind(&team.gather)?;
        listener.set_nonblocking(true)?;
        let mut missing: Vec<_> =
            (1..team.worker.count).map(|index| Worker { index, ..team.worker }).collect();
        let mut streams = Vec::new();
        while !missing.is_empty() {
            let absent = |_| io::Error::other(format!("worker {} did not come", missing[0].index));
            let (stream, _) = keep_trying(|| listener.accept()).map_err(absent)?;
            stream.set_nonblocking(false)?;
            let (worker, theirs): (Worker, Plan) = receive(&stream)?;
            let place = missing.iter().position(|&expected| expected == worker).filter(|_| theirs == *plan);
            let stranger = || io::Error::other(format!("{worker:?} came twice, or with other options"));
            missing.remove(place.ok_or_else(stranger)?);
            streams.push(stream);
        }
        streams.iter().try_for_each(|stream| send(stream, &(run, &layout)))?;
        Ok(Self { worker: team.worker, run, layout, streams })
    }

    fn join(team: &Team, plan: &Plan) -> io::Result<Self> {
        let stream = keep_trying(|| TcpStream::connect(&team.gather))?;
        send(&stream, &(team.worker, plan))?;
        let (run, layout) = receive(&stream)?;
        Ok(Self { worker: team.worker, run, layout, streams: vec![stream] })
    }

    /// Has worker 0 `decide` something, and returns that at every worker.
    pub fn agree<T: Serialize + DeserializeOwned>(
        &self,
        decide: impl FnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        if !self.leads() {
            return receive(&self.streams[0]).map_err(Error::Workers);
        }
        let decision = decide()?;
        self.streams.iter().try_for_each(|stream| send(stream, &decision)).map_err(Error::Workers)?;
        Ok(decision)
    }

    /// The first half of a barrier: returns, at worker 0, once all have come this far.
    pub fn arrive(&self) -> Result<(), Error> {
        self.pass_signal(!self.leads())
    }

    /// The second half: returns at every worker at the same moment, give or take one message delay.
    pub fn start_together(&self) -> Result<(), Error> {
        self.pass_signal(self.leads())
    }

    fn pass_signal(&self, sending: bool) -> Result<(), Error> {
        let pass = |stream| if sending { send(stream, &()) } else { receive(stream) };
        self.streams.iter().try_for_each(pass).map_err(Error::Workers)
    }

    /// Gives worker 0 the record of the whole run, and the others nothing.
    pub fn pool(self, mine: Record) -> Result<Option<Record>, Error> {
        if !self.leads() {
            return send(&self.streams[0], &mine).map(|()| None).map_err(Error::Workers);
        }
        let theirs = on_threads(self.streams.len(), |at| receive(&self.streams[at]).map_err(Error::Workers))?;
        Ok(Some(Record::merge(theirs.into_iter().chain([mine]))))
    }
}

fn keep_trying<T>(attempt: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let began = Instant::now();
    loop {
        match attempt() {
            Err(_) if began.elapsed() < MEETING => sleep(POLL),
            result => return result,
        }
    }
}

fn send(mut stream: &TcpStream, message: &impl Serialize) -> io::Result<()> {
    let body = postcard::to_stdvec(message).map_err(io::Error::other)?;
    stream.set_nodelay(true)?;
    stream.write_all(&(body.len() as u64).to_le_bytes())?;
    stream.write_all(&body)
}

fn receive<T: DeserializeOwned>(mut stream: &TcpStream) -> io::Result<T> {
    let (mut length, mut body) = ([0; 8], Vec::new());
    stream.read_exact(&mut length)?;
    stream.take(u64::from_le_bytes(length)).read_to_end(&mut body)?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_that_saw_different_slots_take_the_layout_of_the_first() {
        let gather = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
        let meet = |index: usize, shards| {
            let team = Team { worker: Worker { index, count: 2 }, gather: gather.clone() };
            Workers::meet(Some(&team), &Plan::new(1, POLL), Layout::even(shards)).unwrap().layout
        };
        std::thread::scope(|scope| {
            scope.spawn(|| assert!(meet(1, 5) == Layout::even(4)));
            assert!(meet(0, 4) == Layout::even(4));
        });
    }
}
