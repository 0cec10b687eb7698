//! The hash map for keys that the job chooses itself, whose hash need not be secret.

pub type Map<K, V> = hashbrown::HashMap<K, V, foldhash::fast::FixedState>;
