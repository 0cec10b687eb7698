mod cluster;
mod identities;
mod stories;
mod world;
