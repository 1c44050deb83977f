//! A postcard encoding for a struct that gains fields from release to release.

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The most bytes that the defaults of the missing fields can take.
const PADDING_SIZE: usize = 64;

/// Encodes `T` with a length prefix, so that fields can be appended to `T`.
///
/// A field that the bytes lack is decoded from zeros: `0`, `false`, `None` or an empty collection. That must be its
/// default. A field that `T` lacks is an error, unless it is zero.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Extension<T>(pub T);

impl<T: Serialize> Extension<T> {
    /// Returns the encoding of the fields without its trailing zeros, which appending a default field does not change.
    pub fn encode_canonical(&self) -> Vec<u8> {
        let mut bytes = self.encode_fields();
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1));
        bytes
    }

    /// Returns whether every field has its default.
    pub fn is_empty(&self) -> bool {
        self.encode_canonical().is_empty()
    }

    fn encode_fields(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.0).expect("every field has a postcard encoding")
    }
}

impl<T> std::ops::Deref for Extension<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> std::ops::DerefMut for Extension<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<T: Serialize> Serialize for Extension<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.encode_fields().serialize(serializer)
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Extension<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut bytes = Vec::<u8>::deserialize(deserializer)?;
        bytes.extend([0; PADDING_SIZE]);
        let (fields, rest) = postcard::take_from_bytes(&bytes).map_err(D::Error::custom)?;
        if rest.iter().any(|&byte| byte != 0) {
            return Err(D::Error::custom("the extension has a field of a later release"));
        }
        Ok(Self(fields))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Earlier = Extension<(u64,)>;
    type Later = Extension<(u64, Option<u32>, Vec<u8>)>;

    fn convert<T: DeserializeOwned>(value: &impl Serialize) -> postcard::Result<T> {
        postcard::from_bytes(&postcard::to_stdvec(value).unwrap())
    }

    #[test]
    fn appended_fields_are_decoded_as_defaults_and_keep_the_canonical_encoding() {
        let earlier: Earlier = Extension((300,));
        let (later, next): (Later, u8) = convert(&(&earlier, 7_u8)).unwrap();
        assert_eq!((&later.0, next), (&(300, None, Vec::new()), 7));
        assert_eq!(later.encode_canonical(), earlier.encode_canonical());
    }

    #[test]
    fn unknown_field_is_an_error_unless_it_has_its_default() {
        assert_eq!(convert::<Earlier>(&Later::default()).unwrap(), Earlier::default());
        assert!(convert::<Earlier>(&Extension((0_u64, Some(0_u32)))).is_err());
    }

    #[test]
    fn trailing_zeros_of_a_field_survive() {
        let later: Later = Extension((0, None, vec![0; 10 * PADDING_SIZE]));
        assert_eq!(convert::<Later>(&later).unwrap(), later);
    }
}
