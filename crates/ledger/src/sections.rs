//! Tagged sections: how a subsystem adds to a snapshot or a message without moving what others have put there.
//!
//! Each section that is not at its default is written as its tag and then its value. [`END`] follows the last.
//! So a section that is absent has its default, and a new one leaves every earlier encoding as it was.

/// The tag that follows the last section. It is the byte that the pins' search for samples tries first.
pub const END: u8 = 1;

/// Declares a struct of sections, each as `TAG => name: Type`. `docs/formats.md` has the ranges of tags.
#[macro_export]
macro_rules! sections {
    (
        $(#[$about:meta])*
        $visibility:vis struct $name:ident {
            $($(#[cfg($only:meta)])? $tag:literal => $field:ident: $section:ty,)*
        }
    ) => {
        $(#[$about])*
        #[derive(Clone, Default, PartialEq, Eq)]
        $visibility struct $name {
            $($(#[cfg($only)])? pub $field: $section,)*
        }

        impl borsh::BorshSerialize for $name {
            fn serialize<W: std::io::Write>(&self, to: &mut W) -> std::io::Result<()> {
                $($(#[cfg($only)])? if self.$field != <$section>::default() {
                    borsh::BorshSerialize::serialize(&($tag as u8, &self.$field), to)?;
                })*
                to.write_all(&[$crate::sections::END])
            }
        }

        impl borsh::BorshDeserialize for $name {
            #[allow(unused_mut, clippy::never_loop, reason = "the list may be empty")]
            fn deserialize_reader<R: std::io::Read>(from: &mut R) -> std::io::Result<Self> {
                let mut sections = Self::default();
                loop {
                    match u8::deserialize_reader(from)? {
                        $crate::sections::END => return Ok(sections),
                        $($(#[cfg($only)])? $tag => {
                            sections.$field = borsh::BorshDeserialize::deserialize_reader(from)?
                        })*
                        tag => {
                            let why = format!("no section has the tag {tag}");
                            return Err(std::io::Error::new(std::io::ErrorKind::InvalidData, why));
                        }
                    }
                }
            }
        }

        /// Shows only what is written, so that a new section leaves the text of older pins as it was.
        impl std::fmt::Debug for $name {
            fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
                let mut shown = to.debug_map();
                $($(#[cfg($only)])? if self.$field != <$section>::default() {
                    shown.entry(&stringify!($field), &self.$field);
                })*
                shown.finish()
            }
        }
    };
}

#[cfg(test)]
mod tests {
    sections! {
        struct Earlier {
            80 => zones: Vec<u16>,
        }
    }

    sections! {
        struct Later {
            32 => lateness: u32,
            80 => zones: Vec<u16>,
        }
    }

    #[test]
    fn a_new_section_changes_no_encoding_until_it_is_used() {
        let earlier = borsh::to_vec(&Earlier { zones: vec![7] }).unwrap();
        assert_eq!(earlier, [80, 1, 0, 0, 0, 7, 0, super::END]);
        let mut later: Later = borsh::from_slice(&earlier).unwrap();
        assert_eq!(later, Later { lateness: 0, zones: vec![7] });
        assert_eq!(borsh::to_vec(&later).unwrap(), earlier);

        later.lateness = 5;
        let used = borsh::to_vec(&later).unwrap();
        assert_eq!(borsh::from_slice::<Later>(&used).unwrap(), later);
        let refusal = borsh::from_slice::<Earlier>(&used).unwrap_err();
        assert_eq!(refusal.to_string(), "no section has the tag 32");
    }
}
