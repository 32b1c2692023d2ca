//! The [`Host`] of a simulated node's disk threads. What they ask of it becomes events of the world.

use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use skein_disk::{Disk, DiskState, Event, Host, Prefetcher, STREAM_TIMEOUT, Stream, Transfer};
use skein_env::sync::Mutex;
use skein_env::time::{Duration, Instant};
use skein_env::{mpsc, thread};
use skein_protocol::{Checkpoint, NodeId, Prepared, Refusal, Status, Stored, Ticket};
use skein_storage::{DataDir, Error, Reader};

/// What a thread of a simulated process asks of the world.
pub(in crate::world) enum HostCall {
    /// The log and the store are open.
    Loaded(Box<Started>),
    /// The replica has done the work of a turn, and wants the next at this time.
    Advanced(skein_protocol::TurnEnd),
    Post(Event),
    Admit(Vec<(Ticket, Prepared)>),
    Refuse(Ticket, Refusal),
    /// The answer is how long connecting takes, and the connection if it succeeds.
    Dial(NodeId, Transfer, mpsc::Sender<(Duration, Option<Pipe>)>),
    Spawn(Box<dyn FnOnce() + Send>),
    Fail(Error),
    Mismatch(String),
    Exit,
}

pub(in crate::world) struct Started {
    pub stored: Stored,
    pub sealed_epoch: Option<skein_protocol::Epoch>,
    pub checkpoint: Checkpoint,
    pub dir: DataDir,
    pub disk: Disk,
    pub prefetcher: Prefetcher,
    pub reader: Reader,
}

/// The pending calls of all processes, each with its node and process id.
pub(super) type HostCalls = Arc<Mutex<Vec<(NodeId, u32, HostCall)>>>;

pub(super) struct SimHost {
    pub me: NodeId,
    pub process_id: u32,
    pub replicas: u8,
    pub started_at: Instant,
    pub calls: HostCalls,
    pub state: DiskState,
    pub status: Mutex<Option<Status>>,
    pub leads: AtomicBool,
}

impl SimHost {
    pub fn call(&self, call: HostCall) {
        self.calls.lock().push((self.me, self.process_id, call));
    }
}

impl Host for SimHost {
    fn me(&self) -> NodeId {
        self.me
    }

    fn replicas(&self) -> u8 {
        self.replicas
    }

    fn name_of(&self, peer: NodeId) -> String {
        format!("{peer:?}")
    }

    fn now_us(&self) -> u64 {
        self.started_at.elapsed().as_micros() as u64
    }

    fn state(&self) -> &DiskState {
        &self.state
    }

    fn status(&self) -> Option<Status> {
        self.status.lock().clone()
    }

    fn leads(&self) -> bool {
        self.leads.load(Relaxed)
    }

    fn post(&self, event: Event) {
        self.call(HostCall::Post(event));
    }

    fn admit(&self, requests: Vec<(Ticket, Prepared)>) {
        self.call(HostCall::Admit(requests));
    }

    fn refuse(&self, ticket: Ticket, refusal: Refusal) {
        self.call(HostCall::Refuse(ticket, refusal));
    }

    fn end(&self, error: Error) {
        self.call(HostCall::Fail(error));
    }

    fn end_at_mismatch(&self, description: String) {
        self.call(HostCall::Mismatch(description));
    }

    fn dial(self: Arc<Self>, peer: NodeId, transfer: Transfer) -> io::Result<Box<dyn Stream>> {
        let (answer, answers) = mpsc::channel();
        self.call(HostCall::Dial(peer, transfer, answer));
        let (wait, pipe) = answers.recv().map_err(io::Error::other)?;
        thread::sleep(wait);
        Ok(Box::new(pipe.ok_or(ErrorKind::NotConnected)?))
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.call(HostCall::Spawn(work));
    }
}

/// One end of a connection between two processes.
pub(in crate::world) struct Pipe {
    /// Chunks travel with the times at which they arrive.
    sender: mpsc::Sender<(Instant, Vec<u8>)>,
    receiver: mpsc::Receiver<(Instant, Vec<u8>)>,
    unread: io::Cursor<Vec<u8>>,
    delay: Duration,
    /// How many more writes get through before the connection breaks.
    writes_left: u64,
    /// The same for bytes.
    bytes_left: u64,
}

impl Pipe {
    pub(super) fn pair(delay: Duration, writes_left: u64, bytes_left: u64) -> [Self; 2] {
        let ((there, from_here), (here, from_there)) = (mpsc::channel(), mpsc::channel());
        [(there, from_there), (here, from_here)].map(|(sender, receiver)| Self {
            sender,
            receiver,
            unread: Default::default(),
            delay,
            writes_left,
            bytes_left,
        })
    }
}

impl Read for Pipe {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.position() == self.unread.get_ref().len() as u64 && !buffer.is_empty() {
            let (arrival, chunk) = match self.receiver.recv_timeout(STREAM_TIMEOUT) {
                Err(mpsc::RecvTimeoutError::Disconnected) => return Ok(0),
                received => received.map_err(|_| ErrorKind::TimedOut)?,
            };
            thread::sleep(arrival.duration_since(Instant::now()));
            self.unread = io::Cursor::new(chunk);
        }
        self.unread.read(buffer)
    }
}

impl Write for Pipe {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writes_left = self.writes_left.checked_sub(1).ok_or(ErrorKind::ConnectionReset)?;
        self.bytes_left =
            self.bytes_left.checked_sub(bytes.len() as u64).ok_or(ErrorKind::ConnectionReset)?;
        self.sender.send((Instant::now() + self.delay, bytes.into())).map_err(|_| ErrorKind::BrokenPipe)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
