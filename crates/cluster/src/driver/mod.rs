//! What a node asks of its *driver*: the server or the simulator, which has the sockets, disks,
//! clocks and threads. Nothing whose cost grows with the data is done inside the node itself.

mod compression;
mod effect;
mod engine_handle;
mod task;

pub use self::effect::{BuildEngine, Effect};
pub use self::engine_handle::EngineHandle;
pub(crate) use self::task::{ChunkBytes, Outcome, Work};
pub use self::task::{Task, TaskDone};
