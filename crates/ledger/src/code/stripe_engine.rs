//! The library's arithmetic, less the work that decoding one stripe after another would waste.
//!
//! The library evaluates the *erasure locator* for every stripe, over the whole field. That depends only on
//! which shards are missing, and takes about as long as the rest of a stripe.

use std::cell::RefCell;

use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_ORDER, GfElement, ShardsRefMut};

thread_local! {
    /// The last erasures, and their locator. The library gives `eval_poly` no engine to keep them in.
    static LAST: RefCell<[Vec<GfElement>; 2]> = RefCell::default();
}

pub(super) struct StripeEngine {
    inner: DefaultEngine,
    wanted: usize,
}

impl StripeEngine {
    /// One whose last transform gives only the first so many shards. A low-rate code has the plain ones first.
    pub fn giving_only(wanted: usize) -> Self {
        Self { inner: DefaultEngine::new(), wanted }
    }
}

impl Engine for StripeEngine {
    fn fft(&self, data: &mut ShardsRefMut, at: usize, size: usize, used: usize, skew: usize) {
        self.inner.fft(data, at, size, used.min(self.wanted), skew);
    }

    fn ifft(&self, data: &mut ShardsRefMut, at: usize, size: usize, used: usize, skew: usize) {
        self.inner.ifft(data, at, size, used, skew);
    }

    fn mul(&self, shard: &mut [[u8; 64]], logarithm: GfElement) {
        self.inner.mul(shard, logarithm);
    }

    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], used: usize) {
        LAST.with_borrow_mut(|[last, locator]| {
            if last[..] == erasures[..] {
                return erasures.copy_from_slice(locator);
            }
            erasures[..].clone_into(last);
            DefaultEngine::eval_poly(erasures, used);
            erasures[..].clone_into(locator);
        });
    }
}
