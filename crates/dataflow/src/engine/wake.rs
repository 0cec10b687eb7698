//! An engine has no threads, so it calls on whoever drives it.

/// How an engine asks to be driven. These are called from inside the engine, so they must return
/// at once, without calling it.
pub trait Wake: Send + Sync {
    /// One more worker is waiting: call [`Engine::work`](super::Engine::work) until it returns false.
    fn work(&self);
    /// Call [`Engine::flush`](super::Engine::flush).
    fn flush(&self);
    /// Call [`Engine::take_completed`](super::Engine::take_completed).
    fn completed(&self);
}

/// For a driver that tries everything in turn, and so needs no waking.
pub struct Polled;

impl Wake for Polled {
    fn work(&self) {}
    fn flush(&self) {}
    fn completed(&self) {}
}
