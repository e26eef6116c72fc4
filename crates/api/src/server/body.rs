//! JSON bodies, which are understood whole or refused.
//!
//! Serde by itself skips a key that it does not know, takes an array for a struct, and takes
//! `{"word": null}` for a word. The first would act on a misspelt rule's default, and the others
//! would hide a request's names from the audit log. The check is here and not on the types, since
//! stored records share some of them and must let a later release add keys.

use std::collections::HashSet;

use axum::extract::{FromRequest, Request};
use bytes::Bytes;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

use super::Api;
use super::auth::Caller;
use crate::{Code, Once, Problem};

const TEXT_BYTES_MAX: usize = 4096;
const REPEATS_MAX: usize = 32;
/// VMs have limits of their own, and only a site's admin describes another site.
const BOUNDED_ELSEWHERE: [&str; 2] = ["description", "site"];
/// It goes on a disk, and has a limit of its own.
const LONG_TEXT: &str = "user_data";

pub struct Json<T>(pub T);

impl<T: DeserializeOwned + Serialize + Send + 'static> FromRequest<Api> for Json<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, api: &Api) -> Result<Self, Problem> {
        let (head, body) = request.into_parts();
        let bytes = Bytes::from_request(Request::from_parts(head.clone(), body), api).await?;
        // For its check of the content type.
        let empty = Request::from_parts(head.clone(), "{}".into());
        _ = axum::Json::<IgnoredAny>::from_request(empty, api).await?;
        understand(api, head.extensions.get(), bytes).await.map(Self)
    }
}

/// The body of a route that needs no options. It may be empty.
pub struct NoOptions<T = Once>(pub T);

impl<T: DeserializeOwned + Serialize + Default + Send + 'static> FromRequest<Api> for NoOptions<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, api: &Api) -> Result<Self, Problem> {
        let caller = request.extensions().get().cloned();
        let bytes = Bytes::from_request(request, api).await?;
        if bytes.trim_ascii().is_empty() {
            return Ok(Self(T::default()));
        }
        understand(api, caller.as_ref(), bytes).await.map(Self)
    }
}

async fn understand<T: DeserializeOwned + Serialize + Send + 'static>(
    api: &Api,
    caller: Option<&Caller>,
    bytes: Bytes,
) -> Result<T, Problem> {
    let (parsed, _turn) = api.parsing.run(caller, bytes, parse).await?;
    // A refusal quotes keys and values, which may be as long as the body.
    parsed.map_err(|mut problem| {
        if problem.error.len() > 2 * TEXT_BYTES_MAX {
            let (text, length) = (&mut problem.error, TEXT_BYTES_MAX);
            let left_out =
                text.floor_char_boundary(length)..text.floor_char_boundary(text.len() - length);
            text.replace_range(left_out, "…");
        }
        problem
    })
}

/// A value, and the first key in its text that it has no place for.
struct Parsed<T>(T, Option<String>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Parsed<T> {
    fn deserialize<D: Deserializer<'de>>(text: D) -> Result<Self, D::Error> {
        let mut unknown = None;
        let value = serde_ignored::deserialize(text, |path| {
            unknown.get_or_insert_with(|| path.to_string().replace("?.", ""));
        })?;
        Ok(Self(value, unknown))
    }
}

fn parse<T: DeserializeOwned + Serialize>(bytes: &[u8]) -> Result<T, Problem> {
    let sent: &Value = &axum::Json::from_bytes(bytes)?.0;
    let axum::Json(Parsed::<T>(value, unknown)) = axum::Json::from_bytes(bytes)?;
    if let Some(key) = unknown {
        return Err(Code::Invalid.because(format!("unknown field `{key}`; see openapi.json")));
    }
    if !sent.is_object() || has_other_shape(sent, &serde_json::json!(value)) {
        return Err(Code::Invalid.because(
            "the body has a bare value for an object, or an object for a word; see openapi.json",
        ));
    }
    require_lean("", sent).map(|()| value)
}

/// Receipts, jobs and refusals keep parts of a request for a week, so padding would fill the catalog.
fn require_lean(key: &str, sent: &Value) -> Result<(), Problem> {
    match sent {
        Value::String(text) if text.len() > TEXT_BYTES_MAX && key != LONG_TEXT => {
            Err(Code::Invalid.because(format!("`{key}` may have at most {TEXT_BYTES_MAX} bytes")))
        }
        Value::Array(items) => {
            let names = Vec::from_iter(items.iter().filter_map(Value::as_str));
            if names.len() > HashSet::<_>::from_iter(&names).len() + REPEATS_MAX {
                return Err(Code::Invalid.because(format!("`{key}` repeats names; give each once")));
            }
            items.iter().try_for_each(|item| require_lean(key, item))
        }
        Value::Object(fields) if !BOUNDED_ELSEWHERE.contains(&key) => {
            fields.iter().try_for_each(|(key, value)| require_lean(key, value))
        }
        _ => Ok(()),
    }
}

fn has_other_shape(sent: &Value, understood: &Value) -> bool {
    match (sent, understood) {
        (Value::Array(_), Value::Object(_)) | (Value::Object(_), Value::String(_)) => true,
        (Value::Array(sent), Value::Array(understood)) => {
            sent.iter().zip(understood).any(|(sent, item)| has_other_shape(sent, item))
        }
        (Value::Object(sent), _) => {
            sent.iter().any(|(key, sent)| has_other_shape(sent, &understood[key]))
        }
        _ => false,
    }
}
