//! OpenAPI schemas for the protocol's plain enums, which know only serde. Each lists the names that serde accepts.

use serde::de::{DeserializeOwned, Deserializer, Error, Visitor, value};
use utoipa::openapi::schema::{Array, ArrayBuilder, OneOfBuilder, Schema};
use utoipa::openapi::{Object, ObjectBuilder, Type};

/// For a field of type `T`.
pub fn one_of<T: DeserializeOwned>() -> Object {
    let mut names: &[&str] = &[];
    let _ = T::deserialize(VariantNames(&mut names));
    ObjectBuilder::new().schema_type(Type::String).enum_values(Some(names.iter().copied())).build()
}

/// For an `Option<T>`.
pub fn one_or_none_of<T: DeserializeOwned>() -> Schema {
    OneOfBuilder::new().item(one_of::<T>()).item(Object::with_type(Type::Null)).into()
}

/// For a `Vec<T>`.
pub fn list_of<T: DeserializeOwned>() -> Array {
    ArrayBuilder::new().items(one_of::<T>()).build()
}

/// Reads nothing, and notes the variants that it is asked for.
struct VariantNames<'a>(&'a mut &'static [&'static str]);

impl<'de> Deserializer<'de> for VariantNames<'_> {
    type Error = value::Error;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, value::Error> {
        Err(Error::custom("there is nothing to read"))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, value::Error> {
        *self.0 = variants;
        self.deserialize_any(visitor)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit unit_struct newtype_struct
        seq tuple tuple_struct map struct identifier ignored_any
    }
}
