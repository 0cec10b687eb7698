//! The `tidewater` program as an operator meets it: starting, stopping, securing and monitoring.

mod commands;
mod durable_files;
mod forming;
#[cfg(target_os = "linux")]
mod fraud;
mod full_disk;
mod growing;
mod holding;
mod hostile;
mod idle_connections;
mod memory;
mod monitoring;
mod moving;
mod private_files;
mod program;
mod reads;
mod reference;
mod releases;
mod resizing;
mod salvage;
mod security;
mod snapshots;
mod zones;
