//! Turns the state that a release saved in formats 15 to 18 into today's, before the next epoch opens.
//!
//! That state had *blocks* of connected accounts, which are a good placement already. So an account's home becomes the
//! worker that has its block, and its links go there as rows. No row of input is applied meanwhile, the journal notes
//! nothing, and no question is answered.
//!
//! The invariant is that a conversion is all or nothing. No cut falls within an epoch, so a fault repeats it from the old
//! checkpoint, and the job fails unless the new state has the digest of the old.

mod message;
mod rounds;
mod saved;
mod turns;

pub use self::turns::Conversion;
