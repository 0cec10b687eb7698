//! The cluster simulator: the shipping node, ledger and engine, on machines that misbehave.
//!
//! The cluster forms. Faults are injected while clients keep at work. Then only a bare majority of
//! the machines is healed, and must finish everything within 30 seconds. All that the clients were
//! told is checked against a plain model of the job. With `--overload`, bandwidth, disk speed and
//! processor time are finite too, and the cluster is offered more than it can take.
//!
//! Each module uses only those below it.
//!
//! | Module | Its job |
//! |---|---|
//! | `command`, `run` | Run many seeds, and one |
//! | `latency` | Times the main job, in a run without faults |
//! | `outage` | Times the loss of a machine or a zone, and stolen processor time |
//! | `phases` | Say what happens in what order, and what must hold after it |
//! | `simulation` | The event loop, which does for each node what the server does |
//! | `clients`, `operator`, `nemesis` | Send requests, change the cluster, and inject faults |
//! | `audit` | Checks the ledgers and the disks |
//! | `stopwatch`, `waits` | Note when things happen in a timed run |
//! | `world` | Machines, disks, clocks, the network and their speeds |
//! | `history` | Records and checks what clients were told |
//! | `scenario` | Everything that a seed fixes before its run begins |
//! | `job` | The dataflow under test, and its model |

mod audit;
mod bugs;
mod clients;
mod command;
mod coverage;
mod history;
mod job;
mod latency;
mod nemesis;
mod operator;
mod outage;
mod phases;
mod promise;
mod random;
mod run;
mod scenario;
mod simulation;
mod stopwatch;
mod strangers;
mod waits;
mod world;

pub use self::bugs::Bug;
pub use self::command::{Arguments, explore, simulate};
pub use self::coverage::Coverage;
pub use self::latency::{Figures, Step, Trial};
pub use self::outage::{Delays, Victims, time_an_outage, time_stolen_processors};
pub use self::promise::{Promise, Violation};
pub use self::run::{RunResult, measure_traffic, run};
pub use self::scenario::{Ending, Overrides, Scenario, Trace};
pub use self::world::Traffic;
