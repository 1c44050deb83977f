//! Writes `values.txt`. `record` compiles it as a module of the node crate of an earlier release.

use std::collections::BTreeSet;
use std::fmt::Write;

use epochkv_control::{ConfigCommand, ConfigState};
use epochkv_kv::BackupItem;
use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};
use serde::{Deserializer, Serialize};

use crate::durability::{LogRecord, SnapshotChunk};
use crate::encoding::encode_value;
use crate::network::{FrameHeader, PeerMessage};

const CANDIDATE_COUNT: u64 = 40_000;

/// A deserializer that generates a pseudo-random value of any type.
#[derive(Default)]
struct Generator {
    seed: u64,
    draw_count: u64,
    field: &'static str,
    /// The variants, and the non-empty options and collections, of the value.
    covered: BTreeSet<String>,
    /// Those that it could have had.
    possible: BTreeSet<String>,
}

impl Generator {
    fn draw_below(&mut self, limit: u64) -> u64 {
        self.draw_count += 1;
        xxhash_rust::xxh3::xxh3_64_with_seed(&self.draw_count.to_le_bytes(), self.seed) % limit
    }

    fn draw_presence(&mut self) -> bool {
        let is_present = self.draw_below(2) == 1;
        self.possible.insert(self.field.into());
        self.covered.extend(is_present.then(|| self.field.into()));
        is_present
    }
}

/// The elements of a collection, or the `fields` of a struct.
struct Elements<'a> {
    generator: &'a mut Generator,
    count: usize,
    fields: &'static [&'static str],
}

macro_rules! generate_numbers {
    ($($method:ident)*) => {$(
        /// From 128 on, a byte and a varint have different encodings.
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.visit_u64(if self.field == "format_version" { 1 } else { 128 + self.draw_below(128) })
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Generator {
    type Error = Error;

    generate_numbers!(deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128 deserialize_i64);
    serde::forward_to_deserialize_any!(i8 i16 i32 f32 f64 char unit_struct tuple_struct identifier ignored_any);
    serde::forward_to_deserialize_any!(str string byte_buf);

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_bytes(self.draw_below(100).to_string().leak().as_bytes())
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(self.draw_below(100).to_string())
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.draw_presence())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.draw_presence() { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = self.draw_presence().into();
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Elements {
            count: self.draw_presence().into(),
            generator: self,
            fields: &[],
        })
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements { generator: self, count, fields: &[] })
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements { generator: self, count: fields.len(), fields })
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let index = self.draw_below(variants.len() as u64) as usize;
        self.possible.extend(variants.iter().map(|variant| format!("{name}::{variant}")));
        self.covered.insert(format!("{name}::{}", variants[index]));
        self.field = variants[index];
        visitor.visit_enum(Variant { generator: self, index })
    }
}

impl<'de> de::SeqAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        let Some(count) = self.count.checked_sub(1) else { return Ok(None) };
        self.count = count;
        if let Some(field) = self.fields.split_off_first() {
            self.generator.field = field;
        }
        seed.deserialize(&mut *self.generator).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(&mut *self.generator)
    }
}

struct Variant<'a> {
    generator: &'a mut Generator,
    index: usize,
}

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.index as u32))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.generator)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.generator.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.generator.deserialize_struct("", fields, visitor)
    }
}

fn format_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Appends the shortest values of `T` that add to `covered`, and checks that they cover everything in `T`.
fn record_values<T: Serialize + DeserializeOwned>(
    name: &str,
    covered: &mut BTreeSet<String>,
    output: &mut String,
) {
    let generate_value = |seed| {
        let mut generator = Generator { seed, ..Generator::default() };
        // Random bytes are rarely a valid extension.
        let value = T::deserialize(&mut generator).ok()?;
        // A map whose keys are bytes has no JSON form.
        Some((serde_json::to_string(&value).ok(), encode_value(&value), generator))
    };
    let mut candidates: Vec<_> = (0..CANDIDATE_COUNT).filter_map(generate_value).collect();
    candidates.sort_by_key(|(json, bytes, _)| (json.is_none(), bytes.len()));
    for (index, (json, bytes, generator)) in candidates.iter().enumerate() {
        if index == 0 || !generator.covered.is_subset(covered) {
            covered.extend(generator.covered.iter().cloned());
            writeln!(output, "{name} {} {}", format_hex(bytes), json.as_deref().unwrap_or("null"))
                .unwrap();
        }
    }
    // An extension has no field yet, and a copy of a range never leaves its node.
    let is_encodable = |part: &&String| !part.ends_with("Extension") && !part.ends_with("::Copy");
    let possible = candidates.iter().flat_map(|(_, _, generator)| &generator.possible);
    let missing: BTreeSet<_> =
        possible.filter(is_encodable).filter(|part| !covered.contains(*part)).collect();
    assert!(missing.is_empty(), "{name} is not covered: {missing:?}");
}

#[test]
fn record_formats() {
    let (covered, output) = (&mut BTreeSet::new(), &mut String::new());
    record_values::<ConfigCommand>("ConfigCommand", covered, output);
    record_values::<BackupItem>("BackupItem", covered, output);
    record_values::<FrameHeader>("FrameHeader", covered, output);
    record_values::<LogRecord>("LogRecord", covered, output);
    record_values::<SnapshotChunk>("SnapshotChunk", covered, output);
    record_values::<PeerMessage>("PeerMessage", covered, output);
    record_values::<ConfigState>("ConfigState", covered, output);
    let directory = std::path::PathBuf::from(std::env::var_os("OUTPUT_DIRECTORY").unwrap());
    std::fs::write(directory.join("values.txt"), output).unwrap();
}
