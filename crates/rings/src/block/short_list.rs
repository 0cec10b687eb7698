//! A list that holds its first few items itself, and moves to an [`Arena`] only while it has more.
//!
//! Nearly every vertex has so few inner ends, so a search reads one cache line for each.

use super::arena::{Arena, Span};

const FEW: usize = 3;

#[derive(Clone, Copy)]
pub enum ShortList<T> {
    Few(Count, [T; FEW]),
    Many(Span),
}

/// Unlike a number, it leaves room in its byte to say which variant the list is.
#[derive(Clone, Copy)]
pub enum Count {
    Zero,
    One,
    Two,
    Three,
}

const COUNTS: [Count; FEW + 1] = [Count::Zero, Count::One, Count::Two, Count::Three];

impl<T: Copy + Default> Default for ShortList<T> {
    #[inline]
    fn default() -> Self {
        Self::Few(Count::Zero, [T::default(); FEW])
    }
}

impl<T: Copy + Default> ShortList<T> {
    #[inline]
    pub fn new(items: &[T], arena: &mut Arena<T>) -> Self {
        Self::few(items).unwrap_or_else(|| Self::Many(arena.add(items)))
    }

    #[inline]
    fn few(items: &[T]) -> Option<Self> {
        let item = |position| items.get(position).copied().unwrap_or_default();
        Some(Self::Few(*COUNTS.get(items.len())?, std::array::from_fn(item)))
    }

    #[inline]
    pub fn len(&self) -> usize {
        match *self {
            Self::Few(count, _) => count as usize,
            Self::Many(span) => span.len(),
        }
    }

    #[inline]
    pub fn get<'a>(&'a self, arena: &'a Arena<T>) -> &'a [T] {
        match self {
            Self::Few(count, items) => &items[..*count as usize],
            Self::Many(span) => arena.get(*span),
        }
    }

    #[inline]
    pub fn get_mut<'a>(&'a mut self, arena: &'a mut Arena<T>) -> &'a mut [T] {
        match self {
            Self::Few(count, items) => &mut items[..*count as usize],
            Self::Many(span) => arena.get_mut(*span),
        }
    }

    /// Where it lies in the arena, if it does.
    #[inline]
    pub fn span(&mut self) -> Option<&mut Span> {
        if let Self::Many(span) = self { Some(span) } else { None }
    }

    #[inline]
    pub fn push(&mut self, item: T, arena: &mut Arena<T>) {
        match self {
            Self::Few(Count::Three, [a, b, c]) => {
                *self = Self::Many(arena.add(&[*a, *b, *c, item]))
            }
            Self::Few(count, items) => {
                items[*count as usize] = item;
                *count = COUNTS[*count as usize + 1];
            }
            Self::Many(span) => arena.push(span, item),
        }
    }

    /// Takes an item out, and puts the last in its place.
    #[inline]
    pub fn swap_remove(&mut self, position: usize, arena: &mut Arena<T>) -> T {
        match self {
            Self::Few(count, items) => {
                *count = COUNTS[*count as usize - 1];
                items.swap(position, *count as usize);
                items[*count as usize]
            }
            Self::Many(span) => {
                let item = arena.swap_remove(span, position);
                if let Some(few) = Self::few(arena.get(*span)) {
                    arena.free(*span);
                    *self = few;
                }
                item
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_holds_what_a_vector_does_as_it_moves_to_the_arena_and_back() {
        let (arena, mut list, mut model) =
            (&mut Arena::default(), ShortList::default(), Vec::new());
        let mut random = fastrand::Rng::with_seed(1);
        for item in 0..2000_u32 {
            if random.usize(..8) < model.len() {
                let position = random.usize(..model.len());
                assert_eq!(list.swap_remove(position, arena), model.swap_remove(position));
            } else {
                list.push(item, arena);
                model.push(item);
            }
            assert_eq!((list.len(), list.get(arena)), (model.len(), &model[..]));
        }
    }
}
